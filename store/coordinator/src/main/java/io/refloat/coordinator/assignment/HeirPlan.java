package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableId;
import io.refloat.protocol.control.ShardCommand;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What is to become of one server's shards if it is dead. It is only advice until a record follows
 * it, and holds for just one {@linkplain ClusterState#revisionOf revision} of those shards.
 *
 * @param sharesOfLog for each of its shards, in order of id
 * @param earlierLogs those of former owners, to which some of the shards still refer
 * @param parts they leave out the shards that are quarantined or that an operation is working on
 */
record HeirPlan(
    List<Long> sharesOfLog, Set<TableId> tables, Set<IncarnationId> earlierLogs, List<Part> parts) {
  /**
   * One heir's shards, each with its reference to the dead log.
   *
   * @param draft the name under which their opens are sent ahead
   * @param isKept whether the heir has said that it has those
   */
  record Part(
      ServerState owner,
      ServerState heir,
      List<ShardId> ids,
      List<ShardState> shards,
      long draft,
      AtomicBoolean isKept) {
    Set<TableId> tables() {
      var tables = new LinkedHashSet<TableId>();
      shards.forEach(it -> tables.add(it.table()));
      return tables;
    }

    /** With no epochs. */
    List<ShardCommand> opens() {
      var opens = new ArrayList<ShardCommand>(shards.size());
      for (ShardState shard : shards) {

        opens.add(
            ShardCommand.newBuilder()
                .setShardId(shard.id().value())
                .setOpen(StateWire.open(shard))
                .build());
      }
      return opens;
    }
  }
}
