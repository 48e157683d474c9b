package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.RepairScenario.WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.client.FileService;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LostFile;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.simulation.Simulation;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An order to give up lost data does all of that or none. */
class RolledBackOrderTest {
  private static final StoragePath LOG = new StoragePath("cut-short");

  @TempDir Path scratch;

  @Test
  void oneThatIsRolledBackLeavesTheOnlyWholeCopyOfALog() {
    withALogCutShort(
        (store, admin, wholeCopy) -> {
          orderTooLate(store, admin, LOG.name());
          store.files().simulation.driver().sleep(Duration.ofMinutes(11));

          assertThat(wholeCopy).exists();
          assertThat(admin.losses(true).getFirstList())
              .map(LostFile::getPath)
              .containsExactly(LOG.name());
        });
  }

  @Test
  void oneThatHasTakenEffectCompletesThoughItsCoordinatorDies() {
    withALogCutShort(
        (store, admin, _) -> {
          var driver = store.files().simulation.driver();
          FileService storage = store.files().connect();
          var order =
              CompletableFuture.runAsync(
                  () -> admin.run(OperationRequest.abandonLost(List.of(LOG.name()))),
                  work -> driver.start("operator", work));
          while (!storage.listLost("", 1).isEmpty()) {
            assertThat(order).isNotDone();
          }
          for (String coordinator : StoreOnFileService.COORDINATOR_RACKS) {
            store.kill(coordinator);
            store.restart(coordinator);
          }

          order.join();
          assertThat(admin.losses(true).getTotal()).isZero();
        });
  }

  /** Gives an order whose deadline has passed on its way, and sees that it is rolled back. */
  static void orderTooLate(StoreOnFileService store, Admin admin, String path) {
    var order =
        SubmitRequest.newBuilder().setToken("late").setDeadlineMillis(1).setAttendedSinceMicros(1);
    order.getAbandonLostBuilder().addPaths(path);
    var network = store.files().simulation.driver().network();
    long id =
        StoreOnFileService.COORDINATORS.stream()
            .map(it -> network.call(it, AdminGrpc.getSubmitMethod(), order.build(), WAIT))
            .mapToLong(it -> it.handle((reply, _) -> reply == null ? 0 : reply.getId()).join())
            .max()
            .orElseThrow();
    assertThat(admin.await(id).toString()).contains("its deadline passed");
  }

  private interface Scenario {
    void run(StoreOnFileService store, Admin admin, Path wholeCopy)
        throws IOException, InterruptedException;
  }

  private void withALogCutShort(Scenario scenario) {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 1_000, scratch)) {
            store.files().start();
            Path wholeCopy = fenceFromOldDisks(store);
            for (String name : List.of("coordinator-1", "coordinator-2", "server-1")) {
              store.host(name).start();
            }
            simulation.driver().sleep(WAIT);
            Admin admin = store.connect(DrillClients.OPTIONS).admin();
            assertThat(admin.losses(true).getTotal()).isOne();
            scenario.run(store, admin, wholeCopy);
          }
        });
  }

  /** Returns the copy that comes back too late for the fence. */
  private static Path fenceFromOldDisks(StoreOnFileService store)
      throws IOException, InterruptedException {
    SimulatedFileService files = store.files();
    FileService client = files.connect();

    LogWriter writer = files.connect().createLog(LOG);
    writer.append(new byte[1]).join();
    files.simulation.driver().sleep(SECOND);
    SegmentId segment = StoreOnOldDisksTest.segmentInUse(store, LOG.name());
    FileNodeHost whole = StoreOnOldDisksTest.holdersOf(store, segment).getLast();
    List<FileNodeHost> old = files.fileNodes.stream().filter(it -> !it.equals(whole)).toList();
    for (FileNodeHost node : old) {
      node.files().save();
    }
    for (CatalogHost member : files.consensus.members()) {
      member.kill();
    }
    writer.append(new byte[1]).join();
    writer.append(new byte[1]).join();
    files.clients.getLast().kill();
    for (FileNodeHost node : files.fileNodes) {
      node.kill();
    }
    files.simulation.driver().sleep(SECOND);
    for (FileNodeHost node : old) {
      node.files().rollBack();
      node.start();
    }
    files.consensus.members().forEach(CatalogHost::start);
    assertThat(client.fenceLog(LOG).end()).isOne();
    whole.start();
    return whole.pathOf(segment);
  }
}
