package io.refloat.drill.rackloss;

import io.refloat.drill.DrillRun;
import io.refloat.drill.load.Shares;
import io.refloat.drill.load.Writers;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Usage;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.control.InspectReply;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** Builds up unflushed log on servers, by writing to them while their flushes are held back. */
final class Backlog {
  /** Tidewell's cells are tiny: 20 million edits to 2 GB of log. */
  private static final long EDITS_PER_MB_AT_TIDEWELL = Math.ceilDiv(20_000_000, 2_048);

  private static final int ROUNDS = 10;

  private final RackLossPlan plan;
  private final List<Node> lost;
  private final Predicate<Node> carries;

  /**
   * What was built.
   *
   * @param lostShares how each lost server's rows were spread over its shards
   */
  record Built(List<Shares> lostShares, Usage usage) {}

  Backlog(RackLossPlan plan, List<Node> lost) {
    this.plan = plan;
    this.lost = lost;
    Predicate<Node> server = node -> node.role() == Role.SERVER;
    this.carries = plan.shape() == Shape.SMALL ? server : server.and(lost::contains);
  }

  /**
   * The only settings that differ from the shipped ones: room for the log, no flush of it, speed in
   * writing it, and if the plan says so no splitting ahead.
   */
  Tuning tuning() {
    long roomMb = 2L * plan.log().mb() + (plan.shape() == Shape.TINY ? 96 : 384);
    Tuning roomy =
        Tuning.DEFAULTS
            .withJvmOptions(carries, "-Xmx" + 2 * roomMb + "m")
            .withArguments(
                carries,
                "--flush-memory-mb=" + roomMb,
                "--flush-log-mb=" + roomMb,
                "--flush-shard-mb=" + roomMb);
    Tuning quick = plan.shape() == Shape.TWENTIETH ? quickToFill(roomy) : roomy;
    return plan.log().unsplit()
        ? quick.withArguments(node -> node.role() == Role.SERVER, "--split-ahead-kb=0")
        : quick;
  }

  /**
   * A crowded machine gives each server few processors and no optimising compiler, but here two
   * servers take the whole fill. Both are lost, so the recovery gains nothing by this.
   */
  private Tuning quickToFill(Tuning tuning) {
    return tuning.withJvmOptions(
        carries,
        "-XX:TieredStopAtLevel=4",
        // Their heaps grow by gigabytes, and touching each step would lengthen a pause.
        "-XX:-AlwaysPreTouch",
        "-XX:ActiveProcessorCount=8",
        "-Dio.netty.eventLoopThreads=4");
  }

  Built build(DrillRun run, Stage stage) throws InterruptedException {
    var random = new SplittableRandom(~run.seed());
    List<Node> servers = stage.servers().stream().filter(carries).toList();
    var shares = new ArrayList<Shares>();
    var lostShares = new ArrayList<Shares>();
    for (Node server : servers) {
      Shares own = plan.log().skew().over(stage.shardsOf(server), random);
      if (lost.contains(server) && !own.ranges().isEmpty()) {
        own = plan.log().hotShardPercent().map(own::withLargestAt).orElse(own);
        lostShares.add(own);
      }
      shares.add(own);
    }
    Usage before = Usage.of(stage);
    fill(run, stage, servers, shares);
    return new Built(lostShares, Usage.of(stage).minus(before));
  }

  /** Fills in rounds, each sized by what the rows so far have really taken in the log. */
  private void fill(DrillRun run, Stage stage, List<Node> servers, List<Shares> shares)
      throws InterruptedException {
    int rowBytes = plan.shape().load(run.seed()).rowBytes();
    long rows = wantedBytes() / rowBytes / 20 + 1;
    for (int round = 0; round < ROUNDS && rows > 0; round++) {
      run.step("writing %,d rows to each of %d servers".formatted(rows, servers.size()));
      stage.load().fill(shares, rows, rowBytes, Writers.BATCHED);
      if (servers.stream().map(stage::inspect).anyMatch(server -> server.getFlushes() > 0)) {
        // Only on a cluster that was not started for the drill. The figures say what there was.
        return;
      }
      rows = servers.stream().map(stage::inspect).mapToLong(this::rowsLacking).max().orElse(0);
    }
  }

  private long rowsLacking(InspectReply server) {
    boolean tiny = plan.shape() == Shape.TWENTIETH || plan.shape() == Shape.FULL;
    long edits = server.getUnflushedEdits();
    long wantedEdits = tiny ? plan.log().mb() * EDITS_PER_MB_AT_TIDEWELL : 0;
    long bytesPerEdit = Math.max(server.getUnflushedBytes() / Math.max(edits, 1), 1);
    long bytesLacking = wantedBytes() - server.getUnflushedBytes();
    return Math.max(wantedEdits - edits, Math.ceilDiv(bytesLacking, bytesPerEdit));
  }

  private long wantedBytes() {
    return (long) plan.log().mb() << 20;
  }
}
