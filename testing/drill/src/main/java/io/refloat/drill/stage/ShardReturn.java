package io.refloat.drill.stage;

import com.google.protobuf.ByteString;
import io.refloat.client.OperationRequest;
import io.refloat.client.ShardInfo;
import io.refloat.drill.history.RangeIndex;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Load;
import io.refloat.drill.stage.Session.Holding;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives servers that were evicted their shards again, which the balancer does only in minutes. */
public final class ShardReturn {
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private ShardReturn() {}

  /** Waits until the coordinator counts each of these servers as live. */
  public static void awaitLive(Session session, List<String> names) throws InterruptedException {
    Stage.await(
        names + " are live",
        LOOK_EVERY,
        () ->
            session.liveServers().stream().map(ServerStatus::getName).toList().containsAll(names));
  }

  /** Waits until each server is live, and moves to it the shards that begin in its holding. */
  public static void restore(Session session, List<Holding> holdings) throws InterruptedException {
    awaitLive(session, holdings.stream().map(Holding::server).toList());
    List<ShardInfo> shards = session.load().shards();
    var moves = new ArrayList<CompletableFuture<Long>>();
    for (Holding holding : holdings) {
      var held = new RangeIndex(holding.shards());
      for (ShardInfo shard : shards) {
        RowRange rows = Load.rowsOf(shard);
        boolean there = shard.server() != null && shard.server().getName().equals(holding.server());
        if (!there && held.indexOf(rows.first()) >= 0) {
          ByteString key = ByteString.copyFrom(rows.startKey());
          moves.add(
              session
                  .admin()
                  .submitAsync(OperationRequest.moveShard(session.table(), key, holding.server())));
        }
      }
    }
    moves.forEach(move -> session.admin().await(move.join()));
  }
}
