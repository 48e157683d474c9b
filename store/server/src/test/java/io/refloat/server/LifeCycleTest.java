package io.refloat.server;

import static io.refloat.protocol.data.Refusal.Reason.NOT_SERVING;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.AttendReply;
import io.refloat.protocol.control.AttendRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.server.Testbed.Gate;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Joining, heartbeats, and giving up. */
class LifeCycleTest {
  @Test
  void aFencedIdleServerFindsOutAndJoinsAgainWithNoShards() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          long first = server.incarnation();
          CompletableFuture<AttendReply> held = attend(server, first);

          bed.fence(first);

          assertThat(held.join().getResigned()).isTrue();
          bed.await("it has joined again", () -> server.incarnation() > first);
          assertThat(bed.coordinator.joins.getLast().getAfterIncarnation()).isEqualTo(first);
          assertThat(attend(server, first).join().getResigned()).isTrue();
          assertThat(attend(server, server.incarnation()).join().getResigned()).isFalse();
          assertThat(server.read(shard, "r").getRefusal().getReason()).isEqualTo(NOT_SERVING);
          assertThat(server.inspect().getOpenShards()).isZero();
        });
  }

  @Test
  void aDismissedServerDropsItsMemoryAndLeavesItsLogForTheRecovery() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          long first = server.incarnation();

          bed.coordinator.dismissed.add(first);

          bed.await("it has joined again", () -> server.incarnation() > first);
          assertThat(server.inspect().getMemoryTableBytes()).isZero();
          bed.recover(first, server);
          assertThat(server.valueOf(shard, "r")).isEqualTo("v");
        });
  }

  @Test
  void aServerThatIsFencedBeforeItHasALogJoinsAgain() {
    Testbed.run(
        bed -> {
          bed.fence(1);
          assertThat(bed.server("a").incarnation()).isEqualTo(2);
        });
  }

  @Test
  void aServerKeepsTryingToJoinUntilACoordinatorAnswers() {
    Testbed.run(
        bed -> {
          bed.simulation.links().isolate("coordinator");
          bed.simulation.driver().after(ofSeconds(20), () -> bed.simulation.links().heal());
          assertThat(bed.server("a").incarnation()).isEqualTo(1);
        });
  }

  /** Hazard 34: being the emptiest server, it would be given the shards that it has just lost. */
  @Test
  void aServerThatStillCannotLogDoesNotAskForShardsAgain() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          long first = server.incarnation();
          var appends = new Gate(Call.APPEND, "");
          server.storage().inject(appends);
          bed.coordinator.dismissed.add(first);

          bed.sleep(ofSeconds(10));

          assertThat(bed.coordinator.joins).hasSize(1);
          assertThat(server.incarnation()).isEqualTo(first);
          appends.open();
          bed.await("it asks for shards", () -> server.incarnation() > first);
        });
  }

  @Test
  void aServerThatCannotReachStorageStaysAwayUntilItCan() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          long first = server.incarnation();
          server.storage().inject((_, _) -> new Faults.Fate.Refuse());

          bed.sleep(Duration.ofMinutes(5));

          assertThat(bed.coordinator.joins).hasSize(1);
          server.storage().inject(Faults.NONE);
          bed.await("it has joined again", () -> server.incarnation() > first);
          assertThat(server.storage().list(StorageLayout.AHEAD_FILES, "", 1)).isEmpty();
        });
  }

  @Test
  void aServerThatHearsFromNobodyRefusesAtOnceAndServesAgainWhenItDoes() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          var appends = new Gate(Call.APPEND, "");
          server.storage().inject(appends);
          bed.simulation.links().isolate("coordinator");
          bed.sleep(ofSeconds(3));

          Duration asked = bed.simulation.elapsed();
          assertThat(server.read(shard, "r").getRefusal().getReason()).isEqualTo(NOT_SERVING);
          assertThat(bed.simulation.elapsed().minus(asked)).isLessThan(Duration.ofMillis(100));

          appends.open();
          bed.sleep(ofSeconds(2));
          assertThat(server.valueOf(shard, "r")).isEqualTo("v");
        });
  }

  @Test
  void servingNeedsNoCoordinator() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          bed.simulation.links().isolate("coordinator");
          bed.sleep(ofSeconds(60));
          server.put(shard, "r", "v");
          assertThat(server.valueOf(shard, "r")).isEqualTo("v");
        });
  }

  /** Hazard 34: a server that cannot write its log says so in its heartbeats, even if idle. */
  @Test
  void heartbeatsGoOnAndTellOfAStalledLog() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          server.storage().inject(new Gate(Call.APPEND, ""));
          bed.coordinator.heartbeats.clear();

          bed.sleep(ofSeconds(5));

          assertThat(bed.coordinator.heartbeats).hasSizeBetween(19, 21);
          assertThat(bed.coordinator.heartbeats.getLast().getLogStalledMillis())
              .isGreaterThan(3_500);
        });
  }

  /** Hazard 34: appends need no catalog, so the log does not show that it is lost. */
  @Test
  void heartbeatsTellOfALostCatalogUntilItAnswersAgain() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          server.storage().inject(Faults.on(Call.READ_GENERATION, "", new Faults.Fate.Refuse()));
          bed.sleep(ofSeconds(10));
          assertThat(bed.coordinator.heartbeats.getLast().getCatalogUnansweredMillis())
              .isGreaterThan(7_000);

          server.storage().inject(Faults.NONE);
          bed.sleep(ofSeconds(3));
          assertThat(bed.coordinator.heartbeats.getLast().getCatalogUnansweredMillis()).isZero();
        });
  }

  @Test
  void someHeartbeatsCarryTheLoadOfEachShard() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          bed.sleep(ofSeconds(6));
          assertThat(
                  bed.coordinator.heartbeats.stream().flatMap(beat -> beat.getLoadsList().stream()))
              .singleElement()
              .matches(
                  load ->
                      load.getShardId() == shard.id
                          && load.getRequestsPerSecond() == 1
                          && load.getUnflushedBytes() > 0);
        });
  }

  @Test
  void aServerWhoseFilesAreNoLongerWantedGivesUp() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          long first = server.incarnation();
          shard.owner = 0;

          server.begin(shard.flush(1));

          bed.await("it has joined again", () -> server.incarnation() > first);
        });
  }

  @Test
  void aServerThatWasStoppedStaysAway() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          server.server().close();
          bed.sleep(ofSeconds(1));
          bed.coordinator.heartbeats.clear();
          bed.sleep(ofSeconds(20));
          assertThat(bed.coordinator.heartbeats).isEmpty();
          assertThat(bed.coordinator.joins).hasSize(1);
        });
  }

  private static CompletableFuture<AttendReply> attend(TestServer server, long incarnation) {
    var to = server.addressee().toBuilder().setIncarnation(incarnation);
    return server.send(
        HostingGrpc.getAttendMethod(),
        AttendRequest.newBuilder().setTo(to).setWaitMillis(3_000).build());
  }
}
