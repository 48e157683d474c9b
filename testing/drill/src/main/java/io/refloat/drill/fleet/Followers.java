package io.refloat.drill.fleet;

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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Many clients that follow one table's map, each on its own connection and with the calls that a
 * real one makes. A thousand real maps would not fit in memory, so each only lists the pages that
 * it was sent. Equal pages are kept once, and equal lists are turned into a map once, when asked.
 */
final class Followers implements AutoCloseable {
  private static final Duration WAIT = Duration.ofSeconds(3);
  private static final Duration TIMEOUT = WAIT.plusSeconds(3);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(32);
  private static final Duration LOOK_EVERY = Duration.ofMillis(2);

  private final Environment environment = Environment.system();
  private final String table;
  private final List<Follower> followers;
  private final Follower witness;
  private final Map<Content, ByteString> distinctPages = new ConcurrentHashMap<>();
  private final LongAdder replies = new LongAdder();
  private final LongAdder bytes = new LongAdder();
  private final LongAdder stepsBack = new LongAdder();
  private final AtomicLong lastNewsMicros = new AtomicLong();
  private volatile boolean closed;

  /** One version of the map. Equal maps have equal digests. */
  record Edition(long version, long digest) {}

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
  Followers(int count, List<Address> coordinators, String table) {
    this.table = table;
    followers = Stream.generate(() -> new Follower(coordinators)).limit(count).toList();
    witness = new Follower(coordinators);
  }

  void start() {
    followers.forEach(Follower::ask);
  }

  /** The map as the coordinator has it now, fetched whole. */
  Edition latest() {
    var whole = WatchMapRequest.newBuilder().setTable(table).build();
    MapUpdate map = MapUpdate.fetch(whole, witness::call).join();
    return new Edition(map.version(), MapDigest.of(map.pages()));
  }

  /** Waits until every follower knows at least that version. */
  void awaitVersion(long version, Duration limit) throws InterruptedException, TimeoutException {
    long start = environment.nanos();
    for (Follower follower : followers) {
      while (follower.version < version) {
        if (environment.since(start).compareTo(limit) > 0) {
          throw new TimeoutException(
              "after %d s a follower knows version %d of the map, not %d"
                  .formatted(limit.toSeconds(), follower.version, version));
        }
        environment.sleep(LOOK_EVERY);
      }
    }
  }

  /** For each follower, the digest of the map that all it was sent adds up to. */
  List<Long> digests() {
    List<List<ByteString>> heard = followers.stream().map(Follower::pages).toList();
    var digests = new HashMap<List<ByteString>, Long>();
    return heard.stream().map(pages -> digests.computeIfAbsent(pages, MapDigest::of)).toList();
  }

  /** When, by the wall clock, any of them last heard of a change. */
  long lastNewsMicros() {
    return lastNewsMicros.get();
  }

  long replies() {
    return replies.sum();
  }

  long bytesReceived() {
    return bytes.sum();
  }

  /** How often a follower was sent an older map than it knew, which must never happen. */
  long stepsBack() {
    return stepsBack.sum();
  }

  @Override
  public void close() {
    closed = true;
    followers.forEach(follower -> follower.network.close());
    witness.network.close();
  }

  private WatchMapReply countAndShare(WatchMapReply reply) {
    replies.increment();
    bytes.add(reply.getSerializedSize());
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
    final GrpcNetwork network = new GrpcNetwork();
    volatile long version;
    private final ActiveCoordinator coordinator;
    private final List<ByteString> pages = new ArrayList<>();
    private volatile long tableId;

    Follower(List<Address> coordinators) {
      coordinator = new ActiveCoordinator(coordinators, network, environment);
    }

    CompletableFuture<WatchMapReply> call(WatchMapRequest request) {
      return coordinator.call(AdminGrpc.getWatchMapMethod(), request, TIMEOUT);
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
              .setWaitMillis((int) WAIT.toMillis())
              .build();
      MapUpdate.fetch(request, page -> call(page).thenApply(Followers.this::countAndShare))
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

    private synchronized void take(MapUpdate news) {
      if (news.version() < version) {
        stepsBack.increment();
      } else if (news.version() > version) {
        lastNewsMicros.accumulateAndGet(environment.wallMicros(), Math::max);
      }
      if (news.whole()) {
        pages.clear();
        tableId = news.schema().getId();
      }
      pages.addAll(news.pages());
      version = news.version();
    }
  }
}
