package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.procedure.Transaction;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first servers to be back after a power cut get every shard, since nobody knows whether more
 * will come. So while one with room is idle, one that has far more than its share gives up the end
 * of its queue of opens. That is nobody's failure.
 *
 * <p>Opens run side by side, and on slow storage all take long though none waits for another. An
 * open counts as queued only once it has taken much longer than another that its server finished.
 */
record OpenSharing(Term term, PendingCommands pending, SlowOpenPolicy slowOpens) {
  private static final Logger log = LoggerFactory.getLogger(OpenSharing.class);

  /** A server replays so many long logs at once. */
  private static final int OPENS_UNDER_WAY = 4;

  static Predicate<ServerState> hasItsShare(ClusterState state, List<ServerState> servers) {
    int share = shareOf(state, servers);
    return it -> state.shardsOn(it.incarnation()).size() >= share;
  }

  /** Closes the opens that one of {@code servers} should do instead. */
  void closeExcess(
      Transaction<ClusterState, ClusterChange, Effect> transaction, List<ServerState> servers) {
    ClusterState state = transaction.state();
    if (pending.serversOpening() == 0
        || servers.isEmpty()
        || servers.stream().filter(this::isIdle).allMatch(hasItsShare(state, servers))) {
      return;
    }
    int share = shareOf(state, servers);
    for (ServerState server : state.servers().latest()) {
      List<PendingCommand> excess = excessOn(server.incarnation(), share, state);
      if (!excess.isEmpty()) {
        log.info(
            "Taking {} shards that {} has yet to open, since others are idle",
            excess.size(),
            server);
        excess.forEach(slowOpens::takeAway);
        transaction.change(
            new ClusterChange.ShardsAdvanced(
                ClusterChange.Advance.CLOSING,
                excess.stream().map(it -> it.need.shard()).toList()));
      }
    }
  }

  private List<PendingCommand> excessOn(IncarnationId server, int share, ClusterState state) {
    int surplus = state.shardsOn(server).size() - share;
    OptionalLong quickest = pending.quickestOpenNanos(server);
    if (surplus <= share / 2 || quickest.isEmpty()) {
      return List.of();
    }
    long least = quickest.getAsLong();
    // One that has waited for another takes twice as long. Slow storage spreads them by more than
    // the grace.
    long limit = least + Math.max(least, term.timeouts().openGrace().toNanos());
    Collection<PendingCommand> opens = pending.opensOn(server);
    return opens.stream()
        .skip(Math.max(opens.size() - surplus, OPENS_UNDER_WAY))
        .filter(open -> slowOpens.nanosCounted(open) > limit && isPlainOpen(open, state))
        .toList();
  }

  private static int shareOf(ClusterState state, List<ServerState> servers) {
    return Math.ceilDiv(state.shards().size(), servers.size());
  }

  private boolean isIdle(ServerState server) {
    IncarnationId id = server.incarnation();
    return pending.opensOn(id).isEmpty() && !slowOpens.hasGivenUpOn(id) && !slowOpens.creeps(id);
  }

  /** The commands may not yet have followed the latest change. */
  private static boolean isPlainOpen(PendingCommand open, ClusterState state) {
    return state
        .findShard(open.need.shard())
        .filter(it -> it.phase() == Phase.OPENING && it.epoch().equals(open.need.epoch()))
        .filter(it -> !it.isQuarantined())
        .isPresent();
  }
}
