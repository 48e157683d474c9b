package io.refloat.drill.rackloss;

import com.google.common.base.Preconditions;
import io.refloat.drill.DrillRun;
import io.refloat.drill.load.Shares;
import io.refloat.drill.load.Writers;
import io.refloat.drill.members.Stragglers;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Builds up unflushed log on servers, by writing to them while their flushes are held back. */
final class Backlog {
  /** Tidewell's cells are tiny: 20 million edits to 2 GB of log. */
  private static final long EDITS_PER_MB_AT_TIDEWELL = Math.ceilDiv(20_000_000, 2_048);

  private static final int ROUNDS = 12;

  /** A node of a local cluster may start with a heap of this size. */
  private static final int LEAST_HEAP_MB = 256;

  /** On a cluster that somebody else set up, so that a wrong setting shows early. */
  private static final int FEWEST_ROUNDS_OUTSIDE = 6;

  /** Once nine tenths of the servers are full. */
  private static final int ROUNDS_FOR_THE_LAST = 2;

  private static final int TRIES = 3;
  private static final int WRITERS_PER_SERVER = 64;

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

  /** One server between two rounds. */
  record Gauge(boolean answered, long edits, long rowsLacking) {}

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

  /** A flush in the {@code first} log of a cluster that somebody else set up ends the drill. */
  Built build(boolean first) throws InterruptedException {
    var random = new SplittableRandom(~run.seed());
    var shares = new ArrayList<Shares>();
    var lostShares = new ArrayList<Shares>();
    for (Holding holding : session.holdingsOf(carriers)) {
      Shares own = plan.log().skew().over(holding.shards(), random);
      if (site.lostNodes().contains(holding.server())) {
        if (own.ranges().isEmpty() && isOutside()) {
          shares.add(own);
          continue;
        }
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
    long written = fill(shares, first);
    long took = session.team().max("the time of the fill", session.load().now() - from);
    return new Built(
        lostShares,
        Units.perSecond(written, Duration.ofNanos(took)),
        before.flatMap(earlier -> site.usage().map(now -> now.minus(earlier))));
  }

  /** Fills in rounds, each sized by what the rows so far have really taken in the log. */
  private long fill(List<Shares> shares, boolean first) throws InterruptedException {
    int rowBytes = rowBytes();
    long most = isOutside() ? wantedBytes() / rowBytes / FEWEST_ROUNDS_OUTSIDE : Long.MAX_VALUE;
    List<Long> rows = Collections.nCopies(carriers.size(), wantedBytes() / rowBytes / 20 + 1);
    List<Gauge> before = look();
    long written = 0;
    int extraRounds = 0;
    for (int round = 0; round < ROUNDS && extraRounds <= ROUNDS_FOR_THE_LAST; round++) {
      long added = write(shares, rows, rowBytes, extraRounds > 0);
      written += added;
      List<Gauge> after = look();
      if (hasFlushed(before, added, after) && (first || !isOutside())) {
        // A local cluster flushes only if it was not started for the drill. The figures show that.
        Preconditions.checkState(
            !isOutside(),
            "a server that is to build up log has flushed; start it with --flush-memory-mb,"
                + " --flush-log-mb and --flush-shard-mb well above the log, and a heap to match");
        break;
      }
      before = after;
      List<Long> lacking =
          IntStream.range(0, carriers.size())
              .mapToObj(it -> shares.get(it).ranges().isEmpty() ? 0 : after.get(it).rowsLacking())
              .toList();
      long unfinished = lacking.stream().filter(it -> it > 0).count();
      if (isOutside()) {
        extraRounds += unfinished <= carriers.size() / 10 ? 1 : 0;
      }
      if (unfinished == 0) {
        break;
      }
      rows = lacking.stream().map(it -> Math.min(it, most)).toList();
    }
    return written;
  }

  /** Outside, what a slow member leaves is dealt out again in the next round. */
  private long write(List<Shares> shares, List<Long> rows, int rowBytes, boolean forTheLast)
      throws InterruptedException {
    int servers = (int) rows.stream().filter(it -> it > 0).count();
    run.step(
        "writing up to %,d rows to each of %d servers".formatted(Collections.max(rows), servers));
    int threads = Math.ceilDiv(WRITERS_PER_SERVER * servers, session.team().size());
    var writers =
        new Writers(Math.min(threads, Writers.BATCHED.threads()), Writers.BATCHED.batchRows());
    var stragglers = new Stragglers(session.team());
    long end = session.load().now() + site.patience().toNanos();
    BooleanSupplier enough =
        () -> stragglers.getAsBoolean() || (forTheLast && session.load().now() > end);
    return session.load().fill(shares, rows, rowBytes, writers, enough);
  }

  /** Whatever the settings, a few hot shards flush for the sake of their reads. */
  private static boolean hasFlushed(List<Gauge> before, long added, List<Gauge> after) {
    return after.stream().allMatch(Gauge::answered)
        && editsOf(after) < (editsOf(before) + added) / 10 * 9;
  }

  private List<Gauge> look() throws InterruptedException {
    return session
        .team()
        .gather("the backlog", Gauge.class, session.team().isFirst() ? inspect() : List.of());
  }

  /** A server that has been evicted has lost its shards, so nothing more is written for it. */
  private List<Gauge> inspect() {
    List<InspectReply> servers =
        isOutside() ? askTheLiving() : session.inspector().requireAll(carriers);
    long bytes = servers.stream().mapToLong(InspectReply::getUnflushedBytes).sum();
    long unsplit = servers.stream().mapToLong(InspectReply::getUnsplitBytes).sum();
    long least = servers.stream().mapToLong(InspectReply::getUnflushedBytes).min().orElse(0);
    run.step(
        "%d of %d servers answer, and hold %,d MB of log (%,d MB unsplit); the least has %,d"
            .formatted(servers.size(), carriers.size(), bytes >> 20, unsplit >> 20, least >> 20));
    if (plan.log().unsplit() && isOutside() && unsplit < bytes / 10 * 9) {
      throw new IllegalStateException(
          "the log is being split ahead; start the servers with --split-ahead-kb=0");
    }
    var byName = new HashMap<String, Gauge>();
    for (InspectReply it : servers) {
      byName.put(
          it.getName(), new Gauge(true, it.getUnflushedEdits(), Math.max(rowsLacking(it), 0)));
    }
    var silent = new Gauge(false, 0, 0);
    return carriers.stream().map(it -> byName.getOrDefault(it.getName(), silent)).toList();
  }

  /** Only the coordinator's word counts as death. A call may fail for this member's own reasons. */
  private List<InspectReply> askTheLiving() {
    var replies = new ArrayList<InspectReply>();
    var missing = new ArrayList<>(carriers);
    for (int tries = 0; tries < TRIES && !missing.isEmpty(); tries++) {
      List<Long> live = session.liveServers().stream().map(ServerStatus::getIncarnation).toList();
      missing.removeIf(it -> !live.contains(it.getIncarnation()));
      for (InspectReply reply : session.inspector().survey(missing, site.patience())) {
        replies.add(reply);
        missing.removeIf(it -> it.getIncarnation() == reply.getIncarnation());
      }
    }
    return replies;
  }

  private static long editsOf(List<Gauge> servers) {
    return servers.stream().mapToLong(Gauge::edits).sum();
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
    long bytesPerEdit = edits == 0 ? rowBytes() : Math.max(server.getUnflushedBytes() / edits, 1);
    long bytesLacking = wantedBytes() - server.getUnflushedBytes();
    return Math.max(wantedEdits - edits, Math.ceilDiv(bytesLacking, bytesPerEdit));
  }

  private long wantedBytes() {
    return (long) plan.log().mb() << 20;
  }

  private int rowBytes() {
    return plan.shape().load(run.seed()).withSchema(plan.schema()).bulkRowBytes();
  }
}
