package io.refloat.coordinator.placement;

import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The heirs of one server. It looks at nothing that changes, so any thread may use it. */
public final class Heirs {
  private final List<ServerState> servers;
  private final ShardSpread spread;

  Heirs(List<ServerState> servers, ShardSpread spread) {
    this.servers = List.copyOf(servers);
    this.spread = spread;
  }

  public List<ServerState> servers() {
    return servers;
  }

  /** Leaves out those that get nothing. */
  public Map<ServerState, List<ShardId>> shareOut(List<ShardState> orphans) {
    var heirs = new ArrayList<PlacementCandidate>();
    servers.forEach(it -> heirs.add(new PlacementCandidate(it, heirs.size(), 0, 0)));
    spread.among(heirs, orphans);
    var shares = new LinkedHashMap<ServerState, List<ShardId>>();
    heirs.stream().filter(it -> !it.given.isEmpty()).forEach(it -> shares.put(it.server, it.given));
    return shares;
  }
}
