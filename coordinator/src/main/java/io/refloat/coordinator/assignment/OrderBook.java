package io.refloat.coordinator.assignment;

import static java.util.Objects.requireNonNull;

import io.refloat.coordinator.assignment.Order.Kind;
import io.refloat.coordinator.assignment.Order.Need;
import io.refloat.coordinator.placement.Loads;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.Shard;
import io.refloat.coordinator.state.ShardId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The one order that each unsettled shard has, and those of them that are due to be sent. */
final class OrderBook {
  private static final int MAX_BATCH = 512;
  private static final int FULL_BATCH_BYTES = 8 << 20;

  private final Loads loads;
  private final Map<ShardId, Order> current = new HashMap<>();
  private final Map<Incarnation, TreeMap<Long, Order>> epochsOpening = new HashMap<>();
  private final List<Order> due = new ArrayList<>();

  OrderBook(Loads loads) {
    this.loads = loads;
  }

  /** Makes the shard's order the one that its state calls for. */
  void follow(Shard shard, long nowNanos) {
    Optional<Need> need = Need.of(shard);
    Order old = current.get(shard.id());
    if (old != null && need.isPresent() && old.need.equals(need.get())) {
      return;
    }
    withdraw(shard.id());
    if (need.isEmpty()) {
      return;
    }
    var order = new Order(need.get(), shard, nowNanos);
    current.put(shard.id(), order);
    due.add(order);
    if (order.need.kind() == Kind.OPEN) {
      epochsOpening
          .computeIfAbsent(shard.server(), _ -> new TreeMap<>())
          .put(shard.epoch().value(), order);
      loads.addReplay(shard.server(), order.bytesToReplay);
    }
  }

  void withdraw(ShardId shard) {
    Order order = current.remove(shard);
    if (order != null && order.need.kind() == Kind.OPEN) {
      Incarnation server = order.need.server();
      TreeMap<Long, Order> epochs = requireNonNull(epochsOpening.get(server));
      epochs.remove(order.need.epoch().value());
      if (epochs.isEmpty()) {
        epochsOpening.remove(server);
      }
      loads.addReplay(server, -order.bytesToReplay);
    }
  }

  boolean isCurrent(Order order) {
    return order.equals(current.get(order.need.shard()));
  }

  void sendAgain(List<Order> orders) {
    due.addAll(orders);
  }

  /** How many servers have a shard to open. */
  int serversOpening() {
    return epochsOpening.size();
  }

  /** What the server is still to open, in the order in which it was told. */
  Collection<Order> opensOn(Incarnation server) {
    TreeMap<Long, Order> epochs = epochsOpening.get(server);
    return epochs == null ? List.of() : epochs.values();
  }

  /** The lowest epoch that the server is still to open, if any. */
  OptionalLong firstEpochOpening(Incarnation server) {
    TreeMap<Long, Order> epochs = epochsOpening.get(server);
    return epochs == null ? OptionalLong.empty() : OptionalLong.of(epochs.firstKey());
  }

  /**
   * What is due, in batches of one server and one kind. A reply waits for all of its batch, and a
   * close, during which keys are offline, should not wait for a flush.
   */
  List<List<Order>> takeDue() {
    record Lane(Incarnation server, Kind kind) {}
    var batches = new ArrayList<List<Order>>();
    var filling = new HashMap<Lane, List<Order>>();
    var filledBytes = new HashMap<Lane, Long>();
    for (Order order : due) {
      if (!isCurrent(order)) {
        continue;
      }
      var lane = new Lane(order.need.server(), order.need.kind());
      List<Order> batch = filling.get(lane);
      long bytes = filledBytes.merge(lane, order.bytes, Long::sum);
      if (batch == null || batch.size() == MAX_BATCH || bytes > FULL_BATCH_BYTES) {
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
