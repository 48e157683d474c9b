package io.refloat.drill.fleet;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.refloat.environment.Environment;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.ByteViews;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Many clients that follow the first table's map and one other's, each on its own connection and
 * with the calls that a real one makes. A thousand real maps would not fit in memory, so each only
 * lists the pages that it was sent. Equal pages are kept once, and equal lists are turned into a
 * map once, when asked.
 */
final class Followers implements AutoCloseable {
  private static final Duration WAIT = Duration.ofSeconds(3);
  private static final Duration TIMEOUT = WAIT.plusSeconds(3);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(32);
  private static final Duration LOOK_EVERY = Duration.ofMillis(2);

  private final Environment environment = Environment.system();
  private final List<GrpcNetwork> networks = new ArrayList<>();
  private final List<String> tables;
  private final List<Follower> followers = new ArrayList<>();
  private final ActiveCoordinator witness;
  private final Map<Content, ByteString> distinctPages = new ConcurrentHashMap<>();
  private final Set<ByteString> hints = ConcurrentHashMap.newKeySet();
  private final LongAdder stepsBack = new LongAdder();
  private final AtomicLong lastNewsMicros = new AtomicLong();
  private volatile boolean closed;

  /** When by the wall clock a version was heard of, and how many pages add up to it. */
  private record Heard(List<Long> versionAndHint, long micros, int pages) {}

  /** Hashes quicker than a {@link ByteString}, and keeps the checksum beside the bytes. */
  private record Content(int checksum, ByteBuffer bytes) {
    @Override
    public int hashCode() {
      return checksum;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Content that && bytes.equals(that.bytes);
    }
  }

  /** Nobody calls until {@link #start}. */
  Followers(int count, List<Address> coordinators, List<String> tables) {
    this.tables = tables;
    witness = connect(coordinators);
    for (int i = 0; i < count; i++) {
      ActiveCoordinator coordinator = connect(coordinators);
      followers.add(new Follower(coordinator, tables.getFirst()));
      if (tables.size() > 1) {
        followers.add(new Follower(coordinator, tables.get(1 + i % (tables.size() - 1))));
      }
    }
  }

  private ActiveCoordinator connect(List<Address> coordinators) {
    networks.add(new GrpcNetwork());
    return new ActiveCoordinator(coordinators, networks.getLast(), environment);
  }

  /** Returns once each has a map. */
  void start(Duration limit) throws InterruptedException, TimeoutException {
    followers.forEach(Follower::ask);
    await(follower -> follower.version > 0, limit);
    var _ = catchUp(limit); // so that the witness knows its cluster before a coordinator is lost
  }

  /**
   * Waits until every follower has the map that the coordinator now has. Returns those, by table.
   */
  Map<String, MapUpdate> catchUp(Duration limit) throws InterruptedException, TimeoutException {
    var latest = new HashMap<String, MapUpdate>();
    for (String table : tables) {
      var whole = WatchMapRequest.newBuilder().setTable(table).build();
      latest.put(table, MapUpdate.fetch(whole, page -> call(witness, page)).join());
    }
    await(it -> it.version >= requireNonNull(latest.get(it.table)).version(), limit);
    return latest;
  }

  private void await(Predicate<Follower> isReady, Duration limit)
      throws InterruptedException, TimeoutException {
    long start = environment.nanos();
    for (Follower follower : followers) {
      while (!isReady.test(follower)) {
        if (environment.since(start).compareTo(limit) > 0) {
          throw new TimeoutException(
              "after %d s a follower still has version %d of the map of %s"
                  .formatted(limit.toSeconds(), follower.version, follower.table));
        }
        environment.sleep(LOOK_EVERY);
      }
    }
  }

  /** Those whose pages add up to another map, and each time that one was sent an older map. */
  long countMisled(Map<String, MapUpdate> latest) {
    var digests = new HashMap<List<ByteString>, Long>();
    ToLongFunction<List<ByteString>> digest =
        it -> digests.computeIfAbsent(it, pages -> MapDigest.of(pages, hints));
    return stepsBack.sum()
        + followers.stream()
            .filter(
                it ->
                    digest.applyAsLong(it.pages())
                        != digest.applyAsLong(requireNonNull(latest.get(it.table)).pages()))
            .count();
  }

  /** When, by the wall clock, the last of them first had a map with no orphans of those servers. */
  long whenAllKnewHeirsOf(Set<Long> lost) {
    var hasOrphans = new HashMap<Map.Entry<String, List<Long>>, Boolean>();
    long last = 0;
    for (Follower follower : followers) {
      Predicate<Heard> isTooOld =
          it ->
              hasOrphans.computeIfAbsent(
                  Map.entry(follower.table, it.versionAndHint()),
                  _ -> MapDigest.hasOrphans(follower.pages().subList(0, it.pages()), hints, lost));
      last =
          Math.max(
              last,
              follower.heard().stream().dropWhile(isTooOld).findFirst().orElseThrow().micros());
    }
    return last;
  }

  /** When, by the wall clock, any of them last heard of a change. */
  long lastNewsMicros() {
    return lastNewsMicros.get();
  }

  @Override
  public void close() {
    closed = true;
    networks.forEach(GrpcNetwork::close);
  }

  private static CompletableFuture<WatchMapReply> call(
      ActiveCoordinator coordinator, WatchMapRequest request) {
    return coordinator.call(AdminGrpc.getWatchMapMethod(), request, TIMEOUT);
  }

  private WatchMapReply share(WatchMapReply reply) {
    List<ByteString> shared = reply.getPagesList().stream().map(this::shared).toList();
    return reply.toBuilder().clearPages().addAllPages(shared).build();
  }

  private ByteString shared(ByteString page) {
    var checksum = new CRC32C();
    ByteBuffer view = ByteViews.of(page);
    checksum.update(view.duplicate());
    return distinctPages.computeIfAbsent(new Content((int) checksum.getValue(), view), _ -> page);
  }

  private final class Follower {
    final String table;
    volatile long version;
    private final ActiveCoordinator coordinator;
    private final List<ByteString> pages = new ArrayList<>();
    private final List<Heard> heard = new ArrayList<>();
    private volatile long tableId;
    private volatile long hintNumber;

    Follower(ActiveCoordinator coordinator, String table) {
      this.coordinator = coordinator;
      this.table = table;
    }

    void ask() {
      if (closed) {
        return;
      }
      var request =
          WatchMapRequest.newBuilder()
              .setTable(table)
              .setKnownTableId(tableId)
              .setKnownVersion(version)
              .setAcceptsColumns(true)
              .setHintNumber(hintNumber)
              .setWaitMillis((int) WAIT.toMillis())
              .build();
      MapUpdate.fetch(request, page -> call(coordinator, page).thenApply(Followers.this::share))
          .whenComplete(
              (news, _) -> {
                if (news == null) {
                  environment.after(AFTER_FAILURE, this::ask);
                } else {
                  take(news);
                  ask();
                }
              });
    }

    synchronized List<ByteString> pages() {
      return List.copyOf(pages);
    }

    synchronized List<Heard> heard() {
      return List.copyOf(heard);
    }

    private synchronized void take(MapUpdate news) {
      if (news.version() < version) {
        stepsBack.increment();
      } else if (news.version() > version) {
        lastNewsMicros.accumulateAndGet(environment.wallMicros(), Math::max);
      }
      if (news.whole()) {
        pages.clear();
        heard.clear();
        tableId = news.schema().getId();
      }
      if (news.whole() || news.hintNumber() != 0) {
        hintNumber = news.hintNumber();
      }
      if (news.hintNumber() != 0) {
        hints.addAll(news.pages());
      }
      if (pages.addAll(news.pages())) {
        heard.add(
            new Heard(List.of(news.version(), hintNumber), environment.wallMicros(), pages.size()));
      }
      version = news.version();
    }
  }
}
