package io.refloat.drill.failover;

import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.util.List;
import java.util.Locale;

/** Whom a case's fault falls on. */
public enum Victim {
  SERVER,
  /** All but one. */
  MOST_SERVERS,
  /** The active one. */
  COORDINATOR,
  STANDBY,
  EVERY_STANDBY,
  CATALOG_LEADER,
  FILE_NODE,
  /** The worst one to lose: it has the catalog's leader and the active coordinator. */
  RACK;

  List<Node> in(Topology cluster) {
    List<Node> servers = cluster.withRole(Role.SERVER);
    return switch (this) {
      case SERVER -> servers.subList(0, 1);
      case MOST_SERVERS -> servers.subList(1, servers.size());
      case COORDINATOR -> List.of(cluster.activeCoordinator());
      case STANDBY -> cluster.standbys().subList(0, 1);
      case EVERY_STANDBY -> cluster.standbys();
      case CATALOG_LEADER -> List.of(cluster.catalogLeader());
      case FILE_NODE -> cluster.withRole(Role.FILE_NODE).subList(0, 1);
      case RACK -> cluster.inRackOf(cluster.catalogLeader());
    };
  }

  String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
