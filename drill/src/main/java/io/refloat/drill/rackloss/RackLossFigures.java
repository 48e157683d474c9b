package io.refloat.drill.rackloss;

import static io.refloat.drill.stage.Units.millis;
import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.WaitTimes;
import io.refloat.drill.capacity.CapacityDrill;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.load.Shares;
import io.refloat.drill.load.Skew;
import io.refloat.drill.rackloss.RackLossPlan.Loss;
import io.refloat.drill.stage.Units;
import io.refloat.drill.stage.Usage;
import io.refloat.localcluster.Node;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.control.InspectReply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a rack-loss drill measured. Bystanders are the requests, due or waiting during the blackout,
 * that touched no orphan.
 *
 * @param unflushedBytes as the lost servers counted it, just before the fault
 * @param unsplitBytes the part of their logs that they had not split ahead by then
 * @param backlogAbsorbedS from the fault until every request due in the blackout was answered
 * @param liveWritesPerS what was really acknowledged in the last seconds before the fault
 * @param p99BeforeMs of all requests, in the last seconds before the fault
 * @param p99AfterMs the same, in the last seconds before the rack was brought back
 * @param firstReads of one row from the log in each orphan, sent the moment that it was back
 * @param shardsBack the curve of shards online, with a point for each percent of the orphans
 */
public record RackLossFigures(
    String lostNodes,
    int orphanedShards,
    long unflushedBytes,
    long unflushedEdits,
    long unsplitBytes,
    double blackoutFromFaultS,
    double blackoutFromDetectionS,
    double bystanderP99Ms,
    double bystanderLongestMs,
    long healthyEvicted,
    double backlogAbsorbedS,
    long liveWritesPerS,
    double p99BeforeMs,
    double p99AfterMs,
    Phases phases,
    Survivors survivors,
    HotShards hotShards,
    WaitTimes.Summary firstReads,
    Costs costs,
    Probe probe,
    Setup setup,
    Aftermath aftermath,
    List<Back> shardsBack) {
  private static final Duration SAMPLE = Duration.ofSeconds(2);

  /**
   * How much longer each phase kept the last server waiting. They add up to the blackout from the
   * fault; no server waits for another, so the phases of different servers overlap.
   *
   * @param detectS until the first server was declared dead
   * @param clientS from the last open that the coordinator heard of until the client had its
   *     answers; negative if the client was quicker
   */
  public record Phases(double detectS, double fenceS, double splitS, double openS, double clientS) {
    static Phases of(Blackout blackout) {
      Duration detected = blackout.untilDetection();
      Duration fenced = blackout.untilAll(Recovery::getFencedMicros);
      Duration split = blackout.untilSplit();
      Duration opened = blackout.untilAll(Recovery::getOpenedMicros);
      return new Phases(
          seconds(detected),
          seconds(fenced.minus(detected)),
          seconds(split.minus(fenced)),
          seconds(opened.minus(split)),
          seconds(blackout.window().length().minus(opened)));
    }
  }

  /** Each survivor's share of the work, in ascending order. */
  public record Survivors(List<Long> logBytesSplit, List<Long> editsReplayed) {
    static Survivors of(Blackout blackout) {
      List<Blackout.Work> work = blackout.survivorsWork();
      return new Survivors(
          work.stream().map(Blackout.Work::logBytesSplit).sorted().toList(),
          work.stream().map(Blackout.Work::editsReplayed).sorted().toList());
    }
  }

  /**
   * The shard that held most of each lost server's log, apart from all the other orphans.
   *
   * @param percentOfLog of the rows that built up the log; the live load adds a little to each
   */
  public record HotShards(
      long percentOfLog, @Nullable Double hotFromDetectionS, @Nullable Double quietFromDetectionS) {
    static HotShards of(List<Shares> shares, Blackout blackout) {
      Predicate<RowRange> isHot = shares.stream().map(Shares::largest).toList()::contains;
      return new HotShards(
          Math.round(shares.stream().mapToDouble(Shares::percentOfLargest).max().orElse(0)),
          blackout.fromDetection(isHot).map(Units::seconds).orElse(null),
          blackout.fromDetection(isHot.negate()).map(Units::seconds).orElse(null));
    }
  }

  /**
   * What the building of the log cost all nodes, and the blackout cost the survivors, live load
   * included. Work that a node puts off until after either is not counted.
   */
  public record Costs(
      long fillWritesPerS,
      double fillDiskBytesPerClientByte,
      double blackoutCpuS,
      long blackoutDiskBytes) {
    static Costs of(Usage fill, Usage blackout) {
      return new Costs(
          fill.writesPerSecond(),
          fill.diskBytesPerClientByte(),
          seconds(blackout.cpu()),
          blackout.diskBytes());
    }
  }

  /**
   * What the measuring itself may have added to the blackout.
   *
   * @param withNoFaultMs how long the whole probe took in its last rehearsal
   * @param sentS after the fault; harmless unless it is later than the first shard's opening
   */
  public record Probe(double withNoFaultMs, double sentS) {}

  /**
   * What was asked for, so that a result can be told from another.
   *
   * @param capacity if the live load was chosen as a part of it
   */
  public record Setup(
      String shape,
      int shards,
      int logMb,
      Skew skew,
      Loss loss,
      boolean unsplit,
      int writesPerS,
      int clients,
      double warmUpS,
      double observeS,
      List<String> options,
      CapacityDrill.@Nullable Figures capacity) {
    static Setup of(RackLossPlan plan, int writesPerS, CapacityDrill.@Nullable Figures capacity) {
      return new Setup(
          plan.shape().toString(),
          plan.shape().shards(),
          plan.log().mb(),
          plan.log().skew(),
          plan.loss(),
          plan.log().unsplit(),
          writesPerS,
          plan.clients(),
          seconds(plan.timing().warmUp()),
          seconds(plan.timing().observe()),
          plan.options().lines(),
          capacity);
    }
  }

  /** How long after the fault this share of the orphans was back, and all shards online by then. */
  public record Back(int percent, double fromFaultS, int online) {}

  /** What the drill noted as it went, beside the load's record. */
  record Seen(
      List<Node> lost,
      Backlog.Built backlog,
      Duration rehearsal,
      Blackout blackout,
      List<Aftermath.Repair> repair,
      long returnNanos,
      long healthyEvicted) {}

  static RackLossFigures of(Setup setup, Seen seen, LoadReport report) {
    Blackout blackout = seen.blackout();
    List<RowRange> orphans = blackout.orphans().stream().map(Blackout.Orphan::rows).toList();
    Latencies bystanders = report.bystanders(orphans, blackout.window());
    var firstReads = new WaitTimes();
    blackout.orphans().forEach(orphan -> orphan.firstRead().ifPresent(firstReads::record));
    Duration untilProbed = Duration.ofNanos(blackout.probedNanos() - blackout.faultNanos());
    return new RackLossFigures(
        String.join(" ", seen.lost().stream().map(Node::name).toList()),
        blackout.orphans().size(),
        blackout.victims().stream().mapToLong(InspectReply::getUnflushedBytes).sum(),
        blackout.victims().stream().mapToLong(InspectReply::getUnflushedEdits).sum(),
        blackout.victims().stream().mapToLong(InspectReply::getUnsplitBytes).sum(),
        seconds(blackout.window().length()),
        seconds(blackout.fromDetection()),
        millis(bystanders.percentile(99)),
        millis(bystanders.longest()),
        seen.healthyEvicted(),
        seconds(untilAllAnswered(blackout.window(), report)),
        writesPerSecondUntil(blackout.faultNanos(), report),
        millis(p99Until(blackout.faultNanos(), report)),
        millis(p99Until(seen.returnNanos(), report)),
        Phases.of(blackout),
        Survivors.of(blackout),
        HotShards.of(seen.backlog().lostShares(), blackout),
        firstReads.summary(),
        Costs.of(seen.backlog().usage(), blackout.survivorsSpent()),
        new Probe(millis(seen.rehearsal()), seconds(untilProbed)),
        setup,
        Aftermath.of(
            report.history(),
            blackout.window(),
            seen.returnNanos(),
            setup.writesPerS(),
            seen.repair()),
        curve(blackout, setup.shards() - orphans.size()));
  }

  private static List<Back> curve(Blackout blackout, int neverLost) {
    return IntStream.rangeClosed(0, 100)
        .mapToObj(
            percent ->
                new Back(
                    percent,
                    seconds(blackout.untilBack(percent)),
                    neverLost + blackout.countOf(percent)))
        .toList();
  }

  private static Duration untilAllAnswered(Window blackout, LoadReport report) {
    var last = new AtomicLong(blackout.to());
    report
        .history()
        .forEach(
            call -> {
              if (blackout.overlaps(call)) {
                last.accumulateAndGet(call.returned(), Math::max);
              }
            });
    return Duration.ofNanos(last.get() - blackout.from());
  }

  private static Duration p99Until(long end, LoadReport report) {
    return report.latencies(returnedJustBefore(end)).percentile(99);
  }

  private static long writesPerSecondUntil(long end, LoadReport report) {
    Latencies writes = report.latencies(returnedJustBefore(end).and(call -> call.kind().writes()));
    return Units.perSecond(writes.count() - writes.failed(), SAMPLE);
  }

  private static Predicate<Call> returnedJustBefore(long end) {
    return call -> call.returned() < end && call.returned() >= end - SAMPLE.toNanos();
  }
}
