package io.refloat.client.routing;

import io.refloat.environment.Reminder;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The {@link ServerQueue} of each server that was called of late. For any thread. */
final class ServerQueues {
  private final Router router;
  private final Network network;
  private final Map<Address, ServerQueue> byServer = new ConcurrentHashMap<>();

  /** Those that hold something back, and so want to know that time has passed. */
  private final Queue<ServerQueue> waiting = new ConcurrentLinkedQueue<>();

  private final Reminder nextTick;
  private volatile long lastArrivalNanos;

  /** After this no queue refuses anything, so none need be asked. */
  private final AtomicLong refusalsEndNanos;

  ServerQueues(Router router, Network network) {
    this.router = router;
    this.network = network;
    nextTick = new Reminder(router.environment, this::tick);
    refusalsEndNanos = new AtomicLong(router.environment.nanos());
  }

  /** Null if the attempt may be added. Only a request's first is refused. */
  @Nullable Setback refusalOf(Attempt attempt) {
    long now = attempt.request.admittedNanos;
    if (now - refusalsEndNanos.get() >= 0 || !attempt.isNew()) {
      return null;
    }
    ServerQueue queue = byServer.get(attempt.server());
    return queue == null ? null : queue.refusalOf(attempt.request, now);
  }

  void mayRefuseUntil(long nanos) {
    refusalsEndNanos.accumulateAndGet(nanos, (known, next) -> next - known > 0 ? next : known);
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

  /** Why the request has no answer yet. */
  String troubleOf(Request request) {
    Attempt attempt = request.state.attempt();
    ServerQueue queue = attempt == null ? null : byServer.get(attempt.server());
    String ofServer = queue == null ? null : queue.trouble();
    return ofServer != null ? ofServer : request.trouble();
  }

  void empty() {
    byServer.values().forEach(ServerQueue::empty);
  }

  void doubtCalls(long byNanos) {
    byServer.values().forEach(queue -> queue.doubtCalls(byNanos));
  }

  void lookAround(long nowNanos) {
    byServer.values().forEach(queue -> queue.lookAround(nowNanos));
  }

  void remove(Address server, ServerQueue queue) {
    byServer.remove(server, queue);
  }

  Linger pace(long nowNanos, OutstandingRequests.Tally tally) {
    return Linger.of(tally.unawaited(), nowNanos - lastArrivalNanos);
  }

  void noteWaiting(ServerQueue queue) {
    waiting.add(queue);
  }

  /** Never sooner than a tick, so that one ring serves many queues. */
  void tickIn(long nanos, long nowNanos) {
    nextTick.setBy(nowNanos + Math.max(nanos, Router.TICK.toNanos()), nowNanos);
  }

  /**
   * Wakes only those that are due, since behind slow servers every queue waits. Those that ask
   * again meanwhile are left for the next. A lull ends all lingering.
   */
  private void tick() {
    long now = router.environment.nanos();
    boolean isLull = Linger.isLull(now - lastArrivalNanos);
    long soonest = Long.MAX_VALUE;
    for (int left = waiting.size(); left > 0; left--) {
      ServerQueue queue = waiting.poll();
      long nanos = queue == null ? Long.MAX_VALUE : queue.nanosUntilDue(now, isLull);
      if (queue != null && nanos <= 0) {
        queue.tick();
      } else if (queue != null) {
        waiting.add(queue);
        soonest = Math.min(soonest, nanos);
      }
    }
    if (soonest < Long.MAX_VALUE) {
      tickIn(soonest, now);
    }
  }
}
