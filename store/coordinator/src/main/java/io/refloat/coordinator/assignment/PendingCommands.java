package io.refloat.coordinator.assignment;

import static java.util.Objects.requireNonNull;

import io.refloat.coordinator.assignment.PendingCommand.Kind;
import io.refloat.coordinator.assignment.PendingCommand.Need;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The one order that each unsettled shard has, and those of them that are due to be sent. */
final class PendingCommands {
  private static final int MAX_BATCH = 512;
  private static final int FULL_BATCH_BYTES = 8 << 20;

  private final ReportedLoads loads;
  private final ShardTasks tasks;
  private final Map<IncarnationId, TreeMap<Long, PendingCommand>> epochsOpening = new HashMap<>();
  private final Map<IncarnationId, Long> quickestOpens = new HashMap<>();
  private final List<PendingCommand> due = new ArrayList<>();

  PendingCommands(ShardTasks tasks, ReportedLoads loads) {
    this.tasks = tasks;
    this.loads = loads;
  }

  /** Makes the shard's order the one that its state calls for. */
  void follow(ShardState shard, long handedOverBytes, long nowNanos) {
    Optional<Need> need = Need.of(shard);
    PendingCommand old = tasks.peek(shard.id()).order;
    if (old != null && need.isPresent() && old.need.equals(need.get())) {
      return;
    }
    if (old != null && old.need.kind() == Kind.OPEN && shard.phase() == Phase.OPEN) {
      quickestOpens.merge(old.need.server(), nowNanos - old.givenNanos, Math::min);
    }
    withdraw(shard.id());
    if (need.isEmpty()) {
      return;
    }
    var order =
        new PendingCommand(need.get(), tasks.of(shard.id()), shard, handedOverBytes, nowNanos);
    order.task.order = order;
    due.add(order);
    if (order.need.kind() == Kind.OPEN) {
      epochsOpening
          .computeIfAbsent(shard.server(), _ -> new TreeMap<>())
          .put(shard.epoch().value(), order);
      loads.addReplay(shard.server(), order.bytesToReplay);
    }
  }

  void withdraw(ShardId shard) {
    ShardTasks.Task task = tasks.peek(shard);
    PendingCommand order = task.order;
    task.order = null;
    if (order != null && order.need.kind() == Kind.OPEN) {
      IncarnationId server = order.need.server();
      TreeMap<Long, PendingCommand> epochs = requireNonNull(epochsOpening.get(server));
      epochs.remove(order.need.epoch().value());
      if (epochs.isEmpty()) {
        epochsOpening.remove(server);
        quickestOpens.remove(server);
      }
      loads.addReplay(server, -order.bytesToReplay);
    }
  }

  boolean isCurrent(PendingCommand order) {
    return order.equals(order.task.order);
  }

  void sendAgain(List<PendingCommand> orders) {
    orders.forEach(it -> it.wasSentAhead = false);
    due.addAll(orders);
  }

  /** Counts the opens of these shards as sent, if all are wanted with epochs from that one on. */
  List<PendingCommand> takeOpens(List<ShardId> shards, long firstEpoch) {
    var opens = new ArrayList<PendingCommand>(shards.size());
    for (ShardId shard : shards) {
      PendingCommand open = tasks.peek(shard).order;
      if (open == null
          || !open.isNewOpen()
          || open.need.epoch().value() != firstEpoch + opens.size()) {
        return List.of();
      }
      opens.add(open);
    }
    for (PendingCommand open : opens) {
      open.wasSentAhead = true;
      open.calls++;
    }
    return opens;
  }

  /** How many servers have a shard to open. */
  int serversOpening() {
    return epochsOpening.size();
  }

  /** What the server is still to open, in the order in which it was told. */
  Collection<PendingCommand> opensOn(IncarnationId server) {
    TreeMap<Long, PendingCommand> epochs = epochsOpening.get(server);
    return epochs == null ? List.of() : epochs.values();
  }

  /** What its quickest open took, if one has ended since it last had none to do. */
  OptionalLong quickestOpenNanos(IncarnationId server) {
    Long nanos = quickestOpens.get(server);
    return nanos == null ? OptionalLong.empty() : OptionalLong.of(nanos);
  }

  /** The lowest epoch that the server is still to open, if any. */
  OptionalLong firstEpochOpening(IncarnationId server) {
    TreeMap<Long, PendingCommand> epochs = epochsOpening.get(server);
    return epochs == null ? OptionalLong.empty() : OptionalLong.of(epochs.firstKey());
  }

  /**
   * What is due, in batches of one server and one kind. A reply waits for all of its batch, and a
   * close, during which keys are offline, should not wait for a flush. An heir reads a dead log
   * anew for each batch of opens, so only their size divides those.
   */
  List<List<PendingCommand>> takeDue() {
    record Lane(IncarnationId server, Kind kind) {}
    var batches = new ArrayList<List<PendingCommand>>();
    var filling = new HashMap<Lane, List<PendingCommand>>();
    var filledBytes = new HashMap<Lane, Long>();
    for (PendingCommand order : due) {
      if (order.wasSentAhead || !isCurrent(order)) {
        continue;
      }
      var lane = new Lane(order.need.server(), order.need.kind());
      List<PendingCommand> batch = filling.get(lane);
      long bytes = filledBytes.merge(lane, order.bytes, Long::sum);
      if (batch == null
          || (batch.size() >= MAX_BATCH && !order.beginsReplay())
          || bytes > FULL_BATCH_BYTES) {
        filledBytes.put(lane, order.bytes);
        batch = new ArrayList<>();
        filling.put(lane, batch);
        batches.add(batch);
      }
      batch.add(order);
    }
    due.clear();
    return batches;
  }
}
