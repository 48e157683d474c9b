package io.refloat.server;

import io.refloat.environment.Environment;
import io.refloat.protocol.StorageLayout;
import io.refloat.server.life.Lifetime;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import java.time.Duration;

/**
 * Finds out whether shared storage answers calls by name. Appends need no catalog, so a server that
 * is cut off from that alone has a healthy log, yet can neither open, flush nor split anything.
 */
final class StorageProbe {
  private static final Duration EVERY = Duration.ofSeconds(2);

  private final SharedStorage storage;
  private final Lifetime lifetime;
  private final Environment environment;
  private volatile long dueNanos;

  StorageProbe(SharedStorage storage, Lifetime lifetime) {
    this.storage = storage;
    this.lifetime = lifetime;
    this.environment = lifetime.environment();
    this.dueNanos = environment.nanos() + EVERY.toNanos();
  }

  void probeUntilOver() throws InterruptedException {
    while (!lifetime.isOver()) {
      environment.sleep(EVERY);
      try {
        storage.generation(StorageLayout.PROBED_COUNTER);
        dueNanos = environment.nanos() + EVERY.toNanos();
      } catch (StorageException _) {
        // The answer stays overdue, which is what the heartbeats report.
      }
    }
  }

  /** How long an answer has been overdue, or zero. */
  Duration unansweredFor() {
    return Duration.ofNanos(Math.max(environment.nanos() - dueNanos, 0));
  }
}
