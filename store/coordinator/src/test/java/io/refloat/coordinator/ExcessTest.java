package io.refloat.coordinator;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.coordinator.SimulatedCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.MethodDescriptor;
import io.refloat.coordinator.api.MembershipService;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.Evictions;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.recovery.LostAssignments;
import io.refloat.coordinator.recovery.RecoverServer;
import io.refloat.coordinator.time.EnginePace;
import io.refloat.coordinator.time.Timekeeping;
import io.refloat.coordinator.waves.WaveSender;
import io.refloat.coordinator.world.InstantWorld;
import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.procedure.runner.Inbox;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.JoinRequest;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Requests that are too large or too many are refused, and cost the coordinator nothing more. */
class ExcessTest {
  private static final int MOST_LIVE_OPERATIONS = 100_000;
  private static final String HUGE = "x".repeat(30 << 20);

  @Test
  void aReportTooLargeForOneRecordIsRefused() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          ShardLocation shard = cluster.shardAt("m");
          var report = RecordFilesRequest.newBuilder().setIncarnation(shard.getIncarnation());
          var change = report.addChangesBuilder().setShardId(shard.getShardId()).setNumber(1);
          change.setEpoch(shard.getEpoch()).addRemovedBuilder().setPath(HUGE);
          assertInvalid(cluster, MembershipGrpc.getRecordFilesMethod(), report.build());
        });
  }

  @Test
  void aJoinWithAnEndlessAddressIsRefused() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          var join = JoinRequest.newBuilder().setName("n").setRack("r").setAddress(HUGE + ":1");
          assertInvalid(cluster, MembershipGrpc.getJoinMethod(), join.build());
        });
  }

  @Test
  void aTableOfMoreShardsThanTheServersCouldHoldIsRefused() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          var request = Ask.create("u", "").setToken("large");
          IntStream.range(0, 20_000)
              .forEach(i -> request.getCreateTableBuilder().addSplitKeys(copyFromUtf8("k" + i)));
          assertInvalid(cluster, AdminGrpc.getSubmitMethod(), request.build());
        });
  }

  @Test
  void pastTheMostLiveOperationsOneMoreIsRefusedAndADeadServerIsStillRecovered() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          holdMany(cluster, MOST_LIVE_OPERATIONS);

          assertThatThrownBy(() -> cluster.submit(Ask.split("t", "mm")))
              .hasMessageStartingWith("RESOURCE_EXHAUSTED");
          cluster.servers.get(0).node.kill();
          cluster.awaitRecovered(1);
          cluster.sleep(Duration.ofMinutes(1));
          cluster.complete(Ask.split("t", "mm"));
        });
  }

  @Test
  void heartbeatsDoNotPileUpBehindACoreThatIsHeldUp() {
    var detector = new FailureDetector(Timeouts.DEFAULT, 0);
    var node = new InstantWorld();
    var term =
        new Term(new Inbox<>(1, () -> {}), node, node, new MemoryStorage(node), Timeouts.DEFAULT);
    var evictions = new Evictions(Metrics.NONE, detector, () -> 0, RecoverServer::declareDead);
    var membership =
        new MembershipService(
            term.engine(),
            detector,
            evictions,
            new ReportedLoads(),
            new Timekeeping(
                term,
                new Timekeeping.Host(
                    new ProcessClocks(node), "c", new EnginePace(Timeouts.DEFAULT), List::of),
                false,
                (_, _) -> {}),
            new LostAssignments(
                term,
                evictions,
                new WaveSender(node, node, Timeouts.DEFAULT, 1, _ -> List.of()),
                _ -> {}));

    assertThat(
            IntStream.range(0, 100_000)
                .mapToObj(_ -> membership.heartbeat(HeartbeatRequest.getDefaultInstance()))
                .anyMatch(CompletableFuture::isCompletedExceptionally))
        .isTrue();
  }

  @Test
  void creationsOfLargeTablesDoNotPileUpEither() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          var create = Ask.create("u", "");
          IntStream.range(0, 250)
              .forEach(
                  i ->
                      create
                          .getCreateTableBuilder()
                          .addSplitKeys(copyFromUtf8("%04000d".formatted(i))));
          long twiceTheirShare = Runtime.getRuntime().maxMemory() / 64 / 1_000_000;
          Network network = cluster.simulation.driver().network();
          Address active = cluster.active().coordinator().address();

          cluster.active().environment().turn = Duration.ofMillis(100);
          var failures =
              LongStream.range(0, twiceTheirShare)
                  .mapToObj(i -> create.setToken("large " + i).build())
                  .map(it -> network.call(active, AdminGrpc.getSubmitMethod(), it, PATIENCE))
                  .map(it -> it.handle((_, failure) -> String.valueOf(failure)))
                  .toList();

          assertThat(failures)
              .map(CompletableFuture::join)
              .anyMatch(it -> it.contains("too many large operations"));
          cluster.active().environment().turn = Duration.ZERO;
        });
  }

  private static void holdMany(SimulatedCluster cluster, int count) {
    Network network = cluster.simulation.driver().network();
    Address active = cluster.active().coordinator().address();
    IntStream.range(0, count)
        .mapToObj(i -> Ask.hold("t").setToken("hold " + i).setDeadlineMillis(60_000).build())
        .map(hold -> network.call(active, AdminGrpc.getSubmitMethod(), hold, PATIENCE))
        .gather(Gatherers.windowFixed(1_000))
        .forEach(replies -> replies.forEach(CompletableFuture::join));
  }

  private static <Q> void assertInvalid(
      SimulatedCluster cluster, MethodDescriptor<Q, ?> method, Q request) {
    Network network = cluster.simulation.driver().network();
    Address active = cluster.active().coordinator().address();
    assertThatThrownBy(network.call(active, method, request, PATIENCE)::join)
        .hasMessageContaining("INVALID_ARGUMENT");
    assertThat(cluster.status().getGeneration()).isEqualTo(1);
  }
}
