package io.refloat.drill.rackloss;

import io.refloat.drill.DrillRun;
import io.refloat.drill.load.Shares;
import io.refloat.drill.load.Writers;
import io.refloat.drill.rackloss.RackLossPlan.Fault;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Session.Holding;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Units;
import io.refloat.drill.stage.Usage;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.control.InspectReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** Builds up unflushed log on servers, by writing to them while their flushes are held back. */
final class Backlog {
  /** Tidewell's cells are tiny: 20 million edits to 2 GB of log. */
  private static final long EDITS_PER_MB_AT_TIDEWELL = Math.ceilDiv(20_000_000, 2_048);

  private static final int ROUNDS = 12;

  /** A node of a local cluster may start with a heap of this size. */
  private static final int LEAST_HEAP_MB = 256;

  /** On a cluster that somebody else set up, so that a wrong setting shows early. */
  private static final int FEWEST_ROUNDS_OUTSIDE = 6;

  private final DrillRun run;
  private final RackLossPlan plan;
  private final Site site;
  private final Session session;
  private final List<ServerStatus> carriers;

  /**
   * What was built.
   *
   * @param lostShares how each lost server's rows were spread over its shards
   */
  record Built(List<Shares> lostShares, long writesPerS, Optional<Usage> usage) {}

  /** Builds it on those of {@code servers} that the shape gives a log. */
  Backlog(DrillRun run, RackLossPlan plan, Site site, List<ServerStatus> servers) {
    this.run = run;
    this.plan = plan;
    this.site = site;
    session = site.session();
    carriers = servers.stream().filter(it -> allCarry(plan) || site.isDoomed(it)).toList();
  }

  private static boolean allCarry(RackLossPlan plan) {
    return plan.shape() == Shape.SMALL;
  }

  /**
   * The only settings that differ from the shipped ones: room for the log, no flush of it, speed in
   * writing it, and if the plan says so no splitting ahead.
   */
  static Tuning tuning(RackLossPlan plan, List<Node> lost) {
    Predicate<Node> carries =
        node -> node.role() == Role.SERVER && (allCarry(plan) || lost.contains(node));
    long roomMb = 2L * plan.log().mb() + (plan.shape() == Shape.TINY ? 96 : 384);
    Tuning roomy =
        Tuning.DEFAULTS
            .withJvmOptions(carries, "-Xmx" + Math.max(2 * roomMb, LEAST_HEAP_MB) + "m")
            .withArguments(
                carries,
                "--flush-memory-mb=" + roomMb,
                "--flush-log-mb=" + roomMb,
                "--flush-shard-mb=" + roomMb);
    Tuning quick = plan.shape().hasTidewellsShare() ? quickToFill(roomy, carries) : roomy;
    return plan.log().unsplit()
        ? quick.withArguments(node -> node.role() == Role.SERVER, "--split-ahead-kb=0")
        : quick;
  }

  /**
   * A crowded machine gives each server few processors and no optimising compiler, but here two
   * servers take the whole fill. Both are lost, so the recovery gains nothing by this.
   */
  private static Tuning quickToFill(Tuning tuning, Predicate<Node> carries) {
    return tuning.withJvmOptions(
        carries,
        "-XX:TieredStopAtLevel=4",
        // Their heaps grow by gigabytes, and touching each step would lengthen a pause.
        "-XX:-AlwaysPreTouch",
        "-XX:ActiveProcessorCount=8",
        "-Dio.netty.eventLoopThreads=4");
  }

  Built build(WarmUp warmUp) throws InterruptedException {
    var random = new SplittableRandom(~run.seed());
    var shares = new ArrayList<Shares>();
    var lostShares = new ArrayList<Shares>();
    for (Holding holding : session.holdingsOf(carriers)) {
      Shares own = plan.log().skew().over(holding.shards(), random);
      if (site.lostNodes().contains(holding.server())) {
        if (own.ranges().isEmpty()) {
          throw new IllegalStateException(holding.server() + " was given no shard to lose");
        }
        own = plan.log().hotShardPercent().map(own::withLargestAt).orElse(own);
        lostShares.add(own);
      }
      shares.add(own);
    }
    Optional<Usage> before = site.usage();
    long from = session.load().now();
    long written = fill(shares, warmUp);
    long took = session.team().max("the time of the fill", session.load().now() - from);
    return new Built(
        lostShares,
        Units.perSecond(written, Duration.ofNanos(took)),
        before.flatMap(earlier -> site.usage().map(now -> now.minus(earlier))));
  }

  /**
   * Fills in rounds, each sized by what the rows so far have really taken in the log. On machines
   * that are paid for, the warm-up overlaps the last of them.
   */
  private long fill(List<Shares> shares, WarmUp warmUp) throws InterruptedException {
    int rowBytes = plan.shape().load(run.seed()).withSchema(plan.schema()).bulkRowBytes();
    long most = isOutside() ? wantedBytes() / rowBytes / FEWEST_ROUNDS_OUTSIDE : Long.MAX_VALUE;
    long rows = wantedBytes() / rowBytes / 20 + 1;
    long written = 0;
    for (int round = 0; round < ROUNDS && rows > 0; round++) {
      run.step("writing %,d rows to each of %d servers".formatted(rows, carriers.size()));
      long before = session.team().fromFirst("the edits", Long.class, () -> editsOf(inspect()));
      long expected = before + rows * carriers.size();
      long from = session.load().now();
      written += session.load().fill(shares, rows, rowBytes, Writers.BATCHED);
      long lacking = session.team().fromFirst("the backlog", Long.class, () -> look(expected));
      if (isOutside()) {
        long nanosPerRow =
            session.team().max("the fill's pace", session.load().now() - from) / rows;
        warmUp.beginIfFillEndsIn(Duration.ofNanos(nanosPerRow * Math.max(lacking, 0)));
      }
      rows = Math.min(lacking, most);
    }
    return written;
  }

  /** Gives how many more rows each server is to get. */
  private long look(long expectedEdits) {
    List<InspectReply> servers = inspect();
    long bytes = servers.stream().mapToLong(InspectReply::getUnflushedBytes).sum();
    long unsplit = servers.stream().mapToLong(InspectReply::getUnsplitBytes).sum();
    long edits = editsOf(servers);
    run.step(
        "they hold %,d MB of log (%,d MB unsplit) and %,d edits"
            .formatted(bytes >> 20, unsplit >> 20, edits));
    // Whatever the settings, a few hot shards flush for the sake of their reads.
    boolean flushed = edits < expectedEdits / 10 * 9;
    if (flushed && isOutside()) {
      throw new IllegalStateException(
          "a server that is to build up log has flushed; start it with --flush-memory-mb,"
              + " --flush-log-mb and --flush-shard-mb well above the log, and a heap to match");
    }
    if (plan.log().unsplit() && isOutside() && unsplit < bytes / 10 * 9) {
      throw new IllegalStateException(
          "the log is being split ahead; start the servers with --split-ahead-kb=0");
    }
    // A local cluster flushes only if it was not started for the drill. The figures show that.
    return flushed ? 0 : servers.stream().mapToLong(this::rowsLacking).max().orElse(0);
  }

  private List<InspectReply> inspect() {
    return session.inspector().requireAll(carriers);
  }

  private static long editsOf(List<InspectReply> servers) {
    return servers.stream().mapToLong(InspectReply::getUnflushedEdits).sum();
  }

  private boolean isOutside() {
    return plan.loss().fault() == Fault.OUTSIDE;
  }

  private long rowsLacking(InspectReply server) {
    boolean tiny = plan.shape().hasTidewellsShare();
    long edits = server.getUnflushedEdits();
    // A server counts a change of many cells as one edit.
    int cells = plan.schema().rows().cellsPerRow();
    long wantedEdits = tiny ? plan.log().mb() * EDITS_PER_MB_AT_TIDEWELL / cells : 0;
    long bytesPerEdit = Math.max(server.getUnflushedBytes() / Math.max(edits, 1), 1);
    long bytesLacking = wantedBytes() - server.getUnflushedBytes();
    return Math.max(wantedEdits - edits, Math.ceilDiv(bytesLacking, bytesPerEdit));
  }

  private long wantedBytes() {
    return (long) plan.log().mb() << 20;
  }
}
