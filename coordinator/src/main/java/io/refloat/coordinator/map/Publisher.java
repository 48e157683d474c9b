package io.refloat.coordinator.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.environment.Environment;
import io.refloat.procedure.Engine;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Answers the followers of every table, for one term. One that is nearly up to date is served by
 * the table's {@link Feed}. A newcomer, or one that is far behind or comes from another
 * coordinator, shares a read of the state, and joins the feed with its next call. For any thread.
 */
public final class Publisher {
  private final Engine<ClusterState, Change, Effect> engine;
  private final Environment environment;
  private final Shelf shelf;
  private final SharedReads reads;
  private final Pace pace;

  /** By the id of their table. Guarded by this. */
  private final Map<Long, Feed> feeds = new HashMap<>();

  public Publisher(Engine<ClusterState, Change, Effect> engine, Environment environment) {
    this.engine = engine;
    this.environment = environment;
    shelf = new Shelf(environment);
    reads = new SharedReads(engine, environment, shelf);
    pace = new Pace(environment);
  }

  public CompletableFuture<WatchMapReply> answer(WatchMapRequest request, Duration wait) {
    Optional<WatchMapReply> nextPage = shelf.resume(request.getFrom());
    if (nextPage.isPresent()) {
      return completedFuture(nextPage.get());
    }
    if (request.getKnownTableId() == 0 || request.getKnownVersion() <= 0) {
      return wholeMap(request);
    }
    return feedFor(request)
        .map(feed -> feed.next(request.getKnownVersion(), wait))
        .orElseGet(() -> completedFuture(Optional.empty()))
        .thenCompose(reply -> reply.isPresent() ? completedFuture(reply.get()) : catchUp(request));
  }

  private CompletableFuture<WatchMapReply> wholeMap(WatchMapRequest request) {
    return reads.whole(request.getTable()).thenApply(shelf::begin);
  }

  private CompletableFuture<WatchMapReply> catchUp(WatchMapRequest request) {
    return reads
        .since(request.getTable(), request.getKnownTableId(), request.getKnownVersion())
        .thenCompose(
            news -> {
              if (!news.isWhole()) {
                feedFrom(news);
              }
              // A version that the table never had is from some other cluster.
              return news.serves(request) ? completedFuture(shelf.begin(news)) : wholeMap(request);
            });
  }

  private synchronized Optional<Feed> feedFor(WatchMapRequest request) {
    return Optional.ofNullable(feeds.get(request.getKnownTableId()))
        .filter(feed -> feed.isOf(request.getTable()));
  }

  private synchronized void feedFrom(News news) {
    feeds.computeIfAbsent(news.schema().getId(), _ -> startFeed(news)).reached(news.version());
  }

  private Feed startFeed(News first) {
    var feed = new Feed(first, environment, shelf, pace);
    environment.start(
        "feed-map",
        () -> {
          try {
            feed.run(engine);
          } finally {
            forget(first.schema().getId());
          }
        });
    return feed;
  }

  private synchronized void forget(long table) {
    feeds.remove(table);
  }
}
