package io.refloat.drill.stage;

import io.refloat.client.OperationRequest;
import io.refloat.drill.DrillRun;
import io.refloat.drill.load.Shares;
import io.refloat.drill.load.Skew;
import io.refloat.drill.load.Writers;
import io.refloat.protocol.admin.ServerStatus;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Gives a new table the files of an old one. Size tiers leave an old shard with one large file and
 * several ever smaller ones, so the rows come in ever smaller fills, with a flush after each.
 */
public final class DataAtRest {
  private static final int MOST_MB = 1 << 20;

  /** The first four are each well over all that follow, and three are too few for a compaction. */
  private static final List<Double> PARTS = List.of(0.62, 0.245, 0.09, 0.033, 0.004, 0.004, 0.004);

  /**
   * A shard then gets all of a fill at once, and flushes it as one file however short memory is.
   */
  private static final Writers SHARD_BY_SHARD = new Writers(32, 250, true);

  private DataAtRest() {}

  public static void requireSize(int mbPerServer) {
    if (mbPerServer < 0 || mbPerServer > MOST_MB) {
      throw new IllegalArgumentException(
          "the data of a server is from 0 to %d MB, not %d".formatted(MOST_MB, mbPerServer));
    }
  }

  /** All members call it together. The rows are spread unevenly over each server's shards. */
  public static void build(DrillRun run, Session session, int mbPerServer, int rowBytes)
      throws InterruptedException {
    if (mbPerServer == 0) {
      return;
    }
    var random = new SplittableRandom(run.seed() ^ mbPerServer);
    List<ServerStatus> servers = session.liveServers();
    List<Shares> shares =
        session.holdingsOf(servers).stream()
            .filter(holding -> !holding.shards().isEmpty())
            .map(holding -> Skew.LOG_NORMAL.over(holding.shards(), random))
            .toList();
    double rowsEach = (double) ((long) mbPerServer << 20) / rowBytes;
    for (double part : PARTS) {
      long rows = (long) Math.ceil(rowsEach * part);
      run.step("putting %,d rows at rest on each of %d servers".formatted(rows, shares.size()));
      session.load().fill(shares, rows, rowBytes, SHARD_BY_SHARD);
      session.team().fromFirst("the flush", Long.class, () -> flush(session));
    }
  }

  private static long flush(Session session) {
    return session.admin().run(OperationRequest.flushTable(session.table())).getId();
  }
}
