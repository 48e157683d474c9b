package io.refloat.coordinator;

import static io.refloat.coordinator.SimulatedCluster.shardsIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CancelRequest;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The core takes a large table a slice at a time, and its map goes to few clients at a time. */
class LargeTableTest {
  private static final int SHARDS = 9_000;
  private static final WatchMapRequest WHOLE = WatchMapRequest.newBuilder().setTable("big").build();

  @Test
  void aTableIsMadeInSlicesThatATakeoverCarriesOn() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          long id = beginToCreate(cluster);
          cluster.restartCoordinator(0);

          assertThat(cluster.awaitEnd(id).getState()).isEqualTo(Operation.State.COMPLETED);
          assertThat(
                  shardsIn(cluster.map("big")).stream()
                      .skip(1)
                      .map(it -> it.getRange().getStart())
                      .toList())
              .isEqualTo(create().getCreateTable().getSplitKeysList());
          assertThat(cluster.image().tables().getFirst().firstShards()).isEqualTo(SHARDS);
          assertThat(cluster.shardCounts()).allMatch(it -> Math.abs(it - SHARDS / 3) < 10);
        });
  }

  @Test
  void oneThatIsCancelledBetweenTwoSlicesLeavesNothing() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          int before = cluster.image().shards().size();
          long id = beginToCreate(cluster);
          cluster.call(AdminGrpc.getCancelMethod(), CancelRequest.newBuilder().setId(id).build());

          assertThat(cluster.awaitEnd(id).getState()).isEqualTo(Operation.State.ROLLED_BACK);
          assertThat(cluster.image().shards()).hasSize(before);
        });
  }

  @Test
  void mapsThatAreReadWhileShardsSplitAndMergeAreWhole() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          cluster.complete(create());
          var followers = new ArrayList<SimulatedFollower>();
          // Around the end of the first slice.
          for (int i = 0; i < 60; i++) {
            String key = "%05d~".formatted(4_066 + i);
            cluster.submit(i % 2 == 0 ? Ask.merge("big", key) : Ask.split("big", key));
            if (i % 15 == 10) {
              followers.add(new SimulatedFollower(cluster, "follower" + i, "big", i != 40));
              cluster.sleep(Duration.ofMillis(i / 15 * 10L));
            }
          }
          cluster.sleep(Duration.ofSeconds(5));

          var truth = shardsIn(cluster.map("big"));
          assertThat(truth)
              .hasSize(cluster.image().shards().size() - shardsIn(cluster.map("t")).size());
          assertThat(followers).allMatch(it -> it.wrongs.isEmpty() && it.shards().equals(truth));
        });
  }

  @Test
  void aStormOfNewcomersWaitsItsTurnOrIsToldToComeAgain() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          cluster.complete(create());
          List<WatchMapReply> begun = new ArrayList<>();
          for (int i = 0; i < 64; i++) {
            begun.add(cluster.call(AdminGrpc.getWatchMapMethod(), WHOLE));
          }
          CompletableFuture<WatchMapReply> next = askForTheMap(cluster);
          cluster.sleep(Duration.ofMillis(100));
          var storm = new ArrayList<CompletableFuture<WatchMapReply>>();
          for (int i = 0; i < 200; i++) {
            storm.add(askForTheMap(cluster));
          }
          assertThat(next).isNotDone();
          assertThat(cluster.map("t")).extracting(MapUpdate::whole).isEqualTo(true);

          cluster.watch(WHOLE.toBuilder().setFrom(begun.getFirst().getRest()).build());
          cluster.sleep(Duration.ofMillis(100));
          assertThat(next).isCompleted();
          cluster.sleep(Duration.ofSeconds(2));
          assertThatThrownBy(() -> storm.forEach(it -> it.getNow(null)))
              .hasMessageContaining("RESOURCE_EXHAUSTED")
              .hasMessageContaining("ask again");
        });
  }

  private static CompletableFuture<WatchMapReply> askForTheMap(SimulatedCluster cluster) {
    return cluster
        .simulation
        .driver()
        .network()
        .call(
            cluster.active().coordinator().address(),
            AdminGrpc.getWatchMapMethod(),
            WHOLE,
            SimulatedCluster.PATIENCE);
  }

  /** A server that is slow to open the first slice holds the rest back. */
  private static long beginToCreate(SimulatedCluster cluster) throws InterruptedException {
    cluster.servers.getFirst().node.pause();
    long id = cluster.submit(create());
    cluster.sleep(Duration.ofMillis(100));
    assertThat(cluster.image().shards()).hasSizeBetween(SHARDS / 3, SHARDS / 2);
    cluster
        .simulation
        .driver()
        .after(Duration.ofMillis(100), cluster.servers.getFirst().node::resume);
    return id;
  }

  /** With keys that do not compress, so that the map takes several replies. */
  private static SubmitRequest.Builder create() {
    SubmitRequest.Builder request = Ask.create("big", "");
    var random = new SplittableRandom(1);
    for (int i = 1; i < SHARDS; i++) {
      String key =
          "%05d%x%x%x".formatted(i, random.nextLong(), random.nextLong(), random.nextLong());
      request.getCreateTableBuilder().addSplitKeys(ByteString.copyFromUtf8(key));
    }
    return request;
  }
}
