package io.refloat.environment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.time.Duration;

/**
 * How short of processors this process is, by how long Linux keeps its timer threads waiting for
 * one after they wake. A pause, a collection or a slow peer does not count. Thread-safe.
 */
final class CpuPressure {
  /** With a processor to spare a thread waits for some microseconds, and with none for 3 ms. */
  private static final double HARMLESS_WAIT_NANOS = 700_000;

  private static final double MOST_SLOWDOWN = 10;
  private static final double MEMORY_NANOS = (double) Duration.ofSeconds(5).toNanos();
  private static final long BETWEEN_READINGS_NANOS = Duration.ofMillis(500).toNanos();

  /** So many turns without a wait are added, so that one long wait among a few says little. */
  private static final int ASSUMED_TURNS = 8;

  // Guarded by this.
  private double waitedNanos;
  private double turns;
  private long recordedAtNanos;

  private volatile double slowdown = 1;

  CpuPressure(long nowNanos) {
    recordedAtNanos = nowNanos;
  }

  /** See {@link Environment#slowdown}. */
  double slowdown() {
    return slowdown;
  }

  /**
   * Takes in that a thread has had so many more turns at a processor, and how long it waited for
   * them. The scheduler favours threads that mostly sleep, so the others wait far longer still.
   */
  synchronized void record(long moreTurns, long moreWaitedNanos, long nowNanos) {
    double kept = Math.exp((double) Math.min(recordedAtNanos - nowNanos, 0) / MEMORY_NANOS);
    recordedAtNanos = nowNanos;
    waitedNanos = waitedNanos * kept + (double) moreWaitedNanos;
    turns = turns * kept + (double) moreTurns;
    double excess = waitedNanos / (turns + ASSUMED_TURNS) / HARMLESS_WAIT_NANOS;
    slowdown = Math.max(1, Math.min(excess * excess, MOST_SLOWDOWN));
  }

  /** For one thread to run whenever it wakes. Does nothing where the kernel keeps no account. */
  Runnable newSampler() {
    return new Sampler();
  }

  private final class Sampler implements Runnable {
    private long readAtNanos = System.nanoTime();
    private long knownTurns;
    private long knownWaitedNanos;
    private boolean isUnavailable;

    @Override
    public void run() {
      long now = System.nanoTime();
      if (isUnavailable || now - readAtNanos < BETWEEN_READINGS_NANOS) {
        return;
      }
      readAtNanos = now;
      try (var account = new FileInputStream("/proc/thread-self/schedstat")) {
        String[] fields = new String(account.readAllBytes(), US_ASCII).strip().split(" ", -1);
        long allWaitedNanos = Long.parseLong(fields[1]);
        long allTurns = Long.parseLong(fields[2]);
        record(allTurns - knownTurns, allWaitedNanos - knownWaitedNanos, now);
        knownTurns = allTurns;
        knownWaitedNanos = allWaitedNanos;
      } catch (IOException | RuntimeException unknown) {
        isUnavailable = knownTurns == 0;
        record(0, 0, now);
      }
    }
  }
}
