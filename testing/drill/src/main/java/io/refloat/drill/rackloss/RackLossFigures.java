package io.refloat.drill.rackloss;

import static io.refloat.drill.stage.Units.millis;
import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.WaitTimes;
import io.refloat.drill.capacity.CapacityDrill;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.RowStyle;
import io.refloat.drill.load.Shares;
import io.refloat.drill.load.Skew;
import io.refloat.drill.rackloss.CoordinatorWatch.Reign;
import io.refloat.drill.rackloss.Fall.Victim;
import io.refloat.drill.rackloss.RackLossPlan.Loss;
import io.refloat.drill.rackloss.Recoveries.Times;
import io.refloat.drill.rackloss.Recoveries.Work;
import io.refloat.drill.stage.CpuPerWrite;
import io.refloat.drill.stage.Effort;
import io.refloat.drill.stage.Units;
import io.refloat.drill.stage.Usage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a rack-loss drill measured. Bystanders are the requests, due or waiting during the blackout,
 * that touched no orphan.
 *
 * @param unflushedBytes as the lost servers counted it, just before the fault
 * @param unsplitBytes the part of their logs that they had not split ahead by then
 * @param slowestServerFromDetectionS the same for one server's shards, from its own detection
 * @param brownoutS of the {@code brownoutWatchedS} from the fault until the rack was brought back
 * @param refusedRequests in that time, each try of a probe included
 * @param backlogAbsorbedS from the fault until every request due in the blackout was answered
 * @param longestWaitS of any client of the live load
 * @param liveWritesPerS what was really acknowledged in the last seconds before the fault
 * @param p99BeforeMs of all requests, in the last seconds before the fault
 * @param p99AfterMs the same, in the last seconds before the rack was brought back
 * @param cpuMicrosPerWrite in the end of the warm-up; known only of a local cluster
 * @param firstReads of one row from the log in each orphan, sent the moment that it was back
 * @param serversBefore what the live load cost the survivors, in the warm-up
 * @param coordinators each that was active, from the warm-up until the end of the blackout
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
    double slowestServerFromDetectionS,
    double bystanderP99Ms,
    double bystanderLongestMs,
    long healthyEvicted,
    int brownoutS,
    int brownoutWatchedS,
    long refusedRequests,
    long refusedRequestsBefore,
    double backlogAbsorbedS,
    double longestWaitS,
    long liveWritesPerS,
    double p99BeforeMs,
    double p99AfterMs,
    @Nullable CpuPerWrite cpuMicrosPerWrite,
    Lost lost,
    Phases phases,
    List<Milestone> timeline,
    HeirTimes heirs,
    Requests requests,
    LongestWaits clientsLongestWaits,
    Survivors survivors,
    HotShards hotShards,
    WaitTimes.Summary firstReads,
    Costs costs,
    Effort serversBefore,
    List<Active> coordinators,
    Return rackReturn,
    Probe probe,
    Setup setup,
    Aftermath aftermath,
    List<Back> shardsBack) {
  /**
   * How much longer each phase kept the last server waiting. They add up to the blackout from the
   * fault; no server waits for another, so the phases of different servers overlap.
   *
   * @param detectS until the first server was declared dead
   * @param clientS from the last open that the coordinator heard of until the client had its
   *     answers; negative if the client was quicker
   */
  public record Phases(
      double detectS,
      double fenceS,
      double splitS,
      double openS,
      double clientS,
      AfterOpens afterOpens) {
    static Phases of(Blackout blackout) {
      Duration detected = blackout.untilDetection();
      Duration fenced = blackout.untilAll(Times::fencedNanos);
      Duration split = blackout.untilSplit();
      Duration opened = blackout.untilAll(Times::openedNanos);
      return new Phases(
          seconds(detected),
          seconds(fenced.minus(detected)),
          seconds(split.minus(fenced)),
          seconds(opened.minus(split)),
          seconds(blackout.window().length().minus(opened)),
          AfterOpens.of(blackout));
    }
  }

  /** Single requests: all just before the fault, and those during the blackout. */
  public record Requests(Waits before, Waits orphans, Waits bystanders) {}

  /** The typical request, and the slowest hundredth. */
  public record Waits(long count, long failed, double p50Ms, double p99Ms) {
    static Waits of(Latencies all) {
      return new Waits(
          all.count(), all.failed(), millis(all.percentile(50)), millis(all.percentile(99)));
    }
  }

  /** Each survivor's share of the work: in short, and then in full, in ascending order. */
  public record Survivors(
      Spread logBytesSplitSpread,
      Spread editsReplayedSpread,
      List<Long> logBytesSplit,
      List<Long> editsReplayed) {
    static Survivors of(Blackout blackout) {
      List<Work> work = blackout.survivorsWork();
      List<Long> split = work.stream().map(Work::logBytesSplit).sorted().toList();
      List<Long> replayed = work.stream().map(Work::editsReplayed).sorted().toList();
      return new Survivors(Spread.of(split), Spread.of(replayed), split, replayed);
    }
  }

  /** How some work was spread over the survivors, of which {@code idle} had none. */
  public record Spread(long min, long median, long max, long total, long idle) {
    static Spread of(List<Long> ascending) {
      if (ascending.isEmpty()) {
        return new Spread(0, 0, 0, 0, 0);
      }
      return new Spread(
          ascending.getFirst(),
          ascending.get(ascending.size() / 2),
          ascending.getLast(),
          ascending.stream().mapToLong(Long::longValue).sum(),
          ascending.stream().filter(share -> share == 0).count());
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
   * included. Work that a node puts off until after either is not counted. CPU and disk are known
   * only of a local cluster.
   */
  public record Costs(
      long fillWritesPerS,
      @Nullable Double fillDiskBytesPerClientByte,
      @Nullable Double blackoutCpuS,
      @Nullable Long blackoutDiskBytes) {
    static Costs of(Backlog.Built fill, Optional<Usage> blackout) {
      return new Costs(
          fill.writesPerS(),
          fill.usage().map(Usage::diskBytesPerClientByte).orElse(null),
          blackout.map(spent -> seconds(spent.cpu())).orElse(null),
          blackout.map(Usage::diskBytes).orElse(null));
    }
  }

  /**
   * When a coordinator was first and last seen to be active, from the fault.
   *
   * @param orphansAway when it was last seen: zero shows that a kill missed the recovery
   */
  public record Active(
      String name, long generation, double fromS, double untilS, long orphansAway) {
    static Active of(Reign reign, Blackout blackout) {
      return new Active(
          reign.name(),
          reign.generation(),
          seconds(blackout.sinceFault(reign.fromNanos())),
          seconds(blackout.sinceFault(reign.untilNanos())),
          blackout.orphansAwayAt(reign.untilNanos()));
    }
  }

  /** The requests that were due from when the lost nodes were told to return. */
  public record Return(long requests, long failed, double p99Ms, double longestMs) {
    static Return of(Latencies due) {
      return new Return(
          due.count(), due.failed(), millis(due.percentile(99)), millis(due.longest()));
    }
  }

  /**
   * What the measuring itself may have added to the blackout.
   *
   * @param withNoFaultMs how long the whole probe took in its last rehearsal, on the doomed servers
   * @param rehearsalsMs the same for every rehearsal
   * @param onSurvivorsMs and for as many shards spread over the survivors, after the last loss
   * @param sentS after the fault; harmless unless it is later than the first shard's opening
   * @param faultSpreadS from the loss of the first server to that of the last
   * @param clockErrorMs the most by which any member's clock can have differed from the first's
   * @param lastAnswerOfMembersS from the fault until each member's part of the orphans was back
   */
  public record Probe(
      double withNoFaultMs,
      List<Double> rehearsalsMs,
      List<Double> onSurvivorsMs,
      double sentS,
      double faultSpreadS,
      double clockErrorMs,
      List<Double> lastAnswerOfMembersS) {
    static Probe of(Strike.Result strike, List<Duration> onSurvivors, Duration clockError) {
      List<Double> onDoomed = strike.rehearsals().stream().map(Units::millis).toList();
      return new Probe(
          onDoomed.getLast(),
          onDoomed,
          onSurvivors.stream().map(Units::millis).toList(),
          seconds(strike.blackout().untilProbed()),
          seconds(strike.blackout().faultSpread()),
          millis(clockError),
          strike.lastAnswerOfMembers().stream()
              .map(it -> seconds(strike.blackout().sinceFault(it)))
              .toList());
    }
  }

  /**
   * What was asked for, so that a result can be told from another.
   *
   * @param clients of each member
   * @param capacity if the live load was chosen as a part of it
   */
  public record Setup(
      String shape,
      int servers,
      int shards,
      long maxAgeS,
      RowStyle rows,
      int dataMb,
      boolean dataOnlyOnLost,
      int logMb,
      Skew skew,
      Loss loss,
      boolean unsplit,
      int writesPerS,
      int members,
      int clients,
      boolean sharedProbe,
      double warmUpS,
      double observeS,
      List<String> options,
      CapacityDrill.@Nullable Figures capacity) {
    static Setup of(
        RackLossPlan plan,
        LoadPlan load,
        int servers,
        int members,
        CapacityDrill.@Nullable Figures capacity) {
      return new Setup(
          plan.shape().toString(),
          servers,
          load.shards(),
          load.schema().maxAge().toSeconds(),
          load.schema().rows(),
          plan.data().mb(),
          plan.data().onlyOnLost(),
          plan.log().mb(),
          plan.log().skew(),
          plan.loss(),
          plan.log().unsplit(),
          load.writesPerSecond(),
          members,
          plan.clients(),
          plan.sharedProbe(),
          seconds(plan.timing().warmUp()),
          seconds(plan.timing().observe()),
          plan.options().lines(),
          capacity);
    }
  }

  /** How long after the fault this share of the orphans was back, and all shards online by then. */
  public record Back(int percent, double fromFaultS, int online) {}

  static RackLossFigures of(
      Setup setup,
      LossRecord seen,
      Experience load,
      List<Duration> probesOfSurvivors,
      Duration clockError) {

    LongestWaits waits = LongestWaits.of(load.longestWaits());
    Blackout blackout = seen.strike().blackout();
    List<Victim> victims = blackout.victims();
    Latencies writes = load.writesBefore();
    return new RackLossFigures(
        String.join(" ", seen.lost()),
        blackout.orphans().size(),
        victims.stream().mapToLong(Victim::unflushedBytes).sum(),
        victims.stream().mapToLong(Victim::unflushedEdits).sum(),
        victims.stream().mapToLong(Victim::unsplitBytes).sum(),
        seconds(blackout.window().length()),
        seconds(blackout.fromDetection()),
        seconds(blackout.slowestFromOwnDetection()),
        millis(load.bystanders().percentile(99)),
        millis(load.bystanders().longest()),
        seen.healthyEvicted(),
        load.brownout().seconds(),
        load.brownout().watchedSeconds(),
        load.refused(),
        load.refusedBefore(),
        seconds(load.untilAllAnswered()),
        waits.mostS(),
        Units.perSecond(writes.count() - writes.failed(), Experience.SAMPLE),
        millis(load.before().percentile(99)),
        millis(load.after().percentile(99)),
        seen.strike().cost().orElse(null),
        Lost.of(blackout),
        Phases.of(blackout),
        Milestone.timeline(seen.strike(), Optional.of(load.untilAllAnswered())),
        HeirTimes.of(blackout),
        new Requests(
            Waits.of(load.before()), Waits.of(load.ofOrphans()), Waits.of(load.bystanders())),
        waits,
        Survivors.of(blackout),
        HotShards.of(seen.backlog().lostShares(), blackout),
        firstReads(blackout),
        Costs.of(seen.backlog(), seen.strike().spent()),
        seen.strike().calm(),
        blackout.reigns().stream().map(reign -> Active.of(reign, blackout)).toList(),
        Return.of(load.sinceReturn()),
        Probe.of(seen.strike(), probesOfSurvivors, clockError),
        setup,
        Aftermath.of(load.seconds(), blackout.window(), setup.writesPerS(), seen.repair()),
        curve(blackout, setup.shards() - blackout.orphans().size()));
  }

  private static WaitTimes.Summary firstReads(Blackout blackout) {
    var waits = new WaitTimes();
    blackout.orphans().stream()
        .flatMap(orphan -> Stream.ofNullable(orphan.firstReadNanos()))
        .forEach(nanos -> waits.record(Duration.ofNanos(nanos)));
    return waits.summary();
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
}
