package io.refloat.coordinator.api;

import static java.util.Objects.requireNonNull;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Table;
import io.refloat.environment.Environment;
import io.refloat.procedure.Engine;
import io.refloat.procedure.View;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Clients follow the shard map. Each hears of a change as soon as it is durable, and is sent only
 * the shards that changed, however far behind it is and whichever coordinator it asked before.
 */
public final class MapService {
  /** While the map keeps changing, followers are paced so that together they cost no more. */
  private static final int REPLIES_PER_SECOND = 20_000;

  private static final int NEWS_KEPT = 8;

  private final Engine<ClusterState, Change, Effect> engine;
  private final Environment environment;
  private final AtomicInteger followers = new AtomicInteger();

  // Guarded by this: for each table whose whole map is being fetched, those who came since.
  private final Map<String, List<CompletableFuture<WatchMapReply>>> newcomers = new HashMap<>();

  // On the core's thread.
  private final Deque<MapNews> recent = new ArrayDeque<>();

  public MapService(Engine<ClusterState, Change, Effect> engine, Environment environment) {
    this.engine = engine;
    this.environment = environment;
  }

  public CompletableFuture<WatchMapReply> watch(WatchMapRequest request) {
    Requests.name("table", request.getTable());
    if (request.getKnownTableId() == 0) {
      return wholeMap(request.getTable());
    }
    var turn = new CompletableFuture<WatchMapRequest>();
    var pause = Duration.ofMillis(followers.incrementAndGet() * 1_000L / REPLIES_PER_SECOND);
    if (pause.isZero()) {
      turn.complete(request);
    } else {
      environment.after(pause, () -> turn.complete(request));
    }
    return turn.thenCompose(this::follow).whenComplete((_, _) -> followers.decrementAndGet());
  }

  private CompletableFuture<WatchMapReply> follow(WatchMapRequest request) {
    return engine
        .watch(
            request.getTable(),
            AdminService.waitOf(request.getWaitMillis()),
            view -> hasNews(view.state(), request),
            view -> serving(view.state(), request.getTable()).map(it -> news(view, it, request)))
        .thenCompose(news -> news.orElseThrow(() -> unknown(request)).reply(environment));
  }

  /**
   * Picking out a whole map takes time, so those who ask meanwhile share the next. They cannot
   * share this one: it may be older than something that they have seen.
   */
  private CompletableFuture<WatchMapReply> wholeMap(String table) {
    var reply = new CompletableFuture<WatchMapReply>();
    synchronized (this) {
      List<CompletableFuture<WatchMapReply>> waiting = newcomers.get(table);
      if (waiting != null) {
        waiting.add(reply);
        return reply;
      }
      newcomers.put(table, new ArrayList<>());
    }
    fetchWhole(table, List.of(reply));
    return reply;
  }

  private void fetchWhole(String table, List<CompletableFuture<WatchMapReply>> callers) {
    follow(WatchMapRequest.newBuilder().setTable(table).build())
        .whenComplete(
            (map, failure) -> {
              for (CompletableFuture<WatchMapReply> caller : callers) {
                if (failure == null) {
                  caller.complete(map);
                } else {
                  caller.completeExceptionally(failure);
                }
              }
              List<CompletableFuture<WatchMapReply>> next = takeNewcomers(table);
              if (!next.isEmpty()) {
                fetchWhole(table, next);
              }
            });
  }

  private synchronized List<CompletableFuture<WatchMapReply>> takeNewcomers(String table) {
    List<CompletableFuture<WatchMapReply>> next = requireNonNull(newcomers.remove(table));
    if (!next.isEmpty()) {
      newcomers.put(table, new ArrayList<>());
    }
    return next;
  }

  private static boolean hasNews(ClusterState state, WatchMapRequest request) {
    return serving(state, request.getTable())
        .map(table -> table.mapVersion() != knownVersion(table, request))
        .orElse(true);
  }

  private MapNews news(View<ClusterState> view, Table table, WatchMapRequest request) {
    long since = knownVersion(table, request);
    for (MapNews news : recent) {
      if (news.isLatestOf(table, since)) {
        return news;
      }
    }
    recent.addFirst(new MapNews(view.state(), table, since));
    if (recent.size() > NEWS_KEPT) {
      recent.removeLast();
    }
    return recent.getFirst();
  }

  /** 0 if the client knows nothing of this table, or what cannot be from this cluster. */
  private static long knownVersion(Table table, WatchMapRequest request) {
    long known = request.getKnownVersion();
    boolean sameTable = request.getKnownTableId() == table.id().value();
    return sameTable && known > 0 && known <= table.mapVersion() ? known : 0;
  }

  private static Optional<Table> serving(ClusterState state, String name) {
    return state.tableNamed(name).filter(table -> table.stage() == Table.Stage.SERVING);
  }

  private static StatusRuntimeException unknown(WatchMapRequest request) {
    return Status.NOT_FOUND
        .withDescription("there is no table '" + request.getTable() + "'")
        .asRuntimeException();
  }
}
