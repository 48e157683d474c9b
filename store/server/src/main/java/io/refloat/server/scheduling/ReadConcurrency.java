package io.refloat.server.scheduling;

import io.refloat.environment.Environment;

/**
 * How many reads may wait for storage at once, as far as the processors go. Slow disks want
 * hundreds. But once reads queue for a processor, more only move the queue to where nothing is fair
 * and nothing is shed. So this follows the number of threads that could run and do not, as
 * CockroachDB's slots do. See journal/decisions/shedding.md. Thread-safe.
 */
final class ReadConcurrency {
  /** Enough that slow storage still answers hundreds of requests a second. */
  static final int MOST_SLOTS = 512;

  private static final int QUEUED_PER_PROCESSOR = 8;

  private final Environment environment;
  private final int mostQueued;

  // Guarded by this.
  private int slots = MOST_SLOTS;

  ReadConcurrency(Environment environment) {
    this.environment = environment;
    mostQueued = QUEUED_PER_PROCESSOR * environment.processors();
    environment.queuedCheapThreads(); // the first look loads classes, so not amid a recovery
  }

  synchronized int slots() {
    return slots;
  }

  /**
   * A read has given its slot back. They fall faster than they rise, since the queue comes in
   * gusts.
   */
  void afterARead() {
    adjust(4, 1);
  }

  /** Called several times a second, since reads that hang give no slot back. */
  void afterAWhile() {
    adjust(0, slots() / 10);
  }

  private void adjust(int fewer, int more) {
    long queued = environment.queuedCheapThreads();
    int step = queued > mostQueued ? -fewer : queued < mostQueued / 2 ? more : 0;
    synchronized (this) {
      slots = Math.clamp(slots + step, Math.min(2 * mostQueued, MOST_SLOTS), MOST_SLOTS);
    }
  }
}
