package io.refloat.coordinator;

import static io.refloat.coordinator.SimulatedCluster.shardsIn;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.SilentNodes;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.simulation.Links.Weather;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How clients find the active coordinator, and follow the shard map. */
class MapTest {
  private static final int LONG_KEY_BYTES = 4_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void followersKeepATrueMapThroughOperationsDeathsTakeoversAndTheirOwnPauses(long seed) {
    SimulatedCluster.run(
        seed,
        2,
        6,
        cluster -> {
          List<SimulatedFollower> followers = follow(cluster, "t", 8, /* columns= */ seed > 6);
          cluster.simulation.links().set(new Weather(0.01, 0.02, 0.1, Duration.ofMillis(100)));
          RandomGenerator random = cluster.simulation.random();
          for (int round = 0; round < 12; round++) {
            SimulatedFollower sleeper = followers.get(random.nextInt(followers.size()));
            sleeper.node.pause();
            churn(cluster, 10, Duration.ofMillis(20));
            switch (round % 4) {
              case 1 -> cluster.restartCoordinator(random.nextInt(2));
              case 3 -> cluster.restartServer(random.nextInt(cluster.servers.size()));
              default -> {}
            }
            sleeper.node.resume();
          }
          cluster.simulation.links().set(Weather.CALM);
          cluster.sleep(Duration.ofSeconds(10));

          awaitAgreement(cluster, "t", followers);
          assertThat(followers).allMatch(follower -> follower.wholeMaps == 1);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 500})
  void followersShareTheSamePagesAndTogetherMakeABoundedNumberOfCalls(int count) {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          List<SimulatedFollower> followers = follow(cluster, "t", count);
          awaitAgreement(cluster, "t", followers);
          Duration start = cluster.simulation.elapsed();
          int callsBefore = followers.stream().mapToInt(it -> it.calls).sum();

          churn(cluster, 100, Duration.ofMillis(5));
          awaitAgreement(cluster, "t", followers);

          int calls = followers.stream().mapToInt(it -> it.calls).sum() - callsBefore;
          long millis = cluster.simulation.elapsed().minus(start).toMillis();
          assertThat(calls).isLessThan((int) (10 * millis) + 2 * count);
          assertThat(followers).allMatch(it -> it.pages.equals(followers.getFirst().pages));
        });
  }

  @Test
  void aLongTrickleOfChangesCostsFarFewerCallsThanABurstMay() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          List<SimulatedFollower> followers = follow(cluster, "t", 300);
          churn(cluster, 50, Duration.ofMillis(40));
          int callsBefore = followers.stream().mapToInt(it -> it.calls).sum();

          churn(cluster, 50, Duration.ofMillis(40));

          int calls = followers.stream().mapToInt(it -> it.calls).sum() - callsBefore;
          assertThat(calls).isLessThan(2 * 2_500);
          awaitAgreement(cluster, "t", followers);
        });
  }

  @Test
  void followersHearOfOneServersHeirsWhileTheMapWaitsForTheNextFence() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          List<SimulatedFollower> followers = follow(cluster, "t", 3, /* columns= */ true);
          awaitAgreement(cluster, "t", followers);
          cluster.sleep(Duration.ofSeconds(1));
          List<Long> before =
              shardsIn(cluster.map("t")).stream().map(ShardLocation::getEpoch).toList();

          // Only a short tail is reassigned ahead of the state.
          cluster.world.logEntryBytes = 100;
          cluster.servers.subList(0, 2).forEach(server -> server.node.kill());
          cluster.awaitRecovered(2);
          awaitAgreement(cluster, "t", followers);

          List<ShardLocation> moved =
              shardsIn(cluster.map("t")).stream()
                  .filter(it -> !before.contains(it.getEpoch()))
                  .map(
                      it ->
                          it.toBuilder().clearRange().setState(ShardLocation.State.OPENING).build())
                  .toList();
          assertThat(moved).isNotEmpty();
          followers.forEach(
              it ->
                  assertThat(it.hints)
                      .hasSizeGreaterThanOrEqualTo(moved.size() / 2)
                      .isSubsetOf(moved));
        });
  }

  @Test
  void followersOfACoordinatorThatIsLostWithAServerGetHintsToo() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          List<SimulatedFollower> followers = follow(cluster, "t", 3, /* columns= */ true);
          awaitAgreement(cluster, "t", followers);
          cluster.sleep(Duration.ofSeconds(12));
          cluster.world.logEntryBytes = 100;
          SimulatedCluster.Member active = cluster.active();
          var server = cluster.status().getServers(0);

          cluster.silence(active.node());
          cluster.silence(cluster.servers.getFirst().node);
          var lost = Set.of(active.coordinator().address().toString(), server.getAddress());
          cluster.coordinators.stream()
              .filter(it -> !it.equals(active))
              .forEach(
                  it ->
                      it.coordinator()
                          .silence()
                          .publish(new SilentNodes(lost, lost, Set.of(), Set.of())));
          cluster.awaitRecovered(1);

          followers.forEach(it -> assertThat(it.hints).hasSize(server.getShards()));
          awaitAgreement(cluster, "t", followers);
        });
  }

  /** Only a plan that is followed brings hints. */
  @Test
  void aStandbysPlanDoesNotExpireBetweenItsTakeoverAndTheFence() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          List<SimulatedFollower> followers = follow(cluster, "t", 1, /* columns= */ true);
          awaitAgreement(cluster, "t", followers);
          cluster.sleep(Duration.ofSeconds(12));
          cluster.world.logEntryBytes = 100;
          SimulatedCluster.Member active = cluster.active();
          var server = cluster.status().getServers(0);
          var lost = Set.of(active.coordinator().address().toString(), server.getAddress());
          var standby =
              cluster.coordinators.stream()
                  .filter(it -> !it.equals(active))
                  .findAny()
                  .orElseThrow();
          var slowly = new Faults.Fate.Succeed(Duration.ofMillis(400), Duration.ZERO);
          standby.storage().inject(Faults.on(Faults.Call.FENCE, "logs/", slowly));
          SilenceFeed silence = standby.coordinator().silence();

          silence.publish(new SilentNodes(lost, Set.of(), Set.of(), Set.of()));
          cluster.sleep(Duration.ofMillis(1_850));
          cluster.silence(active.node());
          cluster.silence(cluster.servers.getFirst().node);
          silence.publish(new SilentNodes(lost, lost, Set.of(), Set.of()));
          cluster.awaitRecovered(1);

          assertThat(followers.getFirst().hints).hasSize(server.getShards());
        });
  }

  @Test
  void followersThatKnowTheHeirsAreNotCalledForEachOpen() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          List<SimulatedFollower> followers = follow(cluster, "t", 3, /* columns= */ true);
          awaitAgreement(cluster, "t", followers);
          cluster.sleep(Duration.ofSeconds(1));
          cluster.world.logEntryBytes = 100;
          for (int i = 1; i < 4; i++) {
            cluster.servers.get(i).standIn().eachOpenTakes = Duration.ofMillis(150L * i);
          }
          SimulatedFollower follower = followers.getFirst();
          int callsBefore = follower.calls;

          cluster.servers.getFirst().node.kill();
          cluster.awaitRecovered(1);

          assertThat(follower.hints).hasSizeGreaterThan(1);
          assertThat(follower.calls - callsBefore).isLessThanOrEqualTo(2);
          awaitAgreement(cluster, "t", followers);
        });
  }

  @Test
  void aLongMapAndLongNewsComeInPages() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          createLongTable(cluster);
          List<SimulatedFollower> followers = follow(cluster, "long", 3);
          awaitAgreement(cluster, "long", followers);
          assertThat(followers.getFirst().pages).hasSizeGreaterThan(3);

          cluster.servers.getFirst().node.kill();
          cluster.awaitRecovered(1);

          awaitAgreement(cluster, "long", followers);
          assertThat(followers).allMatch(follower -> follower.wholeMaps == 1);
        });
  }

  @Test
  void aMapThatIsHalfFetchedAtATakeoverIsFetchedAfresh() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          createLongTable(cluster);
          var calls = new AtomicInteger();
          MapUpdate map =
              MapUpdate.fetch(
                      WatchMapRequest.newBuilder().setTable("long").build(),
                      page -> {
                        if (calls.incrementAndGet() == 3) {
                          splitAndRestart(cluster);
                        }
                        WatchMapReply reply = cluster.call(AdminGrpc.getWatchMapMethod(), page);
                        return CompletableFuture.completedFuture(reply);
                      })
                  .join();

          assertThat(map).isEqualTo(cluster.map("long"));
        });
  }

  @Test
  void aFollowerHearsThatItsTableIsGoneAndThenOfItsNamesake() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          List<SimulatedFollower> followers = follow(cluster, "t", 2);
          awaitAgreement(cluster, "t", followers);
          followers.getLast().node.pause();

          cluster.complete(Ask.drop("t"));
          assertThat(cluster.await("it hears", () -> followers.getFirst().notFound > 0))
              .isLessThan(Duration.ofMillis(100));
          cluster.complete(Ask.create("t", "bcd"));
          followers.getLast().node.resume();

          awaitAgreement(cluster, "t", followers);
        });
  }

  @Test
  void aVersionFromSomeOtherClusterGetsTheWholeMap() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          awaitAgreement(cluster, "t", follow(cluster, "t", 1));
          MapUpdate map = cluster.map("t");
          var stranger =
              WatchMapRequest.newBuilder()
                  .setTable("t")
                  .setKnownTableId(map.schema().getId())
                  .setKnownVersion(map.version() + 1)
                  .setWaitMillis(1_000);

          assertThat(cluster.watch(stranger.build())).isEqualTo(map);
        });
  }

  @Test
  void aStandbyHoldsAQuestionUntilItHasTakenOver() {
    SimulatedCluster.run(
        1,
        2,
        2,
        cluster -> {
          SimulatedCluster.Member first = cluster.active();
          SimulatedCluster.Member standby =
              cluster.coordinators.get(1 - cluster.coordinators.indexOf(first));
          var question =
              LocateRequest.newBuilder()
                  .setKnownGeneration(first.coordinator().status().generation())
                  .setWaitMillis(10_000)
                  .build();
          CompletableFuture<LocateReply> answer =
              cluster
                  .simulation
                  .driver()
                  .network()
                  .call(
                      standby.coordinator().address(),
                      AdminGrpc.getLocateMethod(),
                      question,
                      SimulatedCluster.PATIENCE);
          cluster.sleep(Duration.ofSeconds(1));
          assertThat(answer).isNotDone();

          cluster.silence(first.node());
          cluster.await("it takes over", () -> standby.coordinator().status().active());

          assertThat(cluster.simulation.driver().await(answer, Duration.ofMillis(20)).getActive())
              .isTrue();
        });
  }

  private static List<SimulatedFollower> follow(SimulatedCluster cluster, String table, int count) {
    return follow(cluster, table, count, false);
  }

  private static List<SimulatedFollower> follow(
      SimulatedCluster cluster, String table, int count, boolean columns) {
    return IntStream.range(0, count)
        .mapToObj(i -> new SimulatedFollower(cluster, "follower" + i, table, columns))
        .toList();
  }

  private static void awaitAgreement(
      SimulatedCluster cluster, String table, List<SimulatedFollower> followers)
      throws InterruptedException {
    cluster.await(
        "every follower has the map",
        () -> {
          List<ShardLocation> truth = shardsIn(cluster.map(table));
          return truth.stream().allMatch(shard -> shard.getState() == ShardLocation.State.OPEN)
              && followers.stream().allMatch(follower -> follower.shards().equals(truth));
        });
    assertThat(followers).flatExtracting(follower -> follower.wrongs).isEmpty();
  }

  /** Splits and merges, none of which can be refused. */
  private static void churn(SimulatedCluster cluster, int operations, Duration apart)
      throws InterruptedException {
    RandomGenerator random = cluster.simulation.random();
    for (int i = 0; i < operations; i++) {
      String key = Character.toString(random.nextInt('a', 'p')) + random.nextLong();
      cluster.submit(i % 3 == 2 ? Ask.merge("t", key) : Ask.split("t", key));
      cluster.sleep(apart);
    }
  }

  private static void createLongTable(SimulatedCluster cluster) throws InterruptedException {
    SubmitRequest.Builder request = Ask.create("long", "");
    for (int i = 0; i < 250; i++) {
      var key = new byte[LONG_KEY_BYTES];
      cluster.simulation.random().nextBytes(key);
      request.getCreateTableBuilder().addSplitKeys(ByteString.copyFrom(key));
    }
    cluster.complete(request);
  }

  private static void splitAndRestart(SimulatedCluster cluster) {
    try {
      cluster.complete(Ask.split("long", "\u0001"));
      cluster.restartCoordinator(0);
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
