package io.refloat.drill.simulated;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.LostFile;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.simulation.Simulation;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Storage has failed beyond the fault model. That may stop a shard, but must not pass unseen. */
class LostLogTest {
  enum Drop {
    PURGING,
    PLAIN_AND_A_DAY_PASSES,
    PLAIN_AND_NOBODY_WAITS,
    PLAIN
  }

  @ParameterizedTest
  @EnumSource(names = "PURGING")
  void theShardsOfAMissingLogStayOfflineAndTheirTableCanBeDropped(Drop drop) {
    afterLosing(MemoryStorage::delete, drop);
  }

  @ParameterizedTest
  @EnumSource(names = "PLAIN", mode = EnumSource.Mode.EXCLUDE)
  void soDoThoseOfALogWhoseEndIsMissing(Drop drop) {
    afterLosing((storage, log) -> storage.loseEnd(log, 1), drop);
  }

  @Test
  void aPlainDropOfSuchATableDoesNotWaitADay() {
    afterLosing(MemoryStorage::delete, Drop.PLAIN);
  }

  @Test
  void aDropWhoseLogIsLostAfterItsCommitEndsWithItsUndo() {
    PlainCluster.run(
        cluster -> {
          Admin admin = cluster.client.admin();
          long id = dropAndThenLoseTheLog(cluster);
          cluster.sleep(Duration.ofSeconds(30));
          assertThat(Admin.hasEnded(admin.operation(id))).isFalse();

          cluster.simulation.skip(Duration.ofHours(25));
          cluster.await(
              "the drop ends", () -> admin.operation(id).getState() == Operation.State.COMPLETED);
          cluster.await("the recovery ends", () -> cluster.status().getRunningOperations() == 0);
        });
  }

  @Test
  @KnownBug(id = "CH1", failsWith = "[the drop has ended]")
  void suchADropDoesNotWaitADay() {
    PlainCluster.run(cluster -> assertEndsByItself(cluster, dropAndThenLoseTheLog(cluster)));
  }

  @Test
  @KnownBug(id = "PC20", failsWith = "[the drop has ended]")
  void aDropEndsThoughALogCannotBeFenced() {
    PlainCluster.run(
        cluster -> {
          cluster.create("t", 1).write(RowChange.of("row").put("f", "q", "acknowledged"));
          cluster.coordinatorFaults = Faults.on(Faults.Call.FENCE, "", new Faults.Fate.Refuse());
          cluster.kill(cluster.ownerOf("t").getName());

          assertEndsByItself(
              cluster, cluster.client.admin().submit(OperationRequest.dropTable("t")));
        });
  }

  @Test
  void suchADropWaitsUntilTheLogIsGivenUpAndNoLonger() {
    PlainCluster.run(
        cluster -> {
          Admin admin = cluster.client.admin();
          long id = dropAndThenLoseTheLog(cluster);

          assertWaitsOnlyFor(
              cluster,
              id,
              () -> {
                List<String> lost =
                    admin.losses(true).getFirstList().stream().map(LostFile::getPath).toList();
                assertThat(lost).singleElement().asString().startsWith(StorageLayout.SERVER_LOGS);
                cluster.serverFaults = Faults.NONE;
                admin.submit(OperationRequest.abandonLost(lost));
              });
        });
  }

  /** Its server may only be cut off, and would go on confirming writes to a table that is gone. */
  @Test
  void aDropWaitsUntilADeadServersLogIsFencedAndNoLonger() {
    PlainCluster.run(
        cluster -> {
          cluster.create("t", 1).write(RowChange.of("row").put("f", "q", "acknowledged"));
          cluster.coordinatorFaults = Faults.on(Faults.Call.FENCE, "", new Faults.Fate.Refuse());
          cluster.kill(cluster.ownerOf("t").getName());
          long id = cluster.client.admin().submit(OperationRequest.dropTable("t"));

          assertWaitsOnlyFor(cluster, id, () -> cluster.coordinatorFaults = Faults.NONE);
        });
  }

  @Test
  void aDeposedCoordinatorDoesNotReportALogThatItsSuccessorHasDeleted() {
    try (var errors = new LoggedBugs()) {
      Simulation.run(
          1,
          simulation -> {
            errors.watch(simulation.driver());
            Knobs withAStandby =
                Stream.generate(() -> Knobs.draw(simulation.random()))
                    .filter(knobs -> knobs.coordinators() > 1)
                    .findFirst()
                    .orElseThrow();
            var store = new SimulatedStore(simulation, withAStandby);
            Admin admin = store.connect(PlainCluster.PATIENCE).admin();
            admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            ServerLocation owner = requireNonNull(admin.shards("t").getFirst().server());
            var log = new StoragePath(StorageLayout.serverLog(owner.getIncarnation()));

            Member<?> deposed = store.active().getFirst();
            deposed.trap = new Member.Trap(Faults.Call.LIST, false, deposed.process()::pause);
            store.server(owner.getName()).kill();
            simulation.driver().sleep(Duration.ofSeconds(20));
            assertThat(store.storage.list(log.name(), "", 1)).doesNotContain(log);
            deposed.revive();
            simulation.driver().sleep(Duration.ofSeconds(2));
          });
    }
  }

  private static long dropAndThenLoseTheLog(PlainCluster cluster) throws InterruptedException {
    cluster.create("t", 1).write(RowChange.of("row").put("f", "q", "acknowledged"));
    ServerLocation owner = cluster.ownerOf("t");
    cluster.serverFaults = Faults.on(Faults.Call.COMMIT_FILE, "", new Faults.Fate.Refuse());
    Admin admin = cluster.client.admin();
    long id = admin.submit(OperationRequest.dropTable("t"));
    cluster.await("it commits", () -> admin.operation(id).getCommitted());
    cluster.kill(owner.getName());
    cluster.storage.delete(new StoragePath(StorageLayout.serverLog(owner.getIncarnation())));
    return id;
  }

  private static void assertEndsByItself(PlainCluster cluster, long drop)
      throws InterruptedException {
    cluster.sleep(Duration.ofMinutes(11));
    assertThat(Admin.hasEnded(cluster.client.admin().operation(drop)))
        .as("the drop has ended")
        .isTrue();
  }

  /** The bound that the manual states. Other tables are not held up meanwhile. */
  private static void assertWaitsOnlyFor(PlainCluster cluster, long drop, Runnable cure)
      throws InterruptedException {
    Admin admin = cluster.client.admin();
    cluster.sleep(Duration.ofMinutes(11)); // past its deadline
    cluster.create("other", 1).write(RowChange.of("row").put("f", "q", "x"));

    cure.run();
    cluster.sleep(Duration.ofSeconds(60));

    assertThat(admin.operation(drop).getState()).isEqualTo(Operation.State.COMPLETED);
    assertThat(cluster.create("t", 1).get("row")).isEmpty();
  }

  private static void afterLosing(BiConsumer<MemoryStorage, StoragePath> loss, Drop drop) {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          table.write(RowChange.of("row").put("f", "q", "acknowledged"));
          cluster.sleep(Duration.ofMillis(500));
          ServerLocation owner = cluster.ownerOf("t");

          cluster.kill(owner.getName());
          loss.accept(
              cluster.storage, new StoragePath(StorageLayout.serverLog(owner.getIncarnation())));

          Admin admin = cluster.client.admin();
          OperationRequest plain = OperationRequest.dropTable("t");
          assertThatThrownBy(() -> table.get("row")).isInstanceOf(RefloatException.class);
          assertThat(cluster.status().getOfflineShards()).isEqualTo(1);
          if (drop == Drop.PLAIN) {
            long first = admin.submit(plain);
            cluster.await("the first drop ends", () -> Admin.hasEnded(admin.operation(first)));
            assertThat(admin.operation(first).toString()).contains("which is lost");
            assertThat(admin.tables()).hasSize(1);
            String log = StorageLayout.serverLog(owner.getIncarnation());
            admin.run(OperationRequest.abandonLost(List.of(log)));
          }
          long id = admin.submit(drop == Drop.PURGING ? plain.purging() : plain);
          if (drop == Drop.PLAIN_AND_A_DAY_PASSES) {
            cluster.await("it commits", () -> admin.operation(id).getCommitted());
            cluster.simulation.skip(Duration.ofHours(25));
          }
          cluster.await(
              "the drop ends", () -> admin.operation(id).getState() == Operation.State.COMPLETED);
          cluster.await("the recovery ends", () -> cluster.status().getRunningOperations() == 0);
        });
  }
}
