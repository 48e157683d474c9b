package io.refloat.client.routing;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.environment.Backoff;
import io.refloat.environment.Callbacks;
import io.refloat.environment.Environment;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.table.TableSchema;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link ShardMap} up to date, with one watch at a time, until the table is not found. */
final class ShardMapWatcher {
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(32), Duration.ofSeconds(1));

  /** Longer news would keep a thread of the network from the servers' answers. */
  private static final int MOST_BYTES_IN_PLACE = 8 << 10;

  /** The router, as far as it cares about maps. Called only in its turns. */
  interface Listener {
    boolean isClosed();

    /** The number that the next request will get. */
    long nextNumber();

    void displaced(List<Request> requests);

    /** Called outside any turn. */
    void heard(TableSchema schema);

    /** This client may not read rows. */
    void denied(ShardMap map);

    /** There is no such table, as asked before request number {@code askedBelow} came. */
    void notFound(ShardMap map, long askedBelow);
  }

  private final ShardMap map;
  private final MapWatches watches;
  private final Environment environment;
  private final CombiningLock turns;
  private final Listener listener;

  /** In a row. Used by one watch at a time. */
  private int refusals;

  ShardMapWatcher(
      ShardMap map,
      MapWatches watches,
      Environment environment,
      CombiningLock turns,
      Listener listener) {
    this.map = map;
    this.watches = watches;
    this.environment = environment;
    this.turns = turns;
    this.listener = listener;
  }

  /** Called in a turn. */
  void ask() {
    if (listener.isClosed()) {
      return;
    }
    WatchMapRequest request = map.whatIsKnown().build();
    long askedBelow = listener.nextNumber();
    turns.afterwards(
        () ->
            Callbacks.whenDone(
                MapUpdate.fetch(request, watches::watch),
                (news, failure) -> heard(askedBelow, news, failure)));
  }

  private void heard(long askedBelow, @Nullable MapUpdate news, @Nullable Throwable failure) {
    if (news == null) {
      failed(askedBelow, Status.fromThrowable(Objects.requireNonNull(failure)).getCode());
    } else if (news.pages().stream().mapToLong(ByteString::size).sum() > MOST_BYTES_IN_PLACE) {
      environment.startDedicated("update-map", () -> apply(askedBelow, news));
    } else {
      apply(askedBelow, news);
    }
  }

  private void apply(long askedBelow, MapUpdate news) {
    try {
      listener.heard(news.schema());
      map.update(news, step -> turns.take(() -> listener.displaced(step.take())));
    } catch (RuntimeException | Error e) {
      failed(askedBelow, Status.Code.INTERNAL);
      throw e;
    }
    refusals = 0;
    turns.take(this::ask);
  }

  private void failed(long askedBelow, Status.Code code) {
    if (code == Status.Code.NOT_FOUND || code == Status.Code.INVALID_ARGUMENT) {
      turns.take(() -> listener.notFound(map, askedBelow));
    } else if (code == Status.Code.PERMISSION_DENIED) {
      turns.take(() -> listener.denied(map));
    } else {
      // A call that found no coordinator has waited already, and burdened none.
      refusals = code == Status.Code.DEADLINE_EXCEEDED ? 0 : refusals + 1;
      environment.after(BACKOFF.after(refusals, environment.random()), () -> turns.take(this::ask));
    }
  }
}
