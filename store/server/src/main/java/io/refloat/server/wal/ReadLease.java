package io.refloat.server.wal;

import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ClockReading;
import io.refloat.server.lifecycle.Lifetime;
import io.refloat.storage.StorageSpace;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a server that was replaced without knowing it from answering out of stale memory.
 *
 * <p>With a length of zero, as shipped, storage {@linkplain FenceCheck confirms} every read, and no
 * clock is trusted.
 *
 * <p>An append that succeeds proves that no fence had finished when it was sent, and a new owner
 * serves nothing until the lease's length after the fence. So for that long from the sending,
 * nobody else has changed our shards. That holds only if this machine's clock never stands still,
 * as it does when the machine is suspended.
 */
public final class ReadLease {
  private final WriteAheadLog log;
  private final FenceCheck confirmations;
  private final Lifetime lifetime;
  private final long lengthNanos;

  public ReadLease(
      WriteAheadLog log,
      Supplier<StorageSpace> space,
      Consumer<ClockReading> clocks,
      Duration length,
      Timeouts timeouts,
      Executor afterTurn,
      Lifetime lifetime) {
    this.log = log;
    this.confirmations = new FenceCheck(log, space, clocks, timeouts.lag(), afterTurn, lifetime);
    this.lifetime = lifetime;
    this.lengthNanos = length.toNanos();
  }

  /**
   * Whether what the caller has <em>already</em> read may be given to a client. Asks storage unless
   * a lease is running. Never blocks.
   */
  public CompletableFuture<Boolean> confirm() {
    if (lengthNanos == 0) {
      return confirmations.fresh();
    }
    long age = log.nanosSinceProven();
    if (age >= lengthNanos) {
      return log.commitFresh();
    }
    if (age >= lengthNanos / 4 * 3 && !log.isAppending()) {
      log.commitFresh(); // so that a steady stream of reads never has to wait
    }
    return CompletableFuture.completedFuture(!lifetime.isOver());
  }

  /**
   * The same for what a request that has arrived will read <em>later</em>: a yes shows that no heir
   * had written when it arrived. Null with a lease, which usually costs nothing afterwards.
   */
  public @Nullable CompletableFuture<Boolean> confirmAhead() {
    return lengthNanos == 0 ? confirm() : null;
  }

  /**
   * The same for a read that has queued an edit, so that one trip to storage serves for both.
   *
   * @param needsClocks unless {@link #confirmAhead} has asked for them
   */
  public CompletableFuture<Boolean> confirmByAppend(boolean needsClocks) {
    if (needsClocks) {
      confirmations.askForClocks();
    }
    return confirmations.append();
  }
}
