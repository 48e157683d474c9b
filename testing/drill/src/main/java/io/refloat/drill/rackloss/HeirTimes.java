package io.refloat.drill.rackloss;

import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.rackloss.Recoveries.Work;
import io.refloat.protocol.control.HeirReport;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * Where the heirs' time went, as they measured it. They are ranked by when the probe had its last
 * answer from them.
 *
 * @param first90Percent the mean of those heirs
 * @param last the five slowest, the very last first
 */
public record HeirTimes(int count, Heir first90Percent, List<Heir> last) {
  private static final int NAMED = 5;

  /**
   * One heir, or the mean of some.
   *
   * @param earlyShards that it began to load before their command
   * @param opening from its first draft or command until its last shard served
   * @param afterwards for the next half second, or until it was asked
   */
  public record Heir(
      String name,
      double answeredS,
      double shards,
      double earlyShards,
      double files,
      double tailKb,
      Path pathMs,
      Use opening,
      Use afterwards) {
    static Heir meanOf(String name, List<Work> heirs, Blackout blackout) {
      List<HeirReport> reports = heirs.stream().map(Work::report).toList();
      return new Heir(
          name,
          mean(heirs, it -> seconds(blackout.sinceFault(it.answeredNanos())), 1_000),
          mean(reports, HeirReport::getShards, 10),
          mean(reports, HeirReport::getEarlyShards, 10),
          mean(reports, HeirReport::getFiles, 10),
          mean(reports, it -> it.getTailBytes() / 1024.0, 1),
          Path.meanOf(heirs, blackout.faultNanos()),
          Use.meanOf(reports.stream().map(HeirReport::getOpening).toList()),
          Use.meanOf(reports.stream().map(HeirReport::getAfterwards).toList()));
    }
  }

  /**
   * What the shard that opened last waited for, in order. The parts add up to the time from the
   * fault to the heir's last answer.
   *
   * @param news until it began, for which it needs a draft and the sealed log, or its command
   * @param queued for a thread, a turn or memory
   * @param command the verdict, the fence and the record
   * @param firstRequest from the last open until each shard had begun a request
   * @param answer from then until the probe had its answers
   */
  public record Path(
      long news,
      long manifest,
      long tail,
      long queued,
      long loading,
      long command,
      long firstRequest,
      long answer) {
    static Path meanOf(List<Work> heirs, long faultNanos) {
      List<HeirReport.Stages> stages =
          heirs.stream().map(it -> it.report().getLastShard()).toList();
      long manifest = millis(stages, HeirReport.Stages::getManifestMicros);
      long tail = millis(stages, HeirReport.Stages::getTailMicros);
      long queued = millis(stages, HeirReport.Stages::getQueuedMicros);
      long loading = millis(stages, HeirReport.Stages::getLoadingMicros);
      long command = millis(stages, HeirReport.Stages::getCommandMicros);
      long opened = millis(heirs, it -> (it.openedNanos() - faultNanos) / 1_000);
      long asked = millis(heirs, it -> (it.askedNanos() - faultNanos) / 1_000);
      long answered = millis(heirs, it -> (it.answeredNanos() - faultNanos) / 1_000);
      long news = opened - manifest - tail - queued - loading - command;
      return new Path(
          news, manifest, tail, queued, loading, command, asked - opened, answered - asked);
    }
  }

  /**
   * What a whole process did in some time, its live load included.
   *
   * @param runningMs summed over its threads, as is {@code waitedForProcessorMs}
   * @param reads of storage, each of which took {@code readMs}
   */
  public record Use(
      long ms,
      long runningMs,
      long waitedForProcessorMs,
      long reads,
      long readKb,
      double readMs,
      Machine machinePercent) {
    static Use meanOf(List<HeirReport.Use> uses) {
      double reads = Math.max(sum(uses, HeirReport.Use::getReads), 1);
      return new Use(
          millis(uses, HeirReport.Use::getMicros),
          millis(uses, HeirReport.Use::getRunningMicros),
          millis(uses, HeirReport.Use::getQueuedMicros),
          (long) mean(uses, it -> (double) it.getReads(), 1),
          (long) mean(uses, it -> it.getReadBytes() / 1024.0, 1),
          Math.round(sum(uses, HeirReport.Use::getReadMicros) / reads / 100) / 10.0,
          Machine.of(uses));
    }
  }

  /**
   * The time of all the machine's processors.
   *
   * @param kernel mostly sending and receiving
   * @param disk idle while a thread waited for a disk
   * @param stolen by a virtual machine's host
   */
  public record Machine(long computing, long kernel, long disk, long stolen, long idle) {
    static Machine of(List<HeirReport.Use> uses) {
      double user = sum(uses, HeirReport.Use::getMachineUserMicros);
      double kernel = sum(uses, HeirReport.Use::getMachineKernelMicros);
      double disk = sum(uses, HeirReport.Use::getMachineDiskMicros);
      double stolen = sum(uses, HeirReport.Use::getMachineStolenMicros);
      double idle = sum(uses, HeirReport.Use::getMachineIdleMicros);
      double percent = Math.max(user + kernel + disk + stolen + idle, 1) / 100;
      return new Machine(
          Math.round(user / percent),
          Math.round(kernel / percent),
          Math.round(disk / percent),
          Math.round(stolen / percent),
          Math.round(idle / percent));
    }
  }

  static HeirTimes of(Blackout blackout) {
    List<Work> heirs =
        blackout.survivorsWork().stream()
            .filter(it -> it.report().getShards() > 0 && it.openedNanos() > blackout.faultNanos())
            .filter(it -> it.answeredNanos() > blackout.faultNanos())
            .sorted(Comparator.comparingLong(Work::answeredNanos))
            .toList();
    return new HeirTimes(
        heirs.size(),
        Heir.meanOf("mean", heirs.subList(0, Math.ceilDiv(heirs.size() * 9, 10)), blackout),
        heirs.reversed().stream()
            .limit(NAMED)
            .map(it -> Heir.meanOf(it.server(), List.of(it), blackout))
            .toList());
  }

  private static <T> double sum(List<T> all, ToLongFunction<T> value) {
    return (double) all.stream().mapToLong(value).sum();
  }

  private static <T> long millis(List<T> all, ToLongFunction<T> micros) {
    return Math.round(all.stream().mapToLong(micros).average().orElse(0) / 1_000);
  }

  /** To the nearest of so many {@code steps} in a unit. */
  private static <T> double mean(List<T> all, ToDoubleFunction<T> value, int steps) {
    return (double) Math.round(all.stream().mapToDouble(value).average().orElse(0) * steps) / steps;
  }
}
