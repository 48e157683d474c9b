package io.refloat.coordinator.state;

import io.refloat.coordinator.state.ClusterChange.LogBequeathed;
import io.refloat.coordinator.state.ClusterChange.ManifestRecorded;
import io.refloat.coordinator.state.ClusterChange.RecoveryEnded;
import io.refloat.coordinator.state.ClusterChange.ServerDied;
import io.refloat.coordinator.state.ClusterChange.ServerJoined;
import io.refloat.coordinator.state.ClusterChange.ServerReady;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;

/** What the changes of a server's life do to the state. */
record ServerChanges(ClusterState state) {
  void apply(ClusterChange.OfServer change) {
    switch (change) {
      case ServerJoined joined -> join(joined);
      case ServerReady(var server) -> put(state.servers().get(server).in(ServerState.Stage.LIVE));
      case ManifestRecorded recorded -> state.manifests().record(recorded);
      case ServerDied died -> die(died);
      case LogBequeathed bequeathed -> bequeath(recoveryOf(bequeathed.server()), bequeathed);
      case ClusterChange.LogSalvaged salvage ->
          state
              .deadLogs()
              .change(
                  salvage.server(),
                  log -> log.after(salvage, state.manifests().tailEntryOf(log.server())));
      case ClusterChange.TailCut(var server, long entry) ->
          state.deadLogs().change(server, log -> log.until(entry));
      case RecoveryEnded(var server, long micros) -> put(recoveryOf(server).ended(micros));
    }
  }

  private void join(ServerJoined joined) {
    put(
        new ServerState(
            state.nextIncarnation(),
            joined.name(),
            joined.rack(),
            joined.address(),
            joined.token(),
            ServerState.Stage.JOINING));
  }

  private void die(ServerDied died) {
    ServerState server = state.servers().get(died.server());
    if (server.isDead()) {
      throw new IllegalStateException(server + " cannot die twice");
    }
    // Sorted, because the index's order depends on whether it was loaded from a snapshot.
    List<ShardId> orphans = state.shardsOn(died.server()).stream().sorted().toList();
    put(RecoveryState.begun(server, died.cause(), orphans, died.micros()));
    put(server.in(ServerState.Stage.DEAD));
    Optional<ShardId> foremost = died.crashed() ? aloneInMostCrashes(orphans) : Optional.empty();
    for (ShardId id : orphans) {
      ShardState shard = state.shard(id);
      Assignment assignment = shard.assignment();
      if (died.crashed()) {
        boolean opening = shard.phase() == Assignment.Phase.OPENING;
        assignment =
            assignment.with(
                assignment.crashes().plusOne(opening, foremost.equals(Optional.of(id))));
      }
      state.update(shard.with(assignment.orphaned()));
    }
  }

  /**
   * Each recovery scatters a server's shards, so a culprit is soon the only one that has been on
   * all of its victims. Power cuts strike all alike, and single out none.
   */
  private Optional<ShardId> aloneInMostCrashes(List<ShardId> shards) {
    ToIntFunction<ShardId> crashes = id -> state.shard(id).assignment().crashes().inARow();
    int most = shards.stream().mapToInt(crashes).max().orElse(0);
    List<ShardId> foremost = shards.stream().filter(id -> crashes.applyAsInt(id) == most).toList();
    return foremost.size() == 1 ? Optional.of(foremost.getFirst()) : Optional.empty();
  }

  private void bequeath(RecoveryState recovery, LogBequeathed change) {
    FencedWalState log = state.manifests().tailOf(change.server(), change.spans());
    List<ShardId> orphans = recovery.orphans();
    long tailBytes = log.tailBytes();
    double allWeights = change.weights().stream().mapToLong(Long::longValue).sum();
    state.deadLogs().keep(log, orphans.size());
    for (int i = 0; i < orphans.size(); i++) {
      ShardState shard = state.shard(orphans.get(i));
      long bytes = Math.round(tailBytes * (change.weights().get(i) / allWeights));
      state.update(shard.withEditsIn(log.server(), bytes).with(shard.assignment().recovered()));
    }
    put(recovery.bequeathed(tailBytes, change.micros()));
  }

  private RecoveryState recoveryOf(IncarnationId server) {
    return state.servers().recoveryOf(server).orElseThrow();
  }

  private void put(ServerState server) {
    state.servers().put(server);
    state.touched(server.incarnation());
  }

  private void put(RecoveryState recovery) {
    state.servers().put(recovery);
    state.touched(recovery.incarnation());
  }
}
