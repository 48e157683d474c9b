package io.refloat.server.wal;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.refloat.environment.Environment;
import io.refloat.environment.clock.ClockReading;
import io.refloat.server.lifecycle.Lifetime;
import io.refloat.server.lifecycle.SharedRounds;
import io.refloat.storage.StorageSpace;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps a server that was replaced without knowing it from answering out of stale memory. It finds
 * out from storage, by no clock, that the log is still this server's. One round is under way at a
 * time, and all who come meanwhile share the next.
 *
 * <p>Storage is first asked in the way that stores nothing. If that gives no yes in good time, an
 * append decides: it is what leaves a slow node behind, and what learns of a fence.
 */
public final class FenceCheck {
  /** When storage has next to no room, what is left of a log's last block must be made to last. */
  private static final Duration GAP_WHEN_EXHAUSTED = Duration.ofMillis(50);

  private final WriteAheadLog log;
  private final Supplier<StorageSpace> space;
  private final Supplier<Consumer<ClockReading>> clocks;
  private final Duration patience;
  private final Lifetime lifetime;
  private final SharedRounds rounds;
  private final SharedRounds clockRounds;

  /** {@code clocks} gives what takes in the clocks of a round that is about to begin. */
  public FenceCheck(
      WriteAheadLog log,
      Supplier<StorageSpace> space,
      Supplier<Consumer<ClockReading>> clocks,
      Duration patience,
      Executor afterTurn,
      Lifetime lifetime) {
    this.log = log;
    this.space = space;
    this.clocks = clocks;
    this.patience = patience;
    this.lifetime = lifetime;
    this.rounds = new SharedRounds(this::ask, afterTurn);
    this.clockRounds = new SharedRounds(this::askWithoutStoring, afterTurn);
  }

  /** True if no fence had finished at some moment after this call began. Never blocks. */
  public CompletableFuture<Boolean> fresh() {
    return rounds.join();
  }

  /**
   * The same for a read that has queued an edit, so that one trip to storage serves for both.
   *
   * @param needsClocks unless {@link #fresh} has asked for them
   */
  public CompletableFuture<Boolean> freshByAppend(boolean needsClocks) {
    if (needsClocks) {
      askForClocks();
    }
    return append();
  }

  /**
   * For a read that an append confirms. These answers need no disk, and so come first. A shared
   * round may not, but is far cheaper under a backlog.
   */
  private void askForClocks() {
    if (lifetime.environment().isStarved()) {
      clockRounds.join();
    } else {
      log.confirmUnfenced(clocks.get());
    }
  }

  private CompletableFuture<Boolean> ask() {
    return askWithoutStoring()
        .thenCompose(yes -> yes ? completedFuture(!lifetime.isOver()) : append());
  }

  private CompletableFuture<Boolean> askWithoutStoring() {
    var unfenced = new CompletableFuture<Boolean>();
    Environment environment = lifetime.environment();
    Environment.Alarm late =
        environment.after(environment.stretched(patience), () -> unfenced.complete(false));
    log.confirmUnfenced(clocks.get())
        .whenComplete((yes, failure) -> unfenced.complete(failure == null && yes));
    return unfenced.whenComplete((_, _) -> late.cancel());
  }

  private CompletableFuture<Boolean> append() {
    return space.get().level() == StorageSpace.Level.EXHAUSTED
        ? lifetime.endsWithin(GAP_WHEN_EXHAUSTED).thenCompose(_ -> log.commitCounted())
        : log.commitCounted();
  }
}
