package io.refloat.hdfs.log;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.hdfs.log.SegmentCopy.Found;
import io.refloat.hdfs.log.VerifiedChunks.WholeBatches;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.Side;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.util.functional.ConsumerRaisingIOE;

/**
 * Ends a segment that its writer has not closed: stops the pipeline, reads the copies, and writes
 * their whole batches to a new file. HDFS's own lease recovery is never asked for, because after a
 * restart it cuts every copy down to the shortest. Thread-safe.
 */
public final class SegmentRecovery {
  /** For a segment that no other follows, so that nobody knows where it must end. */
  static final long UNKNOWN_END = Long.MAX_VALUE;

  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration TICK = Duration.ofMillis(20);

  /** Each holds a segment in memory. */
  private static final int MOST_AT_ONCE = 8;

  private final StoreRoot root;
  private final HdfsTree tree;
  private final Environment environment;
  private final Executor threads;
  private final Semaphore turns = new Semaphore(MOST_AT_ONCE, true);
  private final OpeningTime openingTime = new OpeningTime();

  private interface Question {
    /** Returns true if the other DataNodes need not be waited for. */
    boolean ask(SegmentCopy copy) throws IOException;
  }

  /** {@code threads} run Hadoop's blocking calls, and must never queue them. */
  public SegmentRecovery(StoreRoot root, Environment environment, Executor threads) {
    this.root = root;
    this.tree = root.tree();
    this.environment = environment;
    this.threads = threads;
  }

  /**
   * Returns the path of a closed file in the staging directory, which has every batch of the
   * segment that was or will be acknowledged. A failure has harmed no copy.
   *
   * @param end the first entry of the next segment
   */
  String recover(LogDirectory log, SegmentFile segment, long end)
      throws IOException, InterruptedException {
    SegmentPipeline target = openSpare();
    boolean written = false;
    try {
      turns.acquire();
      try {
        target.fillAndClose(read(log, segment, end, target.stamp()));
      } finally {
        turns.release();
      }
      written = true;
      return target.stagingPath();
    } finally {
      if (!written) {
        threads.execute(target::discard);
      }
    }
  }

  /** Returns once nothing more can be acknowledged from the segment. One DataNode is enough. */
  void stop(SegmentFile segment) throws IOException, InterruptedException {
    requireOfAny(segment, SegmentCopy::stop);
  }

  /** Fails unless {@code call} succeeds on some copy of the segment. */
  void requireOfAny(SegmentFile segment, ConsumerRaisingIOE<SegmentCopy> call)
      throws IOException, InterruptedException {
    var done = new CompletableFuture<Void>();
    List<String> failures =
        askAll(
            copiesOf(segment, tree.client().getLocatedBlocks(segment.path(), 0)),
            copy -> {
              call.accept(copy);
              done.complete(null);
              return true;
            });
    if (!done.isDone()) {
      throw new IOException("no DataNode of " + segment.name() + " has answered: " + failures);
    }
  }

  private ByteBuffer read(LogDirectory log, SegmentFile segment, long end, long stamp)
      throws IOException, InterruptedException {
    // Asked first, so that an operator who starts DataNodes before accepting gets their copies.
    boolean lossAccepted = log.isLossAccepted();
    LocatedBlocks blocks = tree.client().getLocatedBlocks(segment.path(), 0);
    if (blocks.getLastLocatedBlock() == null) {
      if (lossAccepted) {
        return ByteBuffer.wrap(LogBatch.MARK.encode());
      }
      throw closedByHdfs(log, segment);
    }
    // HDFS may have moved the copies of a closed file anywhere.
    var quorum = new CopyQuorum(blocks.isUnderConstruction() ? segment.pipeline() : List.of());
    var chunks = new VerifiedChunks();
    List<String> failures = readCopies(segment, blocks, stamp, quorum, chunks);
    // In this order, or an answer might count whose chunks were not seen.
    boolean reached = quorum.isReached();
    boolean complete = quorum.isComplete();
    WholeBatches whole = chunks.wholeBatches();
    boolean found = whole.bytes().hasRemaining();
    if (found && (lossAccepted || whole.end() >= end)) {
      return whole.bytes();
    }
    if (end == UNKNOWN_END && LeaseRecovery.hasBegun(tree, segment)) {
      throw closedByHdfs(log, segment);
    }
    // Where the end is known and was not reached, acknowledged entries are missing.
    boolean mayBeAll = end == UNKNOWN_END || end == segment.first();
    if (found && reached && !whole.followed() && mayBeAll && reachesRecord(whole, segment)) {
      return whole.bytes();
    }
    if (complete) {
      throw noWholeCopy(log, segment);
    }
    throw new IOException(
        ("too few sound copies of the segment %s can be read to know where it ends. If its other"
                + " DataNodes are lost for good, %s. Failures: %s")
            .formatted(segment.name(), log.howToAcceptLoss(), failures));
  }

  private boolean reachesRecord(WholeBatches whole, SegmentFile segment) throws IOException {
    return whole.bytes().remaining() >= AcknowledgedLength.of(tree, segment);
  }

  private static StorageException noWholeCopy(LogDirectory log, SegmentFile segment) {
    return new StorageException(
        Reason.CORRUPT,
        "no copy of the segment %s is whole. If no disk with a better one can be had, %s"
            .formatted(segment.name(), log.howToAcceptLoss()));
  }

  private List<String> readCopies(
      SegmentFile segment,
      LocatedBlocks blocks,
      long stamp,
      CopyQuorum quorum,
      VerifiedChunks chunks)
      throws IOException, InterruptedException {
    return askAll(
        copiesOf(segment, blocks),
        copy -> {
          Found found;
          try {
            found = copy.stopAndRead(blocks.isUnderConstruction(), stamp, chunks);
          } catch (SegmentCopy.HeldByRival e) {
            quorum.noteRival();
            throw e;
          }
          if (found == Found.CURRENT
              && !new DataNodeIncarnations(tree).hasRunSinceItTook(segment, copy.node())) {
            found = Found.DOUBTFUL;
          }
          quorum.add(SegmentFile.tagOf(copy.node()), found);
          return quorum.needsNoMore();
        });
  }

  private static StorageException closedByHdfs(LogDirectory log, SegmentFile segment) {
    return new StorageException(
        Reason.CORRUPT,
        ("HDFS itself has closed the segment %s of %s, and may have cut it to its shortest copy. Set"
                + " dfs.namenode.lease-hard-limit-sec on the NameNode as docs/operating/hdfs.md says, so that"
                + " this does not recur. Nothing is missing unless a DataNode had restarted with an"
                + " old or damaged disk. To go on: %s")
            .formatted(segment.name(), log.name(), log.howToAcceptLoss()));
  }

  /** Those of its pipeline that the NameNode does not name can at least say that they have none. */
  private List<SegmentCopy> copiesOf(SegmentFile segment, LocatedBlocks blocks) throws IOException {
    LocatedBlock block = blocks.getLastLocatedBlock();
    if (block == null) {
      throw new StorageException(Reason.CORRUPT, "HDFS has lost the segment " + segment.name());
    }
    Stream<DatanodeInfo> ofPipeline =
        tree.dataNodes(DatanodeReportType.LIVE).stream()
            .filter(node -> segment.pipeline().contains(SegmentFile.tagOf(node)));
    return Stream.concat(Stream.of(block.getLocations()), ofPipeline)
        .distinct()
        .map(node -> new SegmentCopy(tree, block, node))
        .toList();
  }

  /** Asks all at once, and returns what went wrong. */
  private List<String> askAll(List<SegmentCopy> copies, Question question)
      throws InterruptedException {
    var failures = new CopyOnWriteArrayList<String>();
    var enough = new CompletableFuture<Void>();
    var calls = new ArrayList<CompletableFuture<Void>>();
    for (SegmentCopy copy : copies) {
      Runnable call =
          () -> {
            try {
              if (question.ask(copy)) {
                enough.complete(null);
              }
            } catch (IOException | RuntimeException e) {
              failures.add(copy.node().getHostName() + ": " + e.toString().split("\n", 2)[0]);
            }
          };
      calls.add(CompletableFuture.runAsync(call, threads));
    }
    var all = CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
    try {
      environment.await(CompletableFuture.anyOf(enough, all), PATIENCE);
    } catch (ExecutionException | TimeoutException e) {
      failures.add(e.toString());
    }
    return List.copyOf(failures);
  }

  /** All of a client's searches for spares go at one pace. */
  SparePipelines newSearch(Side side, Runnable whenReady) {
    return new SparePipelines(root, side, environment, threads, openingTime, whenReady);
  }

  private SegmentPipeline openSpare() throws IOException, InterruptedException {
    var news = new Signal(environment);
    var spares = newSearch(Side.ANY, news::raise);
    long start = environment.nanos();
    try {
      while (environment.since(start).compareTo(PATIENCE) < 0) {
        Optional<SegmentPipeline> spare = spares.poll();
        if (spare.isPresent()) {
          return spare.get();
        }
        news.await(TICK);
      }
      throw new IOException(
          "HDFS takes no new file" + spares.lastFailure().map(it -> ": " + it).orElse(""));
    } finally {
      spares.dismiss();
    }
  }
}
