package io.refloat.coordinator.shardmap;

import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.admin.WatchMapReply;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Lets only a few clients at a time fetch a long map. If thousands shared the link, each reply
 * would come after its caller had given up, and news of a recovery would wait behind them all. The
 * others wait in order, and are then told to come again. For any thread.
 */
final class MapDownloads {
  /** With a reply each on its way, these fill 25 Gbit/s over a round trip of 3 ms. */
  private static final int AT_ONCE = 64;

  /** For a turn, and for the call for the next page. Well within a client's timeout. */
  private static final Duration PATIENCE = Timeouts.DEFAULT.silence();

  private final Environment environment;

  // Guarded by this. Nothing is completed while it is held.
  private final Map<Long, Environment.Alarm> running = new HashMap<>();
  private final SequencedSet<Turn> waiting = new LinkedHashSet<>();
  private long lastDownload;

  /** Gives the number of a download. */
  private static final class Turn {
    final CompletableFuture<Long> begun = new CompletableFuture<>();
  }

  MapDownloads(Environment environment) {
    this.environment = environment;
  }

  /** The first reply of a whole map, once it may be sent. */
  CompletableFuture<WatchMapReply> admit(WatchMapReply first) {
    if (!first.hasRest()) {
      return CompletableFuture.completedFuture(first);
    }
    var turn = new Turn();
    synchronized (this) {
      waiting.add(turn);
    }
    Environment.Alarm refusal = environment.after(PATIENCE, () -> refuse(turn));
    admitNext();
    return turn.begun.thenApply(
        download -> {
          refusal.cancel();
          return first.toBuilder()
              .setRest(first.getRest().toBuilder().setDownload(download))
              .build();
        });
  }

  /** A further reply is being sent. */
  void goesOn(long download, boolean isLast) {
    synchronized (this) {
      Environment.Alarm expiry = running.remove(download);
      if (expiry == null) {
        return;
      }
      expiry.cancel();
      if (!isLast) {
        count(download);
      }
    }
    admitNext();
  }

  private void admitNext() {
    Turn turn;
    long download;
    synchronized (this) {
      if (waiting.isEmpty() || running.size() >= AT_ONCE) {
        return;
      }
      turn = waiting.removeFirst();
      download = ++lastDownload;
      count(download);
    }
    turn.begun.complete(download);
  }

  private void count(long download) {
    running.put(download, environment.after(PATIENCE, () -> goesOn(download, true)));
  }

  private void refuse(Turn turn) {
    int others;
    synchronized (this) {
      if (!waiting.remove(turn)) {
        return;
      }
      others = waiting.size() + running.size();
    }
    turn.begun.completeExceptionally(
        Status.RESOURCE_EXHAUSTED
            .withDescription(
                others + " other clients are fetching shard maps; ask again in a moment")
            .asRuntimeException());
  }
}
