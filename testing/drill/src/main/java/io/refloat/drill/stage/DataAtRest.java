package io.refloat.drill.stage;

import io.refloat.client.OperationRequest;
import io.refloat.drill.DrillRun;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.RowStyle;
import io.refloat.drill.load.Shares;
import io.refloat.drill.load.Skew;
import io.refloat.drill.load.Writers;
import io.refloat.drill.members.Stragglers;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.Collections;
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

  /** A fill costs by its rows, and what is at rest by its bytes. So large fills have large rows. */
  private static final int LARGEST_ROW_BYTES = 1_000;

  /** On average. With fewer, the skew would leave many a shard without a file. */
  private static final int FEWEST_ROWS_PER_SHARD = 16;

  private static final int BATCH_ROWS = 1_000;
  private static final int WRITERS_PER_SERVER = 3;
  private static final int MOST_WRITERS = 128;

  private DataAtRest() {}

  public static void requireSize(int mbPerServer) {
    if (mbPerServer < 0 || mbPerServer > MOST_MB) {
      throw new IllegalArgumentException(
          "the data of a server is from 0 to %d MB, not %d".formatted(MOST_MB, mbPerServer));
    }
  }

  /** Without this, servers would merge the files of any shard under some megabytes. */
  public static Tuning keepingItsFiles(Tuning tuning, int mbPerServer) {
    return mbPerServer == 0
        ? tuning
        : tuning.withArguments(
            it -> it.role() == Role.SERVER, "--uncompacted-files=" + PARTS.size());
  }

  /** All members call it together. The rows are spread unevenly over each server's shards. */
  public static void build(
      DrillRun run, Session session, List<ServerStatus> servers, int mbPerServer, LoadPlan load)
      throws InterruptedException {
    fillAndFlush(run, session, servers, mbPerServer, load, false);
  }

  /** The same, but it waits for no slow member. Gives the share of the bytes that were written. */
  public static double buildInHaste(
      DrillRun run, Session session, List<ServerStatus> servers, int mbPerServer, LoadPlan load)
      throws InterruptedException {
    return fillAndFlush(run, session, servers, mbPerServer, load, true);
  }

  private static double fillAndFlush(
      DrillRun run,
      Session session,
      List<ServerStatus> servers,
      int mbPerServer,
      LoadPlan load,
      boolean inHaste)
      throws InterruptedException {
    if (mbPerServer == 0) {
      return 1;
    }
    var random = new SplittableRandom(run.seed() ^ mbPerServer);
    List<Shares> shares =
        session.holdingsOf(servers).stream()
            .filter(holding -> !holding.shards().isEmpty())
            .map(holding -> Skew.LOG_NORMAL.over(holding.shards(), random))
            .toList();
    // A shard then gets all of a fill at once, and flushes it as one file however short memory is.
    int threads = Math.min(WRITERS_PER_SERVER * servers.size(), MOST_WRITERS);
    var writers = new Writers(threads, BATCH_ROWS, Writers.Order.BY_KEY_IN_STRETCHES);
    long shards = shares.stream().mapToLong(it -> it.ranges().size()).sum();
    long fewestRows = Math.ceilDiv(FEWEST_ROWS_PER_SHARD * shards, shares.size());
    long wantedBytes = 0;
    long writtenBytes = 0;
    for (double part : PARTS) {
      long bytes = (long) (((long) mbPerServer << 20) * part);
      int rowBytes = rowBytes(load, bytes / fewestRows);
      long rows = Math.max(bytes / rowBytes, fewestRows);
      run.step(
          "putting %,d rows of %d bytes at rest on each of %d servers"
              .formatted(rows, rowBytes, shares.size()));
      List<Long> ofEach = Collections.nCopies(shares.size(), rows);
      long written =
          inHaste
              ? session
                  .load()
                  .fill(shares, ofEach, rowBytes, writers, new Stragglers(session.team()))
              : session.load().fill(shares, rows, rowBytes, writers);
      wantedBytes += rows * servers.size() * rowBytes;
      writtenBytes += written * rowBytes;
      run.step("wrote %,d rows; flushing".formatted(written));
      long from = session.load().now();
      session.team().fromFirst("the flush", Long.class, () -> flush(run, session));
      Duration took = Duration.ofNanos(session.load().now() - from);
      run.step("flushed %,d shards, %,d a second".formatted(shards, Units.perSecond(shards, took)));
    }
    long files =
        session
            .team()
            .fromFirst("the files", Long.class, () -> session.admin().status().getFiles());
    run.step("those shards have %.1f files each".formatted((double) files / shards));
    return (double) writtenBytes / wantedBytes;
  }

  private static int rowBytes(LoadPlan load, long most) {
    int usual = load.bulkRowBytes();
    return load.schema().rows() == RowStyle.METRICS
        ? usual
        : Math.clamp(most, usual, Math.max(usual, LARGEST_ROW_BYTES));
  }

  private static long flush(DrillRun run, Session session) {
    return Commentary.run(run, session.admin(), OperationRequest.flushTable(session.table()));
  }
}
