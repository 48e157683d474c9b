package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.ScriptedCluster.Server;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The table is made again while writes wait for a shard of the old one. */
class PinnedWorkTest {
  private static final Outcome AWAY =
      Outcome.newBuilder()
          .setRefusal(Refusal.newBuilder().setReason(Refusal.Reason.NOT_SERVING))
          .build();

  @Test
  void aBatchThatHasBegunDoesNotEndInTheNewTable() {
    Simulation.run(
        1,
        simulation -> {
          ScriptedCluster cluster = takingOnlyTheValueTaken(simulation);
          var writes =
              cluster
                  .table()
                  .writeAllAsync(List.of(put("a", "taken"), put("a", "next"), put("b", "other")));
          Server namesake = createAgain(simulation, cluster);

          assertThat(writes.get(0).get().applied()).isTrue();
          assertThatThrownBy(writes.get(1)::get).hasMessageEndingWith("table 't' was dropped");
          assertThatThrownBy(writes.get(2)::get).hasMessageEndingWith("table 't' was dropped");
          assertThat(namesake.changes()).isEmpty();
        });
  }

  @Test
  void aMapThatIsBehindDoesNotPinWorkToTheOldTable() {
    Simulation.run(
        1,
        simulation -> {
          ScriptedCluster cluster = takingOnlyTheValueTaken(simulation);
          Table table = cluster.table();
          var byAnswer = table.writeAllAsync(List.of(put("a", "first"))).getFirst();
          var byId = table.pinnedTo(2).writeAsync(put("b", "taken"));
          Server namesake = createAgain(simulation, cluster);

          assertThat(byAnswer.get().applied()).isTrue();
          assertThat(byId.get().applied()).isTrue();
          assertThat(namesake.changes()).hasSize(2);
        });
  }

  private static ScriptedCluster takingOnlyTheValueTaken(Simulation simulation) {
    var cluster = new ScriptedCluster(simulation);
    Server old = cluster.addServer();
    old.onChange =
        change ->
            change.getMutations(0).getPut().getValue().toStringUtf8().equals("taken")
                ? Outcome.getDefaultInstance()
                : AWAY;
    cluster.assign(1, "", "", old);
    return cluster;
  }

  private static Server createAgain(Simulation simulation, ScriptedCluster cluster)
      throws InterruptedException {
    simulation.driver().sleep(Duration.ofSeconds(1));
    Server server = cluster.addServer();
    cluster.dropAndCreateTable();
    cluster.assign(2, "", "", server);
    return server;
  }

  private static RowChange put(String row, String value) {
    return RowChange.of(row).put("f", "q", value);
  }
}
