package io.refloat.server.hosting;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.control.FileChange;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.RecordFilesReply;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.server.lifecycle.Lifetime;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FileReportsTest {
  private static final Address COORDINATOR = new Address("coordinator", 1);
  private static final long CLOSED = 2;

  private final List<Long> heard = new ArrayList<>();

  /** If its log has lost the close, it would delete files that the next owner reads. */
  @Test
  void aChangeThatWasRefusedIsNotRepeatedToASuccessor() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode first = startCoordinator(simulation, 1);
          SimulatedNode server = simulation.node("server");
          FileReports reports = reportsOf(server);
          report(reports, 1);
          report(reports, CLOSED);
          simulation.driver().sleep(ofSeconds(1));
          assertThat(heard).contains(1L, CLOSED);

          first.kill();
          heard.clear();
          startCoordinator(simulation, 2);
          report(reports, 3);
          simulation.driver().sleep(ofSeconds(5));

          assertThat(heard).containsOnly(1L, 3L);
        });
  }

  /** A server that is being emptied owes a successor three reports for each of its last moves. */
  @Test
  void theRepeatsOfDifferentShardsGoSideBySideAndThoseOfOneInOrder() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode first = startCoordinator(simulation, 1);
          FileReports reports = reportsOf(simulation.node("server"));
          for (long epoch = 100; epoch < 160; epoch++) {
            var change = FileChange.newBuilder().setShardId(epoch / 3).setEpoch(epoch).build();
            reports.report(change, _ -> {});
            simulation.driver().sleep(ofMillis(100));
          }

          first.kill();
          heard.clear();
          startCoordinator(simulation, 2);
          simulation.links().delay(COORDINATOR.host(), ofMillis(50));
          report(reports, 3);
          simulation.driver().sleep(ofMillis(1_500));

          assertThat(heard).hasSizeGreaterThan(60).endsWith(3L);
          for (long epoch = 102; epoch < 159; epoch += 3) {
            assertThat(heard).containsSubsequence(epoch, epoch + 1, epoch + 2);
          }
        });
  }

  private static FileReports reportsOf(SimulatedNode server) {
    return new FileReports(
        1,
        new ActiveCoordinator(List.of(COORDINATOR), server.network(), server),
        Timeouts.DEFAULT.forARecord(),
        new Lifetime("server", server));
  }

  private static void report(FileReports reports, long epoch) {
    reports.report(FileChange.newBuilder().setEpoch(epoch).build(), _ -> {});
  }

  private SimulatedNode startCoordinator(Simulation simulation, long generation) {
    SimulatedNode node = simulation.node(COORDINATOR.host());
    var active = LocateReply.newBuilder().setActive(true).setGeneration(generation).build();
    node.network()
        .listen(
            COORDINATOR,
            new Routes()
                .add(AdminGrpc.getLocateMethod(), _ -> completedFuture(active))
                .add(
                    MembershipGrpc.getRecordFilesMethod(),
                    it -> completedFuture(record(it, generation))));
    return node;
  }

  private RecordFilesReply record(RecordFilesRequest request, long generation) {
    if (request.getGeneration() < generation) {
      throw Status.UNAVAILABLE.asRuntimeException();
    }
    var reply = RecordFilesReply.newBuilder();
    for (FileChange change : request.getChangesList()) {
      heard.add(change.getEpoch());
      reply.addRecorded(change.getEpoch() != CLOSED);
    }
    return reply.build();
  }
}
