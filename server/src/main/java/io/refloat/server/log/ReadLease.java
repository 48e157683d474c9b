package io.refloat.server.log;

import io.refloat.server.life.Lifetime;
import java.time.Duration;

/**
 * Keeps a server that was replaced without knowing it from answering out of stale memory.
 *
 * <p>An append that succeeds proves that no fence had finished when it was sent, and a new owner
 * serves nothing until the lease's length after the fence. So for that long from the sending,
 * nobody else has changed our shards. With a length of zero every read waits for an append of its
 * own, and no clock is trusted.
 */
public final class ReadLease {
  private final WriteAheadLog log;
  private final Lifetime lifetime;
  private final long lengthNanos;

  public ReadLease(WriteAheadLog log, Duration length, Lifetime lifetime) {
    this.log = log;
    this.lifetime = lifetime;
    this.lengthNanos = length.toNanos();
  }

  /**
   * Whether what the caller has <em>already</em> read may be given to a client. Waits for an append
   * if the lease has lapsed.
   */
  public boolean confirm() {
    long age = log.nanosSinceProven();
    if (age >= lengthNanos) {
      return log.commitFresh().join();
    }
    if (age >= lengthNanos / 4 * 3 && !log.isAppending()) {
      log.commitFresh(); // so that a steady stream of reads never has to wait
    }
    return !lifetime.isOver();
  }
}
