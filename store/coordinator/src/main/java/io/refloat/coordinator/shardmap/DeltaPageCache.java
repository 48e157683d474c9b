package io.refloat.coordinator.shardmap;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.refloat.environment.Environment;
import io.refloat.protocol.admin.Bookmark;
import io.refloat.protocol.admin.WatchMapReply;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Keeps long news while clients read it, a few pages to a call. A client whose news has been
 * dropped begins again with newer. For any thread.
 */
final class DeltaPageCache {
  private static final long MOST_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);
  private static final Duration KEPT_UNREAD = Duration.ofSeconds(10);

  private final Environment environment;

  // Guarded by this. By ticket; the one that was read longest ago comes first.
  private final LinkedHashMap<Long, Kept> kept = new LinkedHashMap<>();
  private final Multiset<PackedMapPage> pages = HashMultiset.create();
  private long bytes;

  private record Kept(long ticket, ShardMapDelta news, long readNanos) {}

  DeltaPageCache(Environment environment) {
    this.environment = environment;
  }

  /** The first reply of {@code news}, with a bookmark if there is more. */
  WatchMapReply begin(ShardMapDelta news, boolean columns) {
    WatchMapReply.Builder reply = news.replyFrom(0, columns);
    if (reply.hasRest()) {
      reply.getRestBuilder().setTicket(keep(news).ticket());
    }
    return reply.build();
  }

  /** A ticket is good only for its own table, since the caller may have no grant on another. */
  Optional<WatchMapReply> resume(String table, Bookmark from, boolean columns) {
    return newsAt(from)
        .filter(news -> news.schema().getName().equals(table))
        .map(
            news -> {
              WatchMapReply.Builder reply = news.replyFrom(from.getPage(), columns);
              if (reply.hasRest()) {
                reply.getRestBuilder().setTicket(from.getTicket()).setDownload(from.getDownload());
              }
              return reply.setContinues(true).build();
            });
  }

  /** A whole map of that table, of whatever version, that has been read lately. */
  synchronized Optional<ShardMapDelta> whole(long table) {
    return find(it -> it.isWhole() && !it.isLayered() && it.schema().getId() == table)
        .map(it -> read(it.ticket(), it.news()).news());
  }

  private synchronized Optional<ShardMapDelta> newsAt(Bookmark from) {
    return Optional.ofNullable(kept.get(from.getTicket()))
        .filter(it -> from.getPage() > 0 && from.getPage() < it.news().pages().size())
        .map(it -> read(it.ticket(), it.news()).news());
  }

  private synchronized Kept keep(ShardMapDelta news) {
    // The same versions can be cut into other pages.
    Optional<Kept> present =
        find(it -> it.version() == news.version() && it.pages().equals(news.pages()));
    if (present.isPresent()) {
      return read(present.get().ticket(), present.get().news());
    }
    news.pages().forEach(page -> bytes += pages.add(page, 1) == 0 ? page.weight : 0);
    while (!kept.isEmpty() && (bytes > MOST_BYTES || isUnread(kept.firstEntry().getValue()))) {
      kept.pollFirstEntry()
          .getValue()
          .news()
          .pages()
          .forEach(page -> bytes -= pages.remove(page, 1) == 1 ? page.weight : 0);
    }
    return read(environment.random().nextLong(), news);
  }

  private Optional<Kept> find(Predicate<ShardMapDelta> wanted) {
    return kept.reversed().values().stream().filter(it -> wanted.test(it.news())).findFirst();
  }

  private Kept read(long ticket, ShardMapDelta news) {
    var read = new Kept(ticket, news, environment.nanos());
    kept.putLast(ticket, read);
    return read;
  }

  private boolean isUnread(Kept news) {
    return environment.since(news.readNanos()).compareTo(KEPT_UNREAD) > 0;
  }
}
