package io.refloat.drill.rackloss;

import static io.refloat.drill.stage.Units.millis;
import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.history.Call;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.stage.Units;
import io.refloat.localcluster.Node;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.control.InspectReply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What a rack-loss drill measured. Bystanders are the requests, due or waiting during the blackout,
 * that touched no orphan.
 *
 * @param unflushedBytes as the lost servers counted it, just before the fault
 * @param unsplitBytes the log that had to be split after the fault
 * @param backlogAbsorbedS from the fault until every request due in the blackout was answered
 * @param liveWritesPerS what was really acknowledged in the last seconds before the fault
 * @param p99BeforeMs of all requests, in the last seconds before the fault
 * @param p99AfterMs the same, in the last seconds before the rack was brought back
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
      Duration split = blackout.untilAll(Recovery::getSplitMicros);
      Duration opened = blackout.untilAll(Recovery::getOpenedMicros);
      return new Phases(
          seconds(detected),
          seconds(fenced.minus(detected)),
          seconds(split.minus(fenced)),
          seconds(opened.minus(split)),
          seconds(blackout.window().length().minus(opened)));
    }
  }

  /** How long after the fault this share of the orphans was back. */
  public record Back(int percent, double fromFaultS) {}

  static RackLossFigures of(
      List<Node> lost,
      Blackout blackout,
      long healthyEvicted,
      long returnNanos,
      LoadReport report) {
    Latencies bystanders = report.bystanders(blackout.orphans(), blackout.window());
    return new RackLossFigures(
        String.join(" ", lost.stream().map(Node::name).toList()),
        blackout.orphans().size(),
        blackout.victims().stream().mapToLong(InspectReply::getUnflushedBytes).sum(),
        blackout.victims().stream().mapToLong(InspectReply::getUnflushedEdits).sum(),
        blackout.recoveries().stream().mapToLong(Recovery::getLogBytes).sum(),
        seconds(blackout.window().length()),
        seconds(blackout.fromDetection()),
        millis(bystanders.percentile(99)),
        millis(bystanders.longest()),
        healthyEvicted,
        seconds(untilAllAnswered(blackout.window(), report)),
        writesPerSecondUntil(blackout.faultNanos(), report),
        millis(p99Until(blackout.faultNanos(), report)),
        millis(p99Until(returnNanos, report)),
        Phases.of(blackout),
        IntStream.of(0, 10, 25, 50, 75, 90, 99, 100)
            .mapToObj(percent -> new Back(percent, seconds(blackout.untilBack(percent))))
            .toList());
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
