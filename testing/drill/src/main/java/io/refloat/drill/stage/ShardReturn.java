package io.refloat.drill.stage;

import com.google.protobuf.ByteString;
import io.refloat.client.OperationRequest;
import io.refloat.client.ShardInfo;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.RangeIndex;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Load;
import io.refloat.drill.stage.Session.Holding;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Gives servers that were evicted their shards again, which the balancer does only in minutes. */
public final class ShardReturn {
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final int SUBMITTED_AT_ONCE = 512;
  private static final int SECONDS_FOR_THE_LAST = 4;
  private static final int SECONDS_OF_A_STALL = 30;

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
    List<CompletableFuture<Long>> moves =
        movesTo(session, holdings).stream().map(session.admin()::submitAsync).toList();
    moves.forEach(move -> session.admin().await(move.join()));
  }

  /**
   * The same for those of the servers that are live. The last few moves, which are those of slow
   * machines, are left to end by themselves.
   */
  public static void restoreInHaste(DrillRun run, Session session, List<Holding> holdings)
      throws InterruptedException {
    List<String> live = session.liveServers().stream().map(ServerStatus::getName).toList();
    List<OperationRequest> moves =
        movesTo(session, holdings.stream().filter(it -> live.contains(it.server())).toList());
    run.step("  submitting %,d moves".formatted(moves.size()));
    var room = new Semaphore(SUBMITTED_AT_ONCE);
    for (OperationRequest move : moves) {
      room.acquire();
      session.admin().submitAsync(move).whenComplete((_, _) -> room.release());
    }
    room.acquire(SUBMITTED_AT_ONCE);
    int fewest = Integer.MAX_VALUE;
    for (int idleSeconds = 0; ; Thread.sleep(Duration.ofSeconds(1))) {
      ClusterStatus status = session.admin().status();
      int left = status.getRunningOperations() + status.getQueuedOperations();
      run.step("  %,d of %,d moves are left".formatted(left, moves.size()));
      boolean mostAreDone = left <= moves.size() / 20;
      idleSeconds = left < fewest && !mostAreDone ? 0 : idleSeconds + 1;
      fewest = Math.min(fewest, left);
      if (left == 0 || idleSeconds > (mostAreDone ? SECONDS_FOR_THE_LAST : SECONDS_OF_A_STALL)) {
        return;
      }
    }
  }

  private static List<OperationRequest> movesTo(Session session, List<Holding> holdings) {
    var homes = new HashMap<RowRange, String>();
    holdings.forEach(it -> it.shards().forEach(rows -> homes.put(rows, it.server())));
    var held = new RangeIndex(homes.keySet());
    var moves = new ArrayList<OperationRequest>();
    for (ShardInfo shard : session.load().shards()) {
      RowRange rows = Load.rowsOf(shard);
      int index = held.indexOf(rows.first());
      String home = index < 0 ? null : homes.get(held.ranges().get(index));
      if (home != null && (shard.server() == null || !shard.server().getName().equals(home))) {
        ByteString key = ByteString.copyFrom(rows.startKey());
        moves.add(OperationRequest.moveShard(session.table(), key, home));
      }
    }
    return moves;
  }
}
