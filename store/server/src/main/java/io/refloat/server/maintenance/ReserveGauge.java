package io.refloat.server.maintenance;

import io.refloat.environment.Environment;
import io.refloat.server.lifecycle.Lifetime;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much full disks can still take of files that make room. That costs a call to every file node,
 * so it is measured in the background, and only while somebody asks. Thread-safe.
 */
final class ReserveGauge {
  private static final Logger log = LoggerFactory.getLogger(ReserveGauge.class);

  /** One purge sets all servers asking. At different times, each sees what the others took. */
  private static final Duration LONGEST_DELAY = Duration.ofSeconds(8);

  private static final Duration HOLDS_FOR = Duration.ofSeconds(3);

  private final SharedStorage storage;
  private final Lifetime lifetime;
  private final AtomicBoolean isInUse = new AtomicBoolean();
  private volatile long bytes;

  ReserveGauge(SharedStorage storage, Lifetime lifetime) {
    this.storage = storage;
    this.lifetime = lifetime;
  }

  /** Zero unless it was measured just now, so ask again. Never blocks. */
  long bytes() {
    if (isInUse.compareAndSet(false, true)) {
      lifetime.start("reserve-gauge", this::measure);
    }
    return bytes;
  }

  private void measure() throws InterruptedException {
    Environment environment = lifetime.environment();
    environment.sleep(Duration.ofNanos(environment.random().nextLong(LONGEST_DELAY.toNanos())));
    try {
      bytes = storage.measureRoomWithReserve();
    } catch (StorageException e) {
      log.info("Cannot tell how much of the reserve is left: {}", e.toString());
    }
    environment.sleep(HOLDS_FOR);
    bytes = 0;
    isInUse.set(false);
  }
}
