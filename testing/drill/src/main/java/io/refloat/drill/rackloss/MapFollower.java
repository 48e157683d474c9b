package io.refloat.drill.rackloss;

import io.refloat.drill.history.RowRange;
import io.refloat.drill.stage.Session;
import io.refloat.environment.Environment;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.WatchMapRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Follows the map of the load's table as a client does, and keeps probes in step with it. */
final class MapFollower implements AutoCloseable {
  private static final Duration HELD_FOR = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration AGAIN_AFTER = Duration.ofMillis(50);

  private final ActiveCoordinator coordinator;
  private final Thread thread;
  private final CountDownLatch loaded = new CountDownLatch(1);

  // Guarded by this. In the order of their first news, so a parent comes before its children.
  private final Map<Long, Place> byShard = new LinkedHashMap<>();
  private List<Probe> probes = List.of();

  private record Place(RowRange rows, @Nullable String server) {}

  MapFollower(Session session) {
    coordinator =
        new ActiveCoordinator(session.coordinators(), session.network(), Environment.system());
    thread = Thread.ofPlatform().name("map-follower").daemon().start(() -> follow(session.table()));
  }

  /** Tells them of the map as it is, and of each change from now on. */
  void keepInStep(List<Probe> chosen) throws InterruptedException {
    if (!loaded.await(TIMEOUT.multipliedBy(2).toSeconds(), TimeUnit.SECONDS)) {
      throw new IllegalStateException("no coordinator gave the map of the drill's table");
    }
    synchronized (this) {
      probes = chosen;
      byShard.values().forEach(this::tell);
    }
  }

  private void follow(String table) {
    var request =
        WatchMapRequest.newBuilder()
            .setTable(table)
            .setAcceptsColumns(true)
            .setWaitMillis((int) HELD_FOR.toMillis());
    try {
      while (true) {
        try {
          MapUpdate news =
              MapUpdate.fetch(
                      request.build(),
                      page -> coordinator.call(AdminGrpc.getWatchMapMethod(), page, TIMEOUT))
                  .get();
          take(news, request);
        } catch (ExecutionException _) {
          Thread.sleep(AGAIN_AFTER);
        }
      }
    } catch (InterruptedException _) {
      // The loss is over.
    }
  }

  private synchronized void take(MapUpdate news, WatchMapRequest.Builder next) {
    if (news.hintNumber() != 0) {
      next.setHintNumber(news.hintNumber());
    } else if (news.schema().getId() != 0) {
      if (news.whole()) {
        byShard.clear();
      }
      news.pages().stream().map(MapPages::unpack).forEach(this::take);
      next.setKnownTableId(news.schema().getId()).setKnownVersion(news.version());
      loaded.countDown();
    }
  }

  private void take(MapPage page) {
    var names = new HashMap<Long, String>();
    page.getServersList().forEach(it -> names.put(it.getIncarnation(), it.getName()));
    for (ShardLocation shard : page.getShardsList()) {
      RowRange rows =
          page.getById()
              ? Objects.requireNonNull(byShard.get(shard.getShardId())).rows()
              : RowRange.ofKeys(
                  shard.getRange().getStart().toByteArray(),
                  shard.getRange().getEnd().toByteArray());
      var place = new Place(rows, names.get(shard.getIncarnation()));
      byShard.put(shard.getShardId(), place);
      tell(place);
    }
  }

  private void tell(Place place) {
    for (Probe probe : probes) {
      if (probe.server().getName().equals(place.server())) {
        probe.hold(place.rows());
      } else if (place.server() != null) {
        probe.release(place.rows());
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    coordinator.close();
  }
}
