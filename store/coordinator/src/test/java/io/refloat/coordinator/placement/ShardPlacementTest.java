package io.refloat.coordinator.placement;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableId;
import io.refloat.protocol.Address;
import io.refloat.protocol.control.ShardLoad;
import io.refloat.protocol.table.Granularity;
import io.refloat.storage.FencedLog.Span;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardPlacementTest {
  private final ClusterState state = new ClusterState();
  private final ReportedLoads loads = new ReportedLoads();

  /** Servers 1 and 2 are in one rack, 3 and 4 in another; eight shards wait to be placed. */
  ShardPlacementTest() {
    for (int i = 1; i <= 4; i++) {
      var address = new Address("s" + i, 1);
      apply(new ClusterChange.ServerJoined("s" + i, "r" + (i - 1) / 2, address, i));
    }
    var keys = IntStream.range(1, 8).mapToObj(i -> new RowKey(new byte[] {(byte) i})).toList();
    apply(new ClusterChange.TableAdded("t", List.of(), keys, Granularity.MICROS));
  }

  @Test
  void neighboursGoToDifferentRacks() {
    assertThat(place()).containsExactly(1L, 3L, 2L, 4L, 1L, 3L, 2L, 4L);
  }

  @Test
  void aServerThatIsReplayingOrBusyIsSpared() {
    loads.addReplay(new IncarnationId(1), 100 << 20);
    makeSecondServerBusy(50_000);
    assertThat(place()).containsOnly(3L, 4L);
  }

  @Test
  void orphansAreSpreadEvenlyThoughTheirLogIsShortAndSomeSurvivorsAreBusier() {
    var dead = new IncarnationId(1);
    List<ShardId> orphans = List.copyOf(state.table(new TableId(1)).shards());
    apply(new ClusterChange.ServerReady(dead));
    apply(new ClusterChange.ShardsAssigned(dead, orphans));
    apply(new ClusterChange.ServerDied(dead, "test", 1));
    apply(new ClusterChange.LogBequeathed(dead, List.of(new Span(0, 1, 100)), nCopies(8, 1L), 2));
    makeSecondServerBusy(80);
    var survivors = state.servers().latest().stream().filter(it -> !it.isDead()).toList();

    var placed =
        new ShardPlacement(state, loads, survivors, _ -> false)
            .place(orphans.stream().map(state::shard).toList(), _ -> false);

    assertThat(placed.values()).extracting(List::size).containsExactlyInAnyOrder(2, 3, 3);
  }

  /** The server of each shard, in order of key. */
  private Collection<Long> place() {
    List<ShardState> shards =
        state.table(new TableId(1)).shards().stream().map(state::shard).toList();
    var servers = new TreeMap<ShardId, Long>();
    new ShardPlacement(state, loads, List.copyOf(state.servers().latest()), _ -> false)
        .place(shards, _ -> false)
        .forEach((server, ids) -> ids.forEach(id -> servers.put(id, server.value())));
    return servers.values();
  }

  private void makeSecondServerBusy(int rate) {
    var load = ShardLoad.newBuilder().setShardId(99).setRequestsPerSecond(rate).build();
    loads.report(new IncarnationId(2), new LoadReport(List.of(load)), state);
  }

  private void apply(ClusterChange change) {
    state.apply(change, _ -> {});
  }
}
