package io.refloat.drill.load;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * What a drill knows of its own machine's clocks. A history is timed by the monotonic one, but
 * cells are dated by the wall clock, and they age while the kernel sleeps. So the check of expiry
 * must know when those three part. Safe to use from any thread.
 */
public final class DrillClock {
  /** The kernel's sleep is counted in hundredths of a second, so a smaller move may be none. */
  private static final long NOISE_NANOS = Duration.ofMillis(100).toNanos();

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

  /** A busy machine can hold a thread up for less. */
  private static final Duration NOTABLE_STALL = Duration.ofSeconds(5);

  private final Environment environment;
  private final long sleptAtFirst;

  // Guarded by this. A lead is the wall clock less the monotonic one and the kernel's sleep.
  private long lowestLead = Long.MAX_VALUE;
  private long highestLead = Long.MIN_VALUE;
  private long longestStall;

  /**
   * One look, in nanoseconds but for the first.
   *
   * @param wallMicros the wall clock, as if it had never been set back
   * @param mostLead the lead of that time was no greater
   */
  record Reading(long wallMicros, long slept, long mostLead) {}

  /**
   * What it has seen since it was made, in seconds. A stop that a hypervisor hides from every clock
   * cannot be seen, and misleads no check.
   *
   * @param wallMovedS by steps, or because the monotonic clock stood still or was slow
   * @param longestStallS the longest for which this process did not get to look at its clock
   */
  public record Figures(double sleptS, double wallMovedS, double longestStallS) {
    public boolean isSteady() {
      return sleptS == 0 && wallMovedS == 0 && longestStallS < NOTABLE_STALL.toSeconds();
    }

    @Override
    public String toString() {
      return "this machine slept for %s s, its wall clock moved by %s s against its monotonic one, and the drill was held up for up to %s s"
          .formatted(sleptS, wallMovedS, longestStallS);
    }
  }

  /** Make it before the cluster starts, whose cells age by the wall clock as it was then. */
  public DrillClock(Environment environment) {
    this.environment = environment;
    sleptAtFirst = read().slept();
  }

  /** Looks again and again, until the thread is interrupted. */
  public Thread watch() {
    return environment.startDedicated("drill-clock", this::keepLooking);
  }

  public synchronized Figures figures() {
    long slept = read().slept() - sleptAtFirst;
    return new Figures(seconds(slept), seconds(lateness()), seconds(longestStall));
  }

  /** Takes in only what is certain, so that a thread which is held up here excuses nothing. */
  synchronized Reading read() {
    long before = environment.nanos();
    long sleptBefore = TimeUnit.MICROSECONDS.toNanos(environment.sleptMicros());
    long wallMicros = environment.wallMicros();
    long sleptAfter = TimeUnit.MICROSECONDS.toNanos(environment.sleptMicros());
    long wall = TimeUnit.MICROSECONDS.toNanos(wallMicros);
    long mostLead = wall - before - sleptBefore;
    lowestLead = Math.min(lowestLead, mostLead);
    highestLead = Math.max(highestLead, wall - environment.nanos() - sleptAfter);
    long setBack = beyondNoise(highestLead - mostLead);
    return new Reading(
        wallMicros + TimeUnit.NANOSECONDS.toMicros(setBack), sleptBefore, mostLead + setBack);
  }

  /** No step of the wall clocks makes a cell older, so cells expire late by up to this much. */
  synchronized long lateness() {
    return beyondNoise(highestLead - lowestLead);
  }

  /** How much older than the monotonic clock says a cell may now be that was dated {@code then}. */
  synchronized long extraAgeSince(Reading then) {
    return beyondNoise(read().slept() - then.slept()) + beyondNoise(highestLead - then.mostLead());
  }

  private void keepLooking() {
    try {
      while (true) {
        long before = environment.nanos();
        environment.sleep(BETWEEN_LOOKS);
        noteStall(environment.since(before).minus(BETWEEN_LOOKS));
      }
    } catch (InterruptedException _) {
      // The drill has ended.
    }
  }

  private synchronized void noteStall(Duration stall) {
    longestStall = Math.max(longestStall, stall.toNanos());
    read();
  }

  private static long beyondNoise(long nanos) {
    return nanos > NOISE_NANOS ? nanos : 0;
  }

  private static double seconds(long nanos) {
    return Math.round(nanos / 1e8) / 10.0;
  }
}
