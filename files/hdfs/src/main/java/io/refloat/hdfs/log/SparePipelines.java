package io.refloat.hdfs.log;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.Side;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Finds a writer its next segment. The NameNode chooses the DataNodes, and for some seconds goes on
 * choosing ones that have fallen silent. So spares are opened in growing numbers until one has
 * synced, and the others are thrown away. Thread-safe.
 */
final class SparePipelines {
  private static final Backoff BETWEEN_ROUNDS =
      new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));
  private static final int MOST_PER_ROUND = 4;
  private static final int MOST_OPENING = 32;

  /** The pipelines that three DataNodes can form. One of them may go around a cut link. */
  private static final int ORDERS_OF_THREE = 6;

  private final StoreRoot root;
  private final Side side;
  private final Environment environment;
  private final Executor threads;
  private final OpeningTime openingTime;
  private final Runnable whenReady;

  /** Of the present search, or 0 while no spare is wanted. */
  private int rounds;

  private long roundBeganNanos;
  private long hungDisksFound;
  private int opening;
  private @Nullable SegmentPipeline ready;
  private @Nullable Exception lastFailure;

  SparePipelines(
      StoreRoot root,
      Side side,
      Environment environment,
      Executor threads,
      OpeningTime openingTime,
      Runnable whenReady) {
    this.root = root;
    this.side = side;
    this.environment = environment;
    this.threads = threads;
    this.openingTime = openingTime;
    this.whenReady = whenReady;
  }

  /** A spare, if one is ready. Otherwise the search begins or goes on, so ask again soon. */
  synchronized Optional<SegmentPipeline> poll() {
    SegmentPipeline found = ready;
    if (found != null) {
      ready = null;
      rounds = 0;
    } else if (rounds == 0 || isRoundOver()) {
      hungDisksFound = root.tree().disks().found();
      rounds++;
      roundBeganNanos = environment.nanos();
      int spares = sizeOfRound();
      for (int i = 0; i < spares && opening < MOST_OPENING; i++) {
        opening++;
        threads.execute(this::open);
      }
    }
    return Optional.ofNullable(found);
  }

  /** Spares side by side are of use only while they may get pipelines that have not been tried. */
  private int sizeOfRound() {
    boolean mayDiffer = root.tree().choice().exists() || opening < ORDERS_OF_THREE;
    return mayDiffer ? Math.min(rounds, MOST_PER_ROUND) : 1;
  }

  /** Where every spare is slow to open, more of them would only make all slower still. */
  private boolean isRoundOver() {
    if (root.tree().disks().found() != hungDisksFound) {
      return true; // the next spares will avoid it
    }
    Duration age = environment.since(roundBeganNanos);
    return age.compareTo(BETWEEN_ROUNDS.after(rounds)) >= 0
        && (opening == 0 || age.compareTo(openingTime.usual()) >= 0);
  }

  /**
   * Ends the search. A spare is not kept, as its worth is that its DataNodes have just answered.
   */
  synchronized void dismiss() {
    rounds = 0;
    if (ready != null) {
      threads.execute(ready::discard);
      ready = null;
    }
  }

  synchronized Optional<Exception> lastFailure() {
    return Optional.ofNullable(lastFailure);
  }

  private void open() {
    try {
      long start = environment.nanos();
      Duration usual = openingTime.usual();
      SegmentPipeline spare = SegmentPipeline.open(root, side);
      openingTime.record(environment.since(start), usual);
      if (offer(spare)) {
        whenReady.run();
      } else {
        spare.discard();
      }
    } catch (IOException | RuntimeException e) {
      failed(e);
    }
  }

  private synchronized boolean offer(SegmentPipeline spare) {
    opening--;
    lastFailure = null;
    boolean wanted = rounds > 0 && ready == null;
    ready = wanted ? spare : ready;
    return wanted;
  }

  private synchronized void failed(Exception cause) {
    opening--;
    lastFailure = cause;
  }
}
