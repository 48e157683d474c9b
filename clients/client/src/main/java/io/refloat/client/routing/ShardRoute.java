package io.refloat.client.routing;

import io.refloat.protocol.Address;
import io.refloat.protocol.UnpackedPage;
import io.refloat.protocol.admin.ShardLocation;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One shard as the map last showed it, with the requests that wait for it. A shard that is opening,
 * or whose server is away, would refuse its whole backlog again and again, at the cost of the
 * processors that must bring it back. So only one request goes, as a scout. The rest do not simply
 * wait for news from the map, since the coordinator may be slow or away. An heir is nearly always
 * about to serve, so until one has been refused, a few more go along with the first scout.
 *
 * <p>For any thread. A shard that serves lists nothing, and is passed without its lock. Whoever
 * lists or unlists a request holds that request's lock.
 */
final class ShardRoute {
  /** What a request is to do. */
  enum Entry {
    GO,
    /** It is kept here, until a scout finds the shard serving or the route is replaced. */
    WAIT,
    REPLACED
  }

  /** Each would otherwise begin its cold reads only when the scout has finished its own. */
  private static final int FIRST_AT_ONCE = 8;

  final long tableId;
  final long shardId;
  final long epoch;
  final byte[] start;

  /** Empty for the last shard. */
  final byte[] end;

  final ShardLocation.State state;
  final @Nullable Address server;

  /** Just above the horizon that the shard last told of. */
  volatile long lowestStamp;

  // Changed under this lock.
  private volatile boolean replaced;

  /** Why the shard is thought not to serve, or null if it is thought to. */
  private volatile @Nullable String away;

  private volatile @Nullable Request scout;
  private volatile boolean hasServed;

  /** How many more may go to a shard that is opening, beside its scout. */
  private byte companionsLeft = FIRST_AT_ONCE - 1;

  /** Those that have no attempt, oldest first. */
  private @Nullable NavigableSet<Request> waiting;

  // Its place in its RouteIndex, for the thread that changes that.
  @Nullable SortedStarts<ShardRoute> block;
  short place;

  /** Of the shard at that place in the page. */
  ShardRoute(long tableId, UnpackedPage page, int at, @Nullable Address server) {
    this(tableId, page.start(at), page.end(at), page, at, server);
  }

  private ShardRoute(
      long tableId, byte[] start, byte[] end, UnpackedPage page, int at, @Nullable Address server) {
    this.tableId = tableId;
    this.shardId = page.shardId(at);
    this.epoch = page.epoch(at);
    this.start = start;
    this.end = end;
    this.state = page.state(at);
    this.server = server;
  }

  /** The same shard, as a page without ranges shows it. */
  ShardRoute movedTo(UnpackedPage page, int at, @Nullable Address next) {
    return new ShardRoute(tableId, start, end, page, at, next);
  }

  void placeIn(SortedStarts<ShardRoute> block, int place) {
    this.block = block;
    this.place = (short) place;
  }

  boolean endsAfter(byte[] row) {
    return end.length == 0 || Arrays.compareUnsigned(row, end) < 0;
  }

  boolean follows(ShardRoute other) {
    return start.length > 0 && Arrays.equals(start, other.end);
  }

  boolean isReplaced() {
    return replaced;
  }

  /** Notes that the map no longer shows this, and says who relied on it. */
  synchronized void replace(ShardMap.Displaced displaced) {
    replaced = true;
    displaced.requests().addAll(takeWaiting());
    if (server != null) {
      displaced.servers().add(server);
    }
  }

  /** Whether a request may be sent. */
  Entry enter(Request request) {
    if (server != null && away == null && !replaced && !isOpening()) {
      return Entry.GO;
    }
    synchronized (this) {
      if (isOpening()) {
        away = "its shard is opening";
      }
      if (!replaced && server != null) {
        scout = away != null && scout == null ? request : scout;
        if (away == null || request.equals(scout)) {
          return Entry.GO;
        }
        if (isOpening() && companionsLeft > 0) {
          companionsLeft--;
          return Entry.GO;
        }
      }
      return keep(request) ? Entry.WAIT : Entry.REPLACED;
    }
  }

  /** The shard did not serve this request, and would serve no other. Says if it is the scout. */
  synchronized Entry foundAway(Request request, String why) {
    away = why;
    companionsLeft = 0;
    return enter(request);
  }

  /** Lists a request that has no attempt, unless the route has been replaced. */
  synchronized boolean keep(Request request) {
    if (replaced) {
      return false;
    }
    if (waiting == null) {
      waiting = new TreeSet<>(Comparator.comparingLong(it -> it.number));
    }
    request.waitsAtRoute = true;
    waiting.add(request);
    return true;
  }

  void unlist(Request request) {
    if (request.waitsAtRoute) {
      synchronized (this) {
        if (waiting != null) {
          waiting.remove(request);
        }
        request.waitsAtRoute = false;
      }
    }
  }

  /** Whether the map calls it opening, and it has answered no request since. */
  boolean isOpening() {
    return state == ShardLocation.State.OPENING && !hasServed;
  }

  /** Why requests are not being sent. */
  String trouble() {
    String why = away;
    return why != null ? why : "its shard is " + state.name().toLowerCase(Locale.ROOT);
  }

  /** The shard has taken a request. If that was the first or the scout, returns those held back. */
  List<Request> foundServing(Request request) {
    if (hasServed && !request.equals(scout)) {
      return List.of();
    }
    synchronized (this) {
      boolean hasJustOpened = isOpening();
      hasServed = true;
      if (!request.equals(scout) && !hasJustOpened) {
        return List.of();
      }
      scout = null;
      away = null;
      return takeWaiting();
    }
  }

  /**
   * Unlists a request that has ended. If it was the scout and has found out nothing, returns the
   * next: the newest, which will be last to run out of time.
   */
  @Nullable Request leave(Request request) {
    unlist(request);
    if (!request.equals(scout)) {
      return null;
    }
    synchronized (this) {
      if (!request.equals(scout)) {
        return null;
      }
      scout = waiting == null || waiting.isEmpty() ? null : waiting.last();
      return scout;
    }
  }

  /** For when all requests are about to be routed again. */
  synchronized void forgetScout() {
    scout = null;
  }

  private List<Request> takeWaiting() {
    List<Request> all = waiting == null ? List.of() : List.copyOf(waiting);
    waiting = null;
    return all;
  }

  /** Whether an attempt made by way of {@code earlier} is already going to the right place. */
  boolean sameOwnerAs(ShardRoute earlier) {
    return shardId == earlier.shardId && epoch == earlier.epoch && server != null;
  }
}
