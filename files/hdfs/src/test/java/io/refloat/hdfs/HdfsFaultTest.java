package io.refloat.hdfs;

import static io.refloat.storage.StorageException.Reason.CORRUPT;
import static io.refloat.storage.StorageException.Reason.FENCED;
import static io.refloat.storage.StorageException.Reason.TRIMMED;
import static io.refloat.storage.StorageException.Reason.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.refloat.hdfs.log.TestBatches;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.storage.FencedLog;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.Side;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.server.datanode.DataNodeFaultInjector;
import org.apache.hadoop.io.IOUtils;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What can go wrong on HDFS in particular. Entries begin with their own numbers. */
class HdfsFaultTest {
  private static final StoragePath LOG = new StoragePath("log");
  private static TestHdfs hdfs;

  private final String folder = "/" + UUID.randomUUID();
  private SharedStorage storage;
  private SharedStorage other;
  private final CompletableFuture<Void> testIsOver = new CompletableFuture<>();
  private HdfsTree tree;
  private LogWriter writer;
  private long appended;

  @BeforeAll
  static void startHdfs(@TempDir Path disks) throws IOException {
    hdfs = new TestHdfs(disks);
  }

  @AfterAll
  static void stopHdfs() {
    hdfs.close();
  }

  @BeforeEach
  void beginALog() throws IOException {
    tree = hdfs.tree();
    storage = hdfs.connect(folder);
    other = hdfs.connect(folder);
    writer = storage.createLog(LOG);
    append(0).join();
  }

  @AfterEach
  void heal() throws IOException {
    DataNodeFaultInjector.set(new DataNodeFaultInjector());
    testIsOver.complete(null);
    storage.close();
    other.close();
    tree.close();
  }

  @Test
  void aWriterLeavesAHungDataNodeAndWhatItSentTwiceIsReadOnce() throws IOException {
    var once = new AtomicBoolean();
    // Spares that the writer no longer wants may still be writing too.
    String block =
        tree.client()
            .getLocatedBlocks(segments().getLast(), 0)
            .getLastLocatedBlock()
            .getBlock()
            .getBlockName();
    hangWrites(
        () -> Thread.currentThread().getName().contains(block) && !once.getAndSet(true),
        testIsOver);
    append(0).join();
    append(0).join();
    assertThat(segments()).hasSizeGreaterThan(1);
    testIsOver.complete(null);
    assertHoldsAllThatWasAppended();
  }

  @Test
  void aWriterLeavesAPipelineThatHasLostADataNode() throws IOException {
    DFSClient client = tree.client();
    String last = segments().getLast();
    DatanodeInfo victim = client.getLocatedBlocks(last, 0).getLastLocatedBlock().getLocations()[1];
    hdfs.restartDataNodeAfter(victim, () -> append(0).join());
    assertThat(segments().getLast()).isNotEqualTo(last);
    assertHoldsAllThatWasAppended();
  }

  /** If it did, it could come back to a DataNode at which a fence had cut it off. */
  @Test
  void aWriterNeverRebuildsABrokenPipeline() throws IOException {
    String segment = HdfsTree.pathOf(tree.stat(segments().getLast()).orElseThrow().getFileId());
    long stamp = stampOf(segment);
    var once = new AtomicBoolean();
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void stopSendingPacketDownstream(String mirror) throws IOException {
            if (!once.getAndSet(true)) {
              throw new IOException("the connection has broken");
            }
          }
        });
    append(0).join();
    assertThat(once).isTrue();
    assertThat(stampOf(segment)).isEqualTo(stamp);
    assertHoldsAllThatWasAppended();
  }

  /** Without our writer, which may leave a pipeline before Hadoop's client has rebuilt it. */
  @Test
  void aSegmentTakesNoMoreBytesOnceOneOfItsDataNodesHasGone() throws IOException {
    DFSOutputStream out = tree.createSegment(folder + "/segment", 1 << 20, Side.ANY);
    ThrowingCallable sync =
        () -> {
          out.write(new byte[HdfsTree.CHUNK_BYTES]);
          out.hsync();
        };
    assertThat(catchThrowable(sync)).isNull();
    var failure = new AtomicReference<Throwable>();
    hdfs.restartDataNodeAfter(out.getPipeline()[1], () -> failure.set(catchThrowable(sync)));
    IOUtils.closeStream(out);
    assertThat(failure.get()).isInstanceOf(IOException.class);
  }

  private long stampOf(String file) throws IOException {
    return tree.client()
        .getLocatedBlocks(file, 0)
        .getLastLocatedBlock()
        .getBlock()
        .getGenerationStamp();
  }

  /** The last DataNode shows bytes that those before it may never write. */
  @Test
  void aFollowerIsNotShownABatchUntilSomethingFollowsIt() throws IOException {
    String segment = stopWriterAndFindLastSegment();
    try (LogReader follower = other.readLog(LOG, 1)) {
      assertThat(follower.next(Duration.ZERO)).isInstanceOf(LogReader.Idle.class);
      addBytes(segment, TestBatches.of(1, entry(1, 0)));
      assertThat(follower.next(Duration.ofMillis(200))).isInstanceOf(LogReader.Idle.class);
      addBytes(segment, new byte[1]);
      assertThat(follower.next(TestHdfs.PATIENCE)).isInstanceOf(LogReader.Entries.class);
    }
  }

  @Test
  void aTornBatchIsNoPartOfTheLog() throws IOException {
    byte[] batch = TestBatches.of(1, entry(1, 5_000));
    addBytes(stopWriterAndFindLastSegment(), Arrays.copyOf(batch, 2_048));
    assertHoldsAllThatWasAppended();
  }

  /** Hazard 1: the writer wakes to find its segment closed, and reaches for a new one. */
  @Test
  void aFencedWriterCannotGoOnInANewSegment() throws IOException {
    append(9 << 20).join();
    FencedLog fenced = other.fenceLog(LOG);
    assertFails(FENCED, () -> writer.append(entry(2, 0)).join());
    assertThat(other.fenceLog(LOG)).isEqualTo(fenced);
    assertHoldsAllThatWasAppended();
  }

  /** Hazard 15: the rename alone does not stop a pipeline, so nobody may take it for the end. */
  @Test
  void aFollowerFinishesAFenceThatWasLeftHalfDone() throws IOException {
    tree.rename(directory() + "/open", directory() + "/fenced");
    assertThat(numbersFrom(0)).containsExactly(0L);
    assertFails(FENCED, () -> writer.append(new byte[0]).join());
  }

  @Test
  void aWriterWhoseLeaseHasRunOutGoesOnUnlessItIsFenced() throws IOException {
    DFSClient client = tree.client();
    String segment = segments().getLast();
    await()
        .atMost(TestHdfs.PATIENCE)
        .until(() -> client.getNamenode().recoverLease(segment, client.getClientName()));
    append(0).join();
    assertHoldsAllThatWasAppended();
  }

  @Test
  void theNameNodeOfALocalClusterLetsNoLeaseRunOut() throws ReflectiveOperationException {
    assertThat(hdfs.hardLimitOnLeases()).isGreaterThan(Duration.ofDays(3_000));
  }

  @Test
  void trimmingDeletesWholeSegmentsAndTheirEntriesAreThenTrimmedAndNotTheEnd() throws IOException {
    growTo(3);
    writer.trim(appended - 1);
    FencedLog fenced = other.fenceLog(LOG);
    assertThat(fenced.first()).isPositive().isLessThan(appended);
    assertThat(numbersFrom(fenced.first())).isEqualTo(numbers(fenced.first(), appended));
    assertFails(TRIMMED, () -> numbersFrom(fenced.first() - 1));
  }

  @Test
  void aSegmentThatHasGoneIsAnErrorAndTheLogCanStillBeDeleted() throws IOException {
    growTo(3);
    tree.delete(segments().get(1));
    assertFails(CORRUPT, () -> other.fenceLog(LOG));
    other.delete(LOG);
    assertThat(other.list("", "", 9)).isEmpty();
  }

  /** Hazard 17. */
  @Test
  void writersFencesAndCountersOutlastARestartOfTheNameNode() throws IOException {
    var fencedPath = new StoragePath("fenced");
    LogWriter fenced = storage.createLog(fencedPath);
    fenced.append(new byte[0]).join();
    other.fenceLog(fencedPath);
    assertThat(storage.advanceGeneration("counter", 0)).isTrue();
    hdfs.restartNameNode();
    assertFails(FENCED, () -> fenced.append(new byte[0]).join());
    assertThat(other.generation("counter")).isEqualTo(1);
    append(0).join();
    assertHoldsAllThatWasAppended();
  }

  @Test
  void anEmptiedHdfsIsNotTakenForAStoreWithNothingInIt() throws IOException {
    tree.delete(folder);
    assertFails(UNAVAILABLE, () -> storage.generation("counter"));
    assertFails(UNAVAILABLE, () -> storage.readLog(LOG, 0));
    assertFails(UNAVAILABLE, () -> storage.fenceLog(LOG));
    assertFails(UNAVAILABLE, () -> storage.list("", "", 1));
    assertFails(UNAVAILABLE, storage::probe);
  }

  @Test
  void aStoreOfAnotherFormatIsRefused() throws IOException {
    tree.delete(folder + "/cluster/format-5");
    try (SharedStorage later = hdfs.connect(folder)) {
      assertThat(catchThrowable(() -> later.fenceLog(LOG)))
          .hasMessageContaining(
              "has format 1, and this version of Refloat reads only formats 4 and 5");
      tree.mkdir(folder + "/cluster/format-6");
      assertThat(catchThrowable(later::probe)).hasMessageContaining("has format 6");
    }
    assertThat(append(0).join()).isEqualTo(1);
  }

  @Test
  void aStoreOfTheOldestFormatIsReadAndBarredToItsBuild() throws IOException {
    assertThat(storage.advanceGeneration("counter", 0)).isTrue();
    tree.delete(folder + "/cluster/format-5");
    tree.mkdir(folder + "/cluster/format-4");

    try (SharedStorage later = hdfs.connect(folder)) {
      assertThat(later.generation("counter")).isEqualTo(1);
    }
    assertThat(tree.stat(folder + "/cluster/format-4")).isEmpty();
    assertThat(tree.stat(folder + "/cluster/format-5")).isPresent();
  }

  @Test
  void namesThatDifferOnlyInPunctuationKeepTheirOrder() {
    List<StoragePath> names =
        Stream.of("a", "a-b", "a.b", "a/b", "a/b/c", "a0", "aZ", "a_")
            .map(StoragePath::new)
            .toList();
    names.forEach(storage::fenceLog);
    assertThat(other.list("a", "", 99)).isEqualTo(names);
    assertThat(other.list("a", "a-b", 2)).isEqualTo(names.subList(2, 4));
    assertThat(other.list("a/", "", 99)).isEqualTo(names.subList(3, 5));
  }

  private static void hangWrites(BooleanSupplier chosen, CompletableFuture<?> until) {
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void delayWriteToDisk() {
            if (chosen.getAsBoolean()) {
              until.join();
            }
          }
        });
  }

  private CompletableFuture<Long> append(int padding) {
    return writer.append(entry(appended++, padding));
  }

  private static byte[] entry(long number, int padding) {
    return ByteBuffer.allocate(Long.BYTES + padding).putLong(number).array();
  }

  private void growTo(int segments) throws IOException {
    while (segments().size() < segments) {
      append(2 << 20).join();
    }
    append(0).join();
  }

  private String stopWriterAndFindLastSegment() throws IOException {
    writer.close();
    await().atMost(TestHdfs.PATIENCE).until(() -> tree.client().isFileClosed(segments().getLast()));
    return segments().getLast();
  }

  private void addBytes(String segment, byte[] bytes) throws IOException {
    // A new block, since more bytes in the first would look like a lease recovery.
    var flags = EnumSet.of(CreateFlag.APPEND, CreateFlag.NEW_BLOCK);
    try (var out = tree.client().append(segment, 4_096, flags, null, null)) {
      out.write(bytes);
    }
  }

  private void assertHoldsAllThatWasAppended() {
    assertThat(other.fenceLog(LOG).end()).isEqualTo(appended);
    assertThat(numbersFrom(0)).isEqualTo(numbers(0, appended));
  }

  private static List<Long> numbers(long from, long end) {
    return LongStream.range(from, end).boxed().toList();
  }

  private List<Long> numbersFrom(long from) {
    var numbers = new ArrayList<Long>();
    try (LogReader reader = other.readLog(LOG, from)) {
      while (reader.next(TestHdfs.PATIENCE) instanceof LogReader.Entries found) {
        found.entries().forEach(entry -> numbers.add(ByteBuffer.wrap(entry).getLong()));
      }
    }
    return numbers;
  }

  private List<String> segments() throws IOException {
    return childrenOf(directory() + "/open");
  }

  private String directory() throws IOException {
    String home = folder + "/cluster/" + Long.toHexString(storage.clusterId());
    for (String bucket : childrenOf(home + "/names")) {
      if (tree.stat(bucket + "/" + LOG).isPresent()) {
        return bucket + "/" + LOG;
      }
    }
    throw new AssertionError("there is no log");
  }

  private List<String> childrenOf(String directory) throws IOException {
    List<HdfsFileStatus> children = tree.list(directory).orElseThrow();
    return children.stream().map(child -> directory + "/" + child.getLocalName()).toList();
  }

  private static void assertFails(StorageException.Reason reason, ThrowingCallable call) {
    Throwable thrown = catchThrowable(call);
    assertThat(thrown instanceof CompletionException ? thrown.getCause() : thrown)
        .hasFieldOrPropertyWithValue("reason", reason);
  }
}
