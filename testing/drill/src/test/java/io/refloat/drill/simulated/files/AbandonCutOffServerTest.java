package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.RepairScenario.WAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.simulation.Simulation;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A whole store, in which a server and the file nodes of its log are cut off from all others. */
class AbandonCutOffServerTest {
  @TempDir Path scratch;

  private record Cut(
      StoreOnFileService store, Admin admin, Table table, String server, List<String> log) {}

  @Test
  void theOrderEndsOnlyOnceThatServersLeaseHas() {
    cutOff(
        false,
        it -> {
          long start = it.store.files().simulation.driver().nanos();

          it.admin.run(OperationRequest.abandonLost(it.log));

          assertThat(it.store.files().simulation.driver().since(start))
              .isGreaterThan(Timeouts.DEFAULT.lastResort());
          it.table.write(RowChange.of("after").put("f", "q", "x"));
        });
  }

  @Test
  void itIsRefusedIfThatCannotBeKnownUnlessTheServerIsSaidToBeOff() {
    cutOff(
        true,
        it -> {
          assertThatThrownBy(() -> it.admin.run(OperationRequest.abandonLost(it.log)))
              .isInstanceOf(RefloatException.class)
              .hasMessageContaining("--server-is-off");
          assertThat(it.admin.status().getOfflineShards()).isOne();

          it.store.host(it.server).kill();
          it.admin.run(OperationRequest.abandonLostWithServersOff(it.log));

          it.table.write(RowChange.of("after").put("f", "q", "x"));
        });
  }

  /** A node that was away for a while may be dead in that server's list. */
  private void cutOff(boolean othersWereAway, ThrowingConsumer<Cut> then) {
    Simulation.run(
        1,
        simulation -> {
          try (var store =
              new StoreOnFileService(
                  simulation, Timeouts.DEFAULT, 1_000, scratch, 12, SECOND.multipliedBy(20))) {
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            Admin admin = client.admin();
            admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            client.table("t").write(RowChange.of("before").put("f", "q", "x"));
            simulation.driver().sleep(SECOND);
            ServerLocation owner = Objects.requireNonNull(admin.shards("t").getFirst().server());
            String log = StorageLayout.serverLog(owner.getIncarnation());
            List<FileNodeHost> holders =
                StoreOnOldDisksTest.holdersOf(store, StoreOnOldDisksTest.segmentInUse(store, log));
            simulation.links().isolate(owner.getName());
            holders.forEach(node -> simulation.links().isolate(node.name));
            simulation.driver().sleep(WAIT);
            for (FileNodeHost node : store.files().fileNodes) {
              if (othersWereAway && !holders.contains(node)) {
                node.kill();
                simulation.driver().sleep(SECOND.multipliedBy(4));
                node.start();
                simulation.driver().sleep(SECOND);
              }
            }
            simulation.driver().sleep(WAIT);

            then.accept(new Cut(store, admin, client.table("t"), owner.getName(), List.of(log)));
          }
        });
  }
}
