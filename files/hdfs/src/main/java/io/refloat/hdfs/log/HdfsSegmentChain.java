package io.refloat.hdfs.log;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Signal;
import io.refloat.hdfs.names.HdfsCall;
import io.refloat.hdfs.names.HungDisks;
import io.refloat.storage.Side;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writer's side of a log's segments. It syncs each batch to the last one, and adds another when
 * that is full, broken or slow: Hadoop's client would wait far longer for a silent DataNode than
 * the coordinator waits for a server. For one thread, except {@link #trim} and {@link #placeAnew}.
 */
final class HdfsSegmentChain {
  private static final Logger log = LoggerFactory.getLogger(HdfsSegmentChain.class);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration SLOW_SYNC = Duration.ofMillis(200);
  private static final Duration TICK = Duration.ofMillis(20);

  /** Between searches for better DataNodes than those of a pipeline that works. */
  private static final Duration SEARCH_EVERY = Duration.ofSeconds(3);

  private static final Backoff BETWEEN_RECOVERIES =
      new Backoff(Duration.ofMillis(200), Duration.ofSeconds(30));

  private final LogDirectory directory;
  private final SegmentRecovery recovery;
  private final Environment environment;
  private final Executor threads;
  private final Runnable beforeWaiting;
  private final Signal news;
  private final SparePipelines spares;
  private final AcknowledgedLength acknowledged;
  private final Metrics.Counter moves;
  private final List<SegmentFile> segments = new CopyOnWriteArrayList<>();
  private @Nullable SegmentPipeline current;
  private long added;
  private long searchedNanos;
  private volatile boolean closed;
  private volatile boolean wantsNewPlace;

  /** The file of {@link #current}, even before it is known to be in the log. */
  private @Nullable SegmentFile currentFile;

  /** The longest recent sync. Where all DataNodes are slow, moving would only add to their work. */
  private long usualSyncNanos;

  /** {@code beforeWaiting} throws if the writer is no longer wanted. */
  HdfsSegmentChain(
      LogDirectory directory,
      Side side,
      SegmentRecovery recovery,
      Environment environment,
      Executor threads,
      Runnable beforeWaiting) {
    this.recovery = recovery;
    this.searchedNanos = environment.nanos();
    this.beforeWaiting = beforeWaiting;
    this.directory = directory;
    this.environment = environment;
    this.threads = threads;
    this.news = new Signal(environment);
    this.spares = recovery.newSearch(side, news::raise);
    this.acknowledged = new AcknowledgedLength(directory.tree(), environment, threads);
    this.moves =
        environment
            .metrics()
            .counter("refloat_hdfs_log_moves_total", "Logs that left a slow or broken pipeline.");
  }

  /**
   * Returns once {@code batch} is on the disks of the last segment's DataNodes. No fence had
   * finished when it was sent, since a fence stops at least one of them.
   *
   * @param first the number of the first entry that has not been acknowledged
   */
  void persist(byte[] batch, long first) throws InterruptedException {
    long start = environment.nanos();
    improve(first);
    SegmentPipeline pipeline = pipelineFor(batch, first, start);
    // Doubled with each move, so that a batch which takes long anywhere gets through in the end.
    for (long slow = Math.max(SLOW_SYNC.toNanos(), 2 * usualSyncNanos); ; slow *= 2) {
      Optional<SegmentPipeline> better = syncOrFindBetter(pipeline, batch, slow, start);
      if (better.isEmpty()) {
        break;
      }
      pipeline = move(pipeline, better.get(), first, start);
    }
    pipeline.reportTo(acknowledged);
    if (!pipeline.isFull() && !wantsBetter(pipeline)) {
      spares.dismiss();
    }
  }

  /**
   * Leaves DataNodes that are too few or have failed, if better ones are ready. HDFS repairs no
   * open file, so this is for an idle writer too.
   */
  void improve(long first) throws InterruptedException {
    SegmentPipeline last = current;
    SegmentPipeline spare = last != null && wantsBetter(last) ? spares.poll().orElse(null) : null;
    if (last == null || spare == null) {
      return;
    }
    searchedNanos = environment.nanos();
    boolean isWanted = wantsNewPlace && !last.isBetterThan(spare);
    wantsNewPlace = false;
    if (isWanted || !last.isUsable() || last.isFull() || spare.isBetterThan(last)) {
      move(last, spare, first, searchedNanos);
    } else {
      threads.execute(spare::discard);
    }
  }

  /** Has {@link #improve} take the next spare, unless that is worse. */
  void placeAnew() {
    wantsNewPlace = true;
  }

  private boolean wantsBetter(SegmentPipeline pipeline) {
    return wantsNewPlace
        || !pipeline.isUsable()
        || (pipeline.couldBeBetter()
            && environment.since(searchedNanos).compareTo(SEARCH_EVERY) > 0);
  }

  private SegmentPipeline move(SegmentPipeline from, SegmentPipeline to, long first, long start)
      throws InterruptedException {
    log.info("{} leaves the DataNodes {} for {}", directory.name(), from, to);
    moves.increment();
    return add(to, first, start);
  }

  /** Deletes the oldest segment first, so that a fence at any moment finds no gap. */
  synchronized void trim(long before) throws IOException {
    directory.requireOpen();
    while (segments.size() > 1 && segments.get(1).first() <= before) {
      directory.drop(segments.getFirst());
      segments.removeFirst();
    }
  }

  /** Closes the last segment, which makes a later fence quick. It may take long. */
  void close() {
    closed = true;
    acknowledged.close();
    spares.dismiss();
    if (current != null && currentFile != null) {
      retire(current, currentFile, SegmentRecovery.UNKNOWN_END);
    }
  }

  /** Sees to it that a closed file has the entries below {@code end}, for HDFS to look after. */
  private void retire(SegmentPipeline pipeline, SegmentFile segment, long end) {
    try {
      boolean done = pipeline.tryToClose(environment);
      for (int failures = 1; !done && !closed; failures++) {
        done = tryToRecover(segment, end);
        if (!done) {
          environment.sleep(BETWEEN_RECOVERIES.after(failures));
        }
      }
    } catch (StorageException e) {
      log.info("The segment {} is left to a fence: {}", segment.name(), e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      pipeline.release();
    }
  }

  private boolean tryToRecover(SegmentFile segment, long end) throws InterruptedException {
    try {
      directory.requireOpen();
      directory.addRecovered(
          LogDirectory.State.OPEN, segment, recovery.recover(directory, segment, end));
      return true;
    } catch (IOException e) {
      log.debug("Cannot recover the segment {} of {} yet", segment.name(), directory.name(), e);
      boolean trimmed = HdfsCall.isAbsence(e) && !segments.contains(segment);
      return trimmed;
    }
  }

  /** A full segment is written on until its successor is ready. */
  private SegmentPipeline pipelineFor(byte[] batch, long first, long start)
      throws InterruptedException {
    SegmentPipeline last = current;
    while (last == null || last.isFull() || !last.canTake(batch)) {
      Optional<SegmentPipeline> spare = spares.poll();
      if (spare.isPresent()) {
        return add(spare.get(), first, start);
      }
      if (last != null && last.canTake(batch)) {
        break;
      }
      awaitNews(start);
    }
    return last;
  }

  /** Returns nothing once the sync has succeeded, or a spare that was ready before that. */
  private Optional<SegmentPipeline> syncOrFindBetter(
      SegmentPipeline pipeline, byte[] batch, long slowNanos, long start)
      throws InterruptedException {
    long sent = environment.nanos();
    CompletableFuture<Void> sync = pipeline.sync(batch, threads);
    sync.whenComplete((_, _) -> news.raise());
    boolean suspected = false;
    while (!sync.isDone() || sync.isCompletedExceptionally()) {
      boolean overdue = sync.isCompletedExceptionally() || environment.nanos() - sent > slowNanos;
      if (overdue || pipeline.hasHungDisk()) {
        Optional<SegmentPipeline> spare = spares.poll();
        if (spare.isPresent() && (overdue || spare.get().isBetterThan(pipeline))) {
          return spare;
        }
        spare.ifPresent(it -> threads.execute(it::discard));
      }
      // However long syncs usually take here, since a disk can grow slow in small steps.
      if (!suspected
          && !sync.isDone()
          && environment.since(sent).compareTo(HungDisks.PATIENCE) > 0) {
        suspected = true;
        pipeline.suspectDisks();
      }
      awaitNews(start);
    }
    usualSyncNanos = Math.max(environment.nanos() - sent, usualSyncNanos * 3 / 4);
    return Optional.empty();
  }

  /**
   * From here on nothing is acknowledged from the segment before. A rename without an answer is
   * repeated until it has one, or it might land after later segments had come and gone.
   */
  private SegmentPipeline add(SegmentPipeline spare, long first, long start)
      throws InterruptedException {
    SegmentPipeline left = current;
    SegmentFile leftFile = currentFile;
    SegmentFile segment = spare.asSegment(added++, first);
    current = spare;
    currentFile = segment;
    if (left != null && leftFile != null) {
      threads.execute(() -> retire(left, leftFile, first));
    }
    while (true) {
      try {
        directory.add(segment);
        segments.add(segment);
        return spare;
      } catch (IOException e) {
        log.debug("Cannot add a segment to {} yet", directory.name(), e);
        awaitNews(start);
      }
    }
  }

  private void awaitNews(long start) throws InterruptedException {
    beforeWaiting.run();
    if (environment.since(start).compareTo(PATIENCE) > 0) {
      Exception cause = spares.lastFailure().orElse(null);
      throw new StorageException(
          Reason.UNAVAILABLE,
          "HDFS has taken no append to %s for %d s%s"
              .formatted(directory.name(), PATIENCE.toSeconds(), cause == null ? "" : ": " + cause),
          cause);
    }
    news.await(TICK);
  }
}
