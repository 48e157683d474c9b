package io.refloat.coordinator.usage;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.TableState;
import java.util.HashMap;
import java.util.Map;

/** The serving tables and the living servers by their numbers, as the core last saw them. */
record UsageNames(Map<Long, String> tables, Map<Long, String> servers) {
  static final UsageNames NONE = new UsageNames(Map.of(), Map.of());

  static UsageNames of(ClusterState state) {
    var names = new UsageNames(new HashMap<>(), new HashMap<>());
    for (TableState table : state.tables()) {
      if (table.stage() == TableState.Stage.SERVING) {
        names.tables.put(table.id().value(), table.name());
      }
    }
    for (ServerState server : state.servers().latest()) {
      if (server.stage() == ServerState.Stage.LIVE) {
        names.servers.put(server.incarnation().value(), server.name());
      }
    }
    return names;
  }

  /** No table can be called what this gives for those that it does not know. */
  String table(long id) {
    return tables.getOrDefault(id, id == 0 ? "(misrouted)" : "(table " + id + ")");
  }
}
