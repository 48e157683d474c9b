package io.refloat.client.routing;

import io.refloat.environment.Reminder;
import io.refloat.protocol.Address;
import io.refloat.protocol.LingerPolicy;
import io.refloat.protocol.Network;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The {@link ServerQueue} of each server that was called of late. For any thread. */
final class ServerQueues {
  private final Router router;
  private final Network network;
  private final Map<Address, ServerQueue> byServer = new ConcurrentHashMap<>();

  /** Those that hold something back, and so want to know that time has passed. */
  private final Queue<ServerQueue> waiting = new ConcurrentLinkedQueue<>();

  private final Reminder nextTick;
  private volatile long lastArrivalNanos;

  ServerQueues(Router router, Network network) {
    this.router = router;
    this.network = network;
    nextTick = new Reminder(router.environment, this::tick);
  }

  /** Each list is handed over. */
  void add(Map<Address, List<Attempt>> attempts) {
    long now = router.environment.nanos();
    lastArrivalNanos = now;
    attempts.forEach((server, some) -> add(server, some, now));
  }

  void add(Address server, List<Attempt> attempts, long nowNanos) {
    ServerQueue known = byServer.get(server);
    (known != null ? known : byServer.computeIfAbsent(server, this::open)).add(attempts, nowNanos);
  }

  private ServerQueue open(Address server) {
    return new ServerQueue(router, server, network.threadOf(server, router.environment));
  }

  /** The map no longer shows some shards at these servers as it did. */
  void routesChanged(Collection<Address> servers) {
    for (Address server : servers) {
      ServerQueue queue = byServer.get(server);
      if (queue != null) {
        queue.routesChanged();
      }
    }
  }

  void abandoned(Attempt attempt) {
    ServerQueue queue = byServer.get(attempt.server());
    if (queue != null) {
      queue.abandoned(attempt);
    }
  }

  void empty() {
    byServer.values().forEach(ServerQueue::empty);
  }

  void lookAround(long nowNanos) {
    byServer.values().forEach(queue -> queue.lookAround(nowNanos));
  }

  void remove(Address server, ServerQueue queue) {
    byServer.remove(server, queue);
  }

  LingerPolicy pace(long nowNanos, OutstandingRequests.Tally tally) {
    return ServerBatcher.paceOf(tally.countToPaceBy(), nowNanos - lastArrivalNanos);
  }

  void wakeAtNextTick(ServerQueue queue, long nowNanos) {
    waiting.add(queue);
    nextTick.setBy(nowNanos + Router.TICK.toNanos(), nowNanos);
  }

  /** Those that ask again meanwhile are left for the next. A lull ends all pacing. */
  private void tick() {
    long now = router.environment.nanos();
    boolean isLull = ServerBatcher.isLull(now - lastArrivalNanos);
    for (int left = waiting.size(); left > 0; left--) {
      ServerQueue queue = waiting.poll();
      if (queue != null && (isLull || queue.mayBeDue(now))) {
        queue.tick();
      } else if (queue != null) {
        wakeAtNextTick(queue, now);
      }
    }
  }
}
