package io.refloat.client.routing;

import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sends the small reads of waiting callers without the router's lock, for which all threads would
 * otherwise queue twice. The router's books exist for trouble, so they are written only once there
 * is some: a read that is refused, lost, answered in parts or a tick old is handed to the router,
 * which goes on as if it had sent it. See journal/decisions/direct-reads.md. Safe to use from any
 * thread.
 */
final class DirectReads {
  /** Far below any credit, even for all the calls of a lane together. */
  private static final int MOST_REQUEST_BYTES = 1 << 10;

  /** The router. But for the first two, these are called only in its turns. */
  interface Books {
    void inTurn(Runnable event);

    CompletableFuture<RequestKind.Reply> send(Address server, List<Attempt> attempts);

    /** Takes a request that has not been sent. */
    void admit(Request request);

    /** Takes a call that is on its way, or has ended in some trouble. */
    void adopt(Address server, List<Attempt> attempts, CompletableFuture<RequestKind.Reply> reply);

    /** Counts requests that it never saw towards the load that the table has borne. */
    void countAnswered(SendQueue.Key lane, int requests);

    /** Whether requests are held up there, which new ones must not pass. */
    boolean isHeldUp(Address server, SendQueue.Key lane);
  }

  private record Key(Address server, SendQueue.Key lane) {}

  private final Books books;
  private final Environment environment;
  private final Duration tick;
  private final Map<Key, DirectLane> lanes = new ConcurrentHashMap<>();

  /** The same keys, in an order that no hash decides. */
  private final Queue<Key> oldestFirst = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean ticking = new AtomicBoolean();
  private volatile boolean closed;

  DirectReads(Books books, Environment environment, Duration tick) {
    this.books = books;
    this.environment = environment;
    this.tick = tick;
  }

  /** False, with nothing done, for a request that the router must take. */
  boolean trySend(Request request) {
    ShardRoute route = request.foreseen;
    if (closed
        || !request.awaited
        || request.kind == RequestKind.WRITE
        || request.bytes > MOST_REQUEST_BYTES
        || route == null
        || route.server == null
        || !route.seemsToServe()
        || (request.pin != null && !request.pin.allows(route.tableId))) {
      return false;
    }
    if (request.kind == RequestKind.GET) {
      request.beganNanos = environment.nanos();
    }
    var key = new Key(route.server, request.laneKey);
    DirectLane lane = lanes.get(key);
    return (lane != null ? lane : open(key)).offer(new Attempt(request, route.shardId, route));
  }

  /** Hands everything to the router. Called in its turn. */
  void close() {
    closed = true;
    oldestFirst.forEach(key -> Objects.requireNonNull(lanes.get(key)).handOverAll());
  }

  private DirectLane open(Key key) {
    var made = new DirectLane(key.server(), key.lane(), books);
    DirectLane known = lanes.putIfAbsent(key, made);
    if (known != null) {
      return known;
    }
    oldestFirst.add(key);
    keepTicking();
    return made;
  }

  private void keepTicking() {
    if (!oldestFirst.isEmpty() && ticking.compareAndSet(false, true)) {
      environment.after(tick, () -> books.inTurn(this::tick));
    }
  }

  private void tick() {
    ticking.set(false);
    oldestFirst.removeIf(
        key -> Objects.requireNonNull(lanes.get(key)).tickOrEnd() && lanes.remove(key) != null);
    keepTicking();
  }
}
