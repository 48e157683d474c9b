package io.refloat.fileservice.node;

import static io.refloat.fileservice.LocalFileService.PATIENCE;
import static io.refloat.fileservice.node.NodeCalls.FRAME_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.ReadReply;
import io.refloat.protocol.files.ReadRequest;
import io.refloat.protocol.files.RevokeReply.Standing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one file node does when it is asked for more than it can or may do. */
class NodeLimitsTest {
  private static final SegmentId SEGMENT = new SegmentId(1, 2);
  private static final List<Address> NO_CATALOG = List.of(new Address("127.0.0.1", 1));

  private final GrpcNetwork network = new GrpcNetwork();
  @TempDir private Path folder;

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void repairKeepsToItsRateAndAnUrgentFetchGoesPastIt() throws Exception {
    try (LocalNode source = start("source", Long.MAX_VALUE);
        LocalNode target = start("target", 10 * FRAME_BYTES)) {
      List<NodeCalls> segments =
          Stream.of(1, 2, 3)
              .map(id -> new NodeCalls(network, target, new SegmentId(1, id)))
              .toList();
      for (NodeCalls calls : segments) {
        new NodeCalls(network, source, calls.segment()).fill(3_000);
      }

      // Each fetch pays for the one before it, and a second's worth may have been saved up.
      long start = System.nanoTime();
      segments.get(0).fetch(30, source);
      segments.get(1).fetch(3_000, source);
      assertThat(Duration.ofNanos(System.nanoTime() - start))
          .isGreaterThan(Duration.ofMillis(1900));

      // Five minutes are owed now.
      NodeCalls urgent = segments.get(2);
      assertThat(urgent.begin(urgent.fetchOf(3_000, source).setUrgent(true)))
          .succeedsWithin(PATIENCE);
    }
  }

  @Test
  void aFloodOfReadsIsRefusedPastABoundAndDoesNotHoldUpAFence() throws Exception {
    try (LocalNode node = start("node", Long.MAX_VALUE)) {
      var calls = new NodeCalls(network, node, SEGMENT);
      long token = calls.fill(1);
      node.disk().hang();

      List<CompletableFuture<ReadReply>> reads =
          Stream.generate(() -> beginRead(node))
              .limit(DiskThreads.MAX_WAITING_CALLS + 100)
              .toList();
      await()
          .atMost(PATIENCE)
          .until(() -> reads.stream().filter(CompletableFuture::isDone).count() == 100);

      assertThat(reads)
          .filteredOn(CompletableFuture::isDone)
          .allSatisfy(read -> assertThat(read.exceptionNow()).hasMessageContaining("overloaded"));
      assertThat(calls.revoke(token).getStanding()).isEqualTo(Standing.WITNESS);
      node.disk().heal();
      await().atMost(PATIENCE).until(() -> reads.stream().allMatch(CompletableFuture::isDone));
      assertThat(reads).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(100);
      assertThat(beginRead(node)).succeedsWithin(PATIENCE);
    }
  }

  @Test
  void streamsPastABoundAreRefusedUntilOthersEnd() throws Exception {
    try (LocalNode node = start("node", Long.MAX_VALUE)) {
      var calls = new NodeCalls(network, node, SEGMENT);
      long token = calls.create();
      List<NodeCalls.Stream> idle =
          Stream.generate(() -> calls.open(token)).limit(CopiesService.MAX_STREAMS).toList();

      assertThatThrownBy(() -> calls.open(token).append(calls.frames(0, 1)))
          .hasMessageContaining("too many streams");
      idle.forEach(stream -> stream.call().cancel("done", null));

      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(() -> calls.open(token).append(calls.frames(0, 1)) == FRAME_BYTES);
    }
  }

  private CompletableFuture<ReadReply> beginRead(LocalNode node) {
    var request =
        ReadRequest.newBuilder()
            .setNode(node.name())
            .setSegment(SEGMENT.toProto())
            .setLimit(FRAME_BYTES);
    return network.call(node.address(), CopiesGrpc.getReadMethod(), request.build(), PATIENCE);
  }

  private LocalNode start(String name, long repairBytesPerSecond) {
    Address any = LocalNode.ANY_PORT;
    return new LocalNode(
        new FileNodeSettings(
            name,
            "rack",
            any,
            any,
            folder.resolve(name),
            NO_CATALOG,
            repairBytesPerSecond,
            1 << 20));
  }
}
