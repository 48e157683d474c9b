package io.refloat.client.routing;

import io.refloat.environment.Backoff;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Holds back all calls to a server that takes no connection, but for one request now and then. The
 * rest wait in their lanes for that, or for news of their shards. A lost rack would otherwise cost
 * each client a scout for every shard, just when processors are wanted for the recovery.
 */
final class Reachability {
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(8), Duration.ofMillis(250));

  /** A refusal that is older says nothing: the address may have a new process by now. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  private int refusals;
  private boolean isTrying;
  private long nextTryNanos;

  boolean isInDoubt(long nowNanos) {
    return refusals > 0 && nowNanos - nextTryNanos < MEMORY_NANOS;
  }

  /** How long the next call must wait, unless there is news of a try first. */
  long waitNanos(long nowNanos) {
    return isInDoubt(nowNanos) ? nextTryNanos - nowNanos + (isTrying ? MEMORY_NANOS : 0) : 0;
  }

  void sent(long nowNanos) {
    isTrying = isInDoubt(nowNanos);
  }

  /** A call could not connect. Those that left together count once. */
  void refused(long nowNanos, RandomGenerator random) {
    if (isTrying || !isInDoubt(nowNanos)) {
      refusals = isTrying ? refusals + 1 : 1;
      isTrying = false;
      nextTryNanos = nowNanos + BACKOFF.after(refusals, random).toNanos();
    }
  }

  /** A call has ended in any other way, or has had a part of its reply. */
  void connected() {
    refusals = 0;
    isTrying = false;
  }
}
