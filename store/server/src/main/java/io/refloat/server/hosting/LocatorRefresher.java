package io.refloat.server.hosting;

import com.google.protobuf.ByteString;
import io.refloat.environment.Environment;
import io.refloat.protocol.control.MovedFile;
import io.refloat.shard.Shard;
import io.refloat.shard.model.FileRef;
import io.refloat.storage.Locator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Goes slowly round the server's files, and asks storage where each lies now. Its readers then
 * know, and so does the coordinator's record, from which the next owner opens the file. So the
 * lookups that repair makes necessary are made in quiet times, and not when a rack has just been
 * lost.
 */
public final class LocatorRefresher {
  /** One call's worth. A round of 400 shards with five files each takes eight turns. */
  private static final int FILES_A_TURN = 256;

  private final HostedShards shards;
  private final HostingContext host;
  private final Duration betweenTurns;
  private final Queue<HostedShardId> round = new ArrayDeque<>();

  private record Asked(HostedShardId shard, FileRef file, CompletableFuture<Locator> locator) {}

  private LocatorRefresher(HostedShards shards, HostingContext host, Duration betweenTurns) {
    this.shards = shards;
    this.host = host;
    this.betweenTurns = betweenTurns;
  }

  /** It runs until the incarnation ends. */
  public static void start(HostedShards shards, HostingContext host, Duration betweenTurns) {
    host.lifetime()
        .start("refresh-locators", new LocatorRefresher(shards, host, betweenTurns)::run);
  }

  private void run() throws InterruptedException {
    Environment environment = host.lifetime().environment();
    // Servers that started together must not keep asking together.
    environment.sleep(Duration.ofNanos(environment.random().nextLong(betweenTurns.toNanos())));
    while (!host.lifetime().isOver()) {
      environment.sleep(betweenTurns);
      List<MovedFile> moved = movedAmong(askForTheNext());
      if (!moved.isEmpty()) {
        host.reports().reportMoves(moved);
      }
    }
  }

  private List<Asked> askForTheNext() {
    if (round.isEmpty()) {
      shards.all().forEach(shard -> round.add(shard.id()));
    }
    var asked = new ArrayList<Asked>();
    while (asked.size() < FILES_A_TURN && !round.isEmpty()) {
      HostedShardId id = round.remove();
      HostedShard hosted = shards.find(id);
      Shard shard = hosted == null ? null : hosted.serving();
      if (shard != null) {
        shard.relocateFiles().forEach((file, locator) -> asked.add(new Asked(id, file, locator)));
      }
    }
    return asked;
  }

  private static List<MovedFile> movedAmong(List<Asked> asked) throws InterruptedException {
    var moved = new ArrayList<MovedFile>();
    for (Asked each : asked) {
      Locator now;
      try {
        now = each.locator().get();
      } catch (ExecutionException e) {
        throw new IllegalStateException("relocating a file never fails", e);
      }
      if (!now.equals(each.file().locator())) {
        moved.add(
            MovedFile.newBuilder()
                .setShardId(each.shard().value())
                .setPath(each.file().path().name())
                .setLocator(ByteString.copyFrom(now.toBytes()))
                .build());
      }
    }
    return moved;
  }
}
