package io.refloat.environment.clock;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;

/** The two clocks of this process, as it shows them to others. Safe to use from any thread. */
public final class ProcessClocks {
  private static final long JUMP_MICROS = ClockLimits.of(Timeouts.DEFAULT).lead();

  /**
   * Both clocks at one moment, in microseconds.
   *
   * @param process tells this monotonic clock from all others. It is 0 if none is shown
   * @param steady for how long the wall clock has kept pace with the monotonic one
   */
  public record Values(long process, long monotonic, long wall, long steady) {}

  private final Environment environment;
  private final long process;
  private long wallLeadMicros;
  private long steadySinceMicros;

  public ProcessClocks(Environment environment) {
    this.environment = environment;
    process = environment.secureRandom().nextLong() | 1;
    steadySinceMicros = monotonicMicros(environment);
    wallLeadMicros = environment.wallMicros() - steadySinceMicros;
  }

  /** It runs on while the kernel sleeps, so a sleep is no more than a pause. */
  public static long monotonicMicros(Environment environment) {
    return Math.floorDiv(environment.nanos(), 1_000) + environment.sleptMicros();
  }

  public long process() {
    return process;
  }

  public long monotonic() {
    return monotonicMicros(environment);
  }

  public synchronized Values read() {
    long now = monotonic();
    long wall = environment.wallMicros();
    if (Math.abs(wall - now - wallLeadMicros) > JUMP_MICROS) {
      wallLeadMicros = wall - now;
      steadySinceMicros = now;
    }
    return new Values(process, now, wall, now - steadySinceMicros);
  }
}
