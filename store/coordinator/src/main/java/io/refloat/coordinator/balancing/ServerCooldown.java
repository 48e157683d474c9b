package io.refloat.coordinator.balancing;

import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Keeps the balancer from a server that has only just come, or has just failed to take a shard.
 * Each time that happens again soon, it must wait twice as long. So a rack that flaps is not filled
 * and lost over and over.
 */
final class ServerCooldown {
  /** Sixteen times the first wait. */
  private static final int MOST_DOUBLINGS = 4;

  private final Map<String, Standing> byName = new HashMap<>();
  private long round;

  private record Standing(
      IncarnationId incarnation, int doublings, long endsInRound, boolean failed) {}

  void nextRound(Collection<ServerState> servers) {
    round++;
    byName.keySet().retainAll(servers.stream().map(ServerState::name).collect(Collectors.toSet()));
    for (ServerState server : servers) {
      Standing last = byName.get(server.name());
      if (server.stage() == ServerState.Stage.LIVE
          && (last == null || !last.incarnation().equals(server.incarnation()))) {
        begin(server, false);
      }
    }
  }

  void failed(ServerState server) {
    Standing last = byName.get(server.name());
    if (!hasJustFailed(server)
        && (last == null || last.incarnation().compareTo(server.incarnation()) <= 0)) {
      begin(server, true);
    }
  }

  boolean isOver(ServerState server) {
    Standing standing = byName.get(server.name());
    return standing != null
        && standing.incarnation().equals(server.incarnation())
        && round >= standing.endsInRound();
  }

  boolean hasJustFailed(ServerState server) {
    Standing standing = byName.get(server.name());
    return standing != null && standing.failed() && round < standing.endsInRound();
  }

  /** The first sight of a name says nothing: every server is new to a new coordinator. */
  private void begin(ServerState server, boolean failed) {
    Standing last = byName.get(server.name());
    int doublings = -1;
    if (last != null) {
      boolean isSoon = round - last.endsInRound() < BalancerSettings.ROUNDS_OF_REST;
      doublings = isSoon ? Math.min(last.doublings() + 1, MOST_DOUBLINGS) : 0;
    }
    long rounds = (long) BalancerSettings.ROUNDS_OF_PROBATION << Math.max(doublings, 0);
    byName.put(
        server.name(), new Standing(server.incarnation(), doublings, round + rounds, failed));
  }
}
