package io.refloat.fileservice.node;

import static io.refloat.fileservice.node.NodeCalls.FRAME_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.Status.Code;
import io.grpc.StatusException;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.files.ReadReply;
import io.refloat.protocol.files.RevokeReply;
import io.refloat.protocol.files.RevokeReply.Standing;
import io.refloat.protocol.files.RevokeRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One file node, called by hand, with no catalog. */
class FileNodeTest {
  private static final SegmentId SEGMENT = new SegmentId(1, 2);
  private static final List<Address> NO_CATALOG = List.of(new Address("127.0.0.1", 1));
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final GrpcNetwork network = new GrpcNetwork();
  @TempDir private Path folder;
  private LocalNode node;
  private NodeCalls calls;

  @BeforeEach
  void start() {
    node = startNode("a");
    calls = new NodeCalls(network, node, SEGMENT);
  }

  @AfterEach
  void stop() {
    network.close();
    node.close();
  }

  @Test
  void appendsThatQueueBehindASyncShareTheNext() throws Exception {
    NodeCalls.Stream stream = calls.open(calls.create());
    int before = node.disk().syncs();
    node.disk().hang();
    for (int i = 0; i < 100; i++) {
      stream.send(calls.frames(i, i + 1));
    }
    calls.inventory(); // on the same connection, so the appends have all arrived
    node.disk().heal();
    await().atMost(PATIENCE).until(() -> stream.call().read().getSynced() == 100 * FRAME_BYTES);
    assertThat(node.disk().syncs() - before).isBetween(1, 2);
    assertThat(calls.read(0, 100 * FRAME_BYTES, 1 << 20)).isEqualTo(calls.frames(0, 100));
  }

  @Test
  void aRetriedReadJoinsASlowSearchPastDamageOrGetsItsResult() throws Exception {
    calls.revoke(calls.fill(3));
    node.flipBit(SEGMENT, FRAME_BYTES + 6); // in the length of the second frame
    ReadReply found = assertSearchesOnce(timeout -> calls.readFrom(2, timeout));
    assertThat(found.getFrames()).isEqualTo(calls.frames(2, 3));

    node.alter(SEGMENT, _ -> calls.frames(0, 4).toByteArray());
    node.flipBit(SEGMENT, 6);
    assertThat(calls.readFrom(1, PATIENCE).join().getFrames()).isEqualTo(calls.frames(1, 2));
  }

  @Test
  void aRetriedCallForRemainsJoinsASlowSearchOrGetsItsResultUntilTheCopyChanges() throws Exception {
    calls.revoke(calls.fill(3));
    node.flipBit(SEGMENT, 6);
    assertThat(assertSearchesOnce(calls::remains).getPieces(0).getOffset()).isEqualTo(FRAME_BYTES);

    node.flipBit(SEGMENT, 6);
    assertThat(calls.remains(PATIENCE).join().getPieces(0).getOffset()).isZero();
  }

  /** In so small a copy, only a search reads more than 32 KB at once. */
  private <R> R assertSearchesOnce(Function<Duration, CompletableFuture<R>> call) {
    node.disk().hangSparingReadsOf(32 << 10);
    CompletableFuture<R> first = call.apply(PATIENCE);
    await().atMost(PATIENCE).until(() -> node.disk().hanging() > 0);
    assertThat(call.apply(Duration.ofMillis(500))).failsWithin(PATIENCE);
    assertThat(node.disk().hanging()).as("searches").isEqualTo(1);
    node.disk().heal();
    R found = first.join();

    node.disk().hangSparingReadsOf(32 << 10);
    assertThat(call.apply(PATIENCE).join()).isEqualTo(found);
    node.disk().heal();
    return found;
  }

  /** Hazard 15: a sealer's question must itself fence, also an append that is already under way. */
  @Test
  void aWitnessAnswersWhileItsDiskHangsAndNeverAcknowledgesMore() throws Exception {
    long token = calls.create();
    NodeCalls.Stream stream = calls.open(token);
    stream.append(calls.frames(0, 2));
    node.disk().hang();
    stream.send(calls.frames(2, 3));
    await().atMost(PATIENCE).until(() -> node.disk().hanging() > 0);
    assertSays(calls.revoke(token), Standing.WITNESS, 2);
    node.disk().heal();
    assertRefused(Code.FAILED_PRECONDITION, () -> stream.call().read());
    assertSays(calls.revoke(token), Standing.WITNESS, 2);
  }

  /** Hazard 17: a fence is forgotten on restart, or when the fenced file is deleted. */
  @Test
  void aTokenDiesWithARestartAndWithItsCopy() throws Exception {
    long beforeRestart = calls.create();
    node.start();
    assertRefused(
        Code.FAILED_PRECONDITION, () -> calls.open(beforeRestart).append(calls.frames(0, 1)));
    calls.delete(0);
    long beforeDeletion = calls.create();
    calls.delete(0);
    assertRefused(
        Code.FAILED_PRECONDITION, () -> calls.open(beforeDeletion).append(calls.frames(0, 1)));
    assertThat(node.copies()).isEmpty();
  }

  /** Hazard 16: an empty disk, and a late duplicate of the create, must not make a witness. */
  @Test
  void aCopyMadeAgainIsNoWitness() throws Exception {
    long token = calls.fill(3);
    assertRefused(Code.ALREADY_EXISTS, calls::create);
    node.restore(Map.of());
    assertSays(calls.revoke(token), Standing.MISSING, 0);
    calls.create();
    assertRefused(Code.FAILED_PRECONDITION, () -> calls.open(token).append(calls.frames(3, 4)));
    assertSays(calls.revoke(token), Standing.FOUND, 0);
  }

  /** Hazard 3: storage rejects a sync, yet the writer is told of success. */
  @Test
  void aFailedSyncIsNeverAcknowledgedNorMadeGoodByALaterOne() throws Exception {
    long token = calls.create();
    NodeCalls.Stream stream = calls.open(token);
    stream.append(calls.frames(0, 1));
    node.disk().failSyncs();
    assertRefused(Code.UNAVAILABLE, () -> stream.append(calls.frames(1, 2)));
    node.disk().heal();
    assertRefused(Code.FAILED_PRECONDITION, () -> calls.open(token).append(calls.frames(1, 2)));
    assertSays(calls.revoke(token), Standing.WITNESS, 1);
  }

  /**
   * Linux marks pages clean when their sync fails, so a second sync succeeds and stores nothing.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bytesWhoseSyncFailedAreWrittenAgainBeforeAnyoneCountsOnThem(boolean restarts)
      throws Throwable {
    for (ThrowingCallable countOn :
        List.<ThrowingCallable>of(() -> calls.fetch(2), () -> calls.revoke(0))) {
      NodeCalls.Stream stream = calls.open(calls.create());
      stream.append(calls.frames(0, 1));
      node.disk().failSyncs();
      assertRefused(Code.UNAVAILABLE, () -> stream.append(calls.frames(1, 2)));
      node.disk().heal();
      if (restarts) {
        node.start();
      }
      long before = node.disk().bytesWritten();

      countOn.call();

      assertThat(node.disk().bytesWritten() - before).isEqualTo(2 * FRAME_BYTES);
      assertThat(calls.read(0, 2 * FRAME_BYTES, 1 << 20)).isEqualTo(calls.frames(0, 2));
      calls.delete(0);
    }
  }

  /** One great sync would hold up every log on the disk. */
  @Test
  void aCopyThatRepairWritesAgainIsSyncedPieceByPiece() throws Exception {
    int frames = (5 << 20) / FRAME_BYTES;
    calls.fill(frames);
    node.start();
    int before = node.disk().syncs();

    calls.fetch(frames);

    assertThat(node.disk().syncs() - before).isGreaterThanOrEqualTo(6);
  }

  @Test
  void aFullDiskIsNeverAcknowledgedAndLeavesATornTail() throws Exception {
    long token = calls.create();
    NodeCalls.Stream stream = calls.open(token);
    stream.append(calls.frames(0, 1));
    node.disk().fill();
    assertRefused(Code.UNAVAILABLE, () -> stream.append(calls.frames(1, 2)));
    node.start();
    assertSays(calls.revoke(token), Standing.FOUND, 1);
  }

  @Test
  void framesThatAreDamagedOrOutOfPlaceAreNotStored() throws Exception {
    ByteString next = calls.frames(1, 2);
    for (ByteString bad :
        List.of(next.substring(1), next.substring(0, 50), calls.frames(2, 3), calls.frames(0, 1))) {
      long token = calls.create();
      NodeCalls.Stream stream = calls.open(token);
      stream.append(calls.frames(0, 1));
      assertRefused(Code.INVALID_ARGUMENT, () -> stream.append(bad));
      assertThat(calls.inventory().getCopies(0).getLength()).isEqualTo(FRAME_BYTES);
      calls.delete(0);
    }
  }

  /** Hazard 16: zeros ahead of the appends must not let an old disk pass for a longer copy. */
  @Test
  void paddingGoesWithItsStreamAndWhatACrashLeavesOfItCountsForNothing() throws Exception {
    int count = Preallocation.STEP_BYTES / FRAME_BYTES + 3;
    long token = calls.create();
    NodeCalls.Stream stream = calls.open(token);
    stream.append(calls.frames(0, count - 2));
    stream.append(calls.frames(count - 2, count - 1));
    stream.append(calls.frames(count - 1, count));
    assertThat(node.sizeOf(SEGMENT)).isEqualTo(2 * Preallocation.STEP_BYTES);
    var crashed = node.save();

    assertSays(calls.revoke(token), Standing.WITNESS, count);
    await().atMost(PATIENCE).until(() -> node.sizeOf(SEGMENT) == (long) count * FRAME_BYTES);

    node.restore(crashed);
    assertThat(calls.inventory().getCopies(0).getLength()).isEqualTo((long) count * FRAME_BYTES);
    assertSays(calls.revoke(token), Standing.FOUND, count);
    assertThat(calls.read(0, Long.MAX_VALUE, 1 << 20)).isEqualTo(calls.frames(0, count));
  }

  @Test
  void aMangledCopyYieldsOnlyItsValidPrefix() throws Exception {
    calls.fill(20);
    node.start();
    var random = new Random(2);
    for (int i = 0; i < 100; i++) {
      byte[] bytes = calls.frames(0, 20).toByteArray();
      int at = random.nextInt(FRAME_BYTES, bytes.length);
      bytes[at] ^= (byte) random.nextInt(1, 256);
      int length = random.nextBoolean() ? at : bytes.length;
      node.alter(SEGMENT, old -> Arrays.copyOf(bytes, length));
      int whole = at / FRAME_BYTES;
      assertThat(calls.revoke(0).getExtent().getEnd()).isEqualTo(whole);
      assertThat(calls.read(0, bytes.length, 1 << 20)).isEqualTo(calls.frames(0, whole));
      assertRefused(
          Code.DATA_LOSS, () -> calls.read((long) whole * FRAME_BYTES, bytes.length, 1 << 20));
    }
  }

  @Test
  void wildReadsGetClearErrorsAndDoNotDiscreditASoundCopy() throws Exception {
    long token = calls.fill(5);
    long[] numbers = {
      Long.MIN_VALUE,
      -1,
      0,
      7,
      FRAME_BYTES,
      5 * FRAME_BYTES,
      Integer.MAX_VALUE,
      Long.MAX_VALUE - 1,
      Long.MAX_VALUE
    };
    for (long offset : numbers) {
      for (long limit : numbers) {
        for (int maxBytes : new int[] {-1, 0, Integer.MAX_VALUE}) {
          try {
            ByteString frames = calls.read(offset, limit, maxBytes);
            assertThat(calls.frames(0, 5).substring((int) offset).startsWith(frames)).isTrue();
          } catch (StatusException e) {
            assertThat(e.getStatus().getCode()).isIn(Code.INVALID_ARGUMENT, Code.DATA_LOSS);
          }
        }
      }
    }
    assertSays(calls.revoke(token), Standing.WITNESS, 5);
  }

  @Test
  void aWitnessThatFindsItsCopyDamagedStepsDown() throws Exception {
    long token = calls.fill(5);
    node.flipBit(SEGMENT, 2 * FRAME_BYTES + 50);
    assertRefused(Code.DATA_LOSS, () -> calls.read(2 * FRAME_BYTES, 5 * FRAME_BYTES, 1000));
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertSays(calls.revoke(token), Standing.DAMAGED, 2));
  }

  @Test
  void theScrubberFindsDamageThatNobodyReads() throws Exception {
    calls.fill(5);
    node.flipBit(SEGMENT, 3 * FRAME_BYTES + 50);
    await()
        .atMost(PATIENCE)
        .until(() -> calls.inventory().getCopies(0).getLength() == 3 * FRAME_BYTES);
  }

  @Test
  void aFetchPiecesACopyTogetherFromDamagedSourcesAndNeverShortensOne() throws Exception {
    try (LocalNode b = startNode("b");
        LocalNode c = startNode("c")) {
      new NodeCalls(network, b, SEGMENT).fill(6);
      new NodeCalls(network, c, SEGMENT).fill(6);
      b.flipBit(SEGMENT, 2 * FRAME_BYTES);
      c.flipBit(SEGMENT, 4 * FRAME_BYTES);
      calls.fill(1);
      assertRefused(Code.DATA_LOSS, () -> calls.fetch(6, b));
      assertThat(node.copies())
          .singleElement()
          .satisfies(copy -> assertThat(copy).hasSize(FRAME_BYTES));
      calls.fetch(6, b, c);
      calls.fetch(3, c);
      assertThat(calls.read(0, 6 * FRAME_BYTES, 1 << 20)).isEqualTo(calls.frames(0, 6));
    }
  }

  /** A rival sealer would be told of the longer copy, and list this node as having all of it. */
  @Test
  void aCopyCannotGrowBehindAFetchThatIsAboutToReplaceIt() throws Exception {
    try (LocalNode source = startNode("b")) {
      new NodeCalls(network, source, SEGMENT).fill(2);
      long token = calls.create();
      NodeCalls.Stream lagging = calls.open(token);
      lagging.append(calls.frames(0, 1));
      source.disk().hang();
      var fetched = calls.begin(calls.fetchOf(2, source));
      await().atMost(PATIENCE).until(() -> source.disk().hanging() > 0);

      var _ = catchThrowable(() -> lagging.append(calls.frames(1, 3)));
      long toldToRival = calls.revoke(token).getExtent().getLength();
      source.disk().heal();

      assertThat(fetched).succeedsWithin(PATIENCE);
      assertThat(node.sizeOf(SEGMENT)).isGreaterThanOrEqualTo(toldToRival);
    }
  }

  @Test
  void aLateDeleteSparesACopyThatRepairHasSinceCountedOn() throws Exception {
    calls.fill(2);
    long stamp = calls.inventory().getStamp();
    calls.fetch(2);
    assertRefused(Code.ABORTED, () -> calls.delete(stamp));
    calls.delete(calls.inventory().getStamp());
    assertThat(node.copies()).isEmpty();
  }

  @Test
  void aNodeDoesNotAnswerForAnotherThatHadItsAddress() {
    var request = RevokeRequest.newBuilder().setNode("b").setSegment(SEGMENT.toProto()).build();
    assertRefused(Code.UNAVAILABLE, () -> calls.stub().revoke(request));
  }

  @Test
  void twoNodesCannotShareAFolder() {
    assertThatThrownBy(() -> startNode("a")).hasMessageContaining("another file node is using it");
  }

  private LocalNode startNode(String name) {
    return new LocalNode(name, "rack", folder.resolve(name), NO_CATALOG);
  }

  private static void assertSays(RevokeReply reply, Standing standing, int frames) {
    assertThat(reply.getStanding()).isEqualTo(standing);
    assertThat(reply.getExtent().getLength()).isEqualTo((long) frames * FRAME_BYTES);
  }

  private static void assertRefused(Code code, ThrowingCallable call) {
    Throwable refusal = catchThrowable(call);
    assertThat(refusal).isNotNull();
    assertThat(Status.fromThrowable(refusal).getCode()).as(refusal.toString()).isEqualTo(code);
  }
}
