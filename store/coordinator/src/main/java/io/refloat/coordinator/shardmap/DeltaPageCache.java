package io.refloat.coordinator.shardmap;

import io.refloat.environment.Environment;
import io.refloat.protocol.admin.Bookmark;
import io.refloat.protocol.admin.WatchMapReply;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Keeps long news while clients read it, a page to a call. A client whose news has been dropped
 * begins again with newer. For any thread.
 */
final class DeltaPageCache {
  private static final long MOST_BYTES = 256 << 20;
  private static final Duration KEPT_UNREAD = Duration.ofSeconds(10);

  private final Environment environment;

  // Guarded by this. By ticket; the one that was read longest ago comes first.
  private final LinkedHashMap<Long, Kept> kept = new LinkedHashMap<>();
  private long bytes;

  private record Kept(long ticket, ShardMapDelta news, long readNanos) {}

  DeltaPageCache(Environment environment) {
    this.environment = environment;
  }

  /** The first reply of {@code news}, with a bookmark if there is more. */
  WatchMapReply begin(ShardMapDelta news) {
    return news.isLong()
        ? pageOf(shelve(news), 0).build()
        : news.heading().addAllPages(news.pages()).build();
  }

  synchronized Optional<WatchMapReply> resume(Bookmark from) {
    return Optional.ofNullable(kept.get(from.getTicket()))
        .filter(it -> from.getPage() > 0 && from.getPage() < it.news().pages().size())
        .map(it -> pageOf(read(it.ticket(), it.news()), from.getPage()).setContinues(true).build());
  }

  /** A table's whole map at that version, if it need not be made again. */
  synchronized Optional<ShardMapDelta> whole(long table, long version) {
    return find(it -> it.isWhole() && it.schema().getId() == table && it.version() == version)
        .map(Kept::news);
  }

  private synchronized Kept shelve(ShardMapDelta news) {
    Optional<Kept> present =
        find(
            it ->
                it.since() == news.since()
                    && it.version() == news.version()
                    && it.schema().getId() == news.schema().getId());
    if (present.isPresent()) {
      return read(present.get().ticket(), present.get().news());
    }
    bytes += news.bytes();
    while (!kept.isEmpty() && (bytes > MOST_BYTES || isUnread(kept.firstEntry().getValue()))) {
      bytes -= kept.pollFirstEntry().getValue().news().bytes();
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

  private static WatchMapReply.Builder pageOf(Kept kept, int page) {
    WatchMapReply.Builder reply = kept.news().heading().addPages(kept.news().pages().get(page));
    if (page + 1 < kept.news().pages().size()) {
      reply.getRestBuilder().setTicket(kept.ticket()).setPage(page + 1);
    }
    return reply;
  }
}
