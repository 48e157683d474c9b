package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.clients.DrillClients;
import io.refloat.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a cluster of under three racks, the client and all nodes but two are stopped for 20 s. */
class LastClocksTest {
  @TempDir Path scratch;
  private final List<StorageHost> killed = new ArrayList<>();

  @Test
  void twoCatalogMembersShowTheStop() {
    inOneRack(it -> stopAllBut(it, lastTwo(it.files.consensus.members())));
  }

  @Test
  void soDoTwoServersThatHadBeenEvicted() {
    inOneRack(
        it -> {
          kill(lastTwo(it.files.fileNodes));
          cutOff(it, lastTwo(it.servers), 15_000);
          stopAllBut(it, lastTwo(it.servers));
        });
  }

  @Test
  void soDoTwoFileNodesThatHadBeenSilentForOverAMinute() {
    inOneRack(
        it -> {
          kill(lastTwo(it.servers));
          cutOff(it, lastTwo(it.files.fileNodes), 65_000);
          stopAllBut(it, lastTwo(it.files.fileNodes));
        });
  }

  @Test
  void soDoTwoMembersOfItsOwnRackWhenTheOtherRackHasJustDied() {
    RackedCluster.run(
        1,
        2,
        scratch,
        UnaryOperator.identity(),
        it -> {
          stopAllBut(
              it,
              List.of(it.files.consensus.members().get(2), it.files.consensus.members().get(4)),
              it.rack(it.servers.get(1).rack));
          it.coordinators.getFirst().start();
        });
  }

  private void inOneRack(RackedCluster.Script script) {
    RackedCluster.run(1, 1, scratch, UnaryOperator.identity(), script);
  }

  private static List<StorageHost> lastTwo(List<? extends StorageHost> hosts) {
    return List.copyOf(hosts.subList(hosts.size() - 2, hosts.size()));
  }

  private static void cutOff(RackedCluster cluster, List<StorageHost> hosts, int millis)
      throws InterruptedException {
    hosts.forEach(it -> cluster.simulation.links().isolate(it.name));
    cluster.sleep(millis);
    assertThat(cluster.evicted()).hasSize(2);
  }

  private void kill(List<StorageHost> hosts) throws IOException {
    for (StorageHost host : hosts) {
      host.kill();
      killed.add(host);
    }
  }

  private void stopAllBut(RackedCluster cluster, List<StorageHost> ranOn)
      throws IOException, InterruptedException {
    stopAllBut(cluster, ranOn, List.of());
  }

  private void stopAllBut(RackedCluster cluster, List<StorageHost> ranOn, List<StorageHost> dying)
      throws IOException, InterruptedException {
    ByteString row = ByteString.copyFromUtf8("r");
    cluster
        .client
        .admin()
        .run(OperationRequest.moveShard("t", row, cluster.servers.getFirst().name));
    SimulatedNode program = cluster.simulation.node("program");
    Table table =
        RefloatClient.connect(
                RackedCluster.COORDINATORS, DrillClients.OPTIONS, program.network(), program)
            .table("t");
    table.write(RowChange.of(row).put("f", "q", "before"));
    kill(cluster.coordinators);
    kill(dying.stream().filter(it -> !killed.contains(it)).toList());
    var stopped = new ArrayList<>(List.of(program));
    cluster.all().stream()
        .filter(it -> !killed.contains(it) && !ranOn.contains(it))
        .forEach(it -> stopped.add(it.process()));

    stopped.forEach(SimulatedNode::suspend);
    cluster.sleep(20_000);
    cluster.simulation.links().heal();
    stopped.forEach(SimulatedNode::resume);
    long sent = cluster.simulation.driver().wallMicros();
    table.write(RowChange.of(row).put("f", "q", "after"));

    long stamp = table.get("r").orElseThrow().cells().getFirst().timestampMicros();
    assertThat((sent - stamp) / 1_000).as("milliseconds behind").isLessThan(500);
  }
}
