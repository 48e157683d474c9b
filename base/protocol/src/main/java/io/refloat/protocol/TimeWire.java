package io.refloat.protocol;

import io.grpc.MethodDescriptor;
import io.refloat.environment.Environment;
import io.refloat.environment.InheritedSteps;
import io.refloat.environment.TimeSteps;
import io.refloat.environment.clock.Anchor;
import io.refloat.environment.clock.Bounds;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.protocol.clock.Clocks;
import io.refloat.protocol.control.ClockAnchor;
import io.refloat.protocol.control.ClockOffset;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.StepsOfTime;
import io.refloat.protocol.control.WitnessRequest;
import io.refloat.protocol.table.SkippedTime;
import io.refloat.protocol.table.TableSchema;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Between clocks, anchors and the steps of the cluster's time, and their messages. */
public final class TimeWire {
  private static final String IN = " in ";

  private TimeWire() {}

  /**
   * The name of a machine, whose nodes share their clocks. Nodes of one host that claim different
   * racks stand for different machines, as those of a local cluster do.
   */
  public static String machine(String host, String rack) {
    return host + IN + rack;
  }

  /** The rack in a name that {@link #machine} gave. Empty for any other name. */
  public static String rackOf(String machine) {
    int at = machine.indexOf(IN);
    return at < 0 ? "" : machine.substring(at + IN.length());
  }

  /** What a process shows that keeps no time. */
  public static ClockReport unanchored(String machine, ProcessClocks clocks) {
    return ClockReport.newBuilder().setMachine(machine).setClocks(encode(clocks.read())).build();
  }

  /** Asks a server or coordinator for its clocks. The reading is named by the address. */
  public static CompletableFuture<ClockReading> ask(
      Network network,
      Address node,
      MethodDescriptor<WitnessRequest, ClockReport> method,
      Environment environment,
      Duration timeout) {
    long sent = ProcessClocks.monotonicMicros(environment);
    return Network.withoutThrowing(
            () -> network.call(node, method, WitnessRequest.getDefaultInstance(), timeout))
        .thenApply(
            it ->
                decode(
                    node.toString(),
                    it,
                    new Bounds(sent, ProcessClocks.monotonicMicros(environment))));
  }

  public static Clocks encode(ProcessClocks.Values clocks) {
    return Clocks.newBuilder()
        .setProcess(clocks.process())
        .setMonotonicMicros(clocks.monotonic())
        .setWallMicros(clocks.wall())
        .setSteadyMicros(clocks.steady())
        .build();
  }

  /** The report of a process that keeps the time. */
  public static ClockReport encode(ClockReading reading) {
    var report =
        ClockReport.newBuilder().setMachine(reading.machine()).setClocks(encode(reading.clocks()));
    ClockReading.OwnAnchor own = reading.own();
    if (own != null) {
      report
          .setSteps(own.steps())
          .setShiftMicros(own.shift())
          .setOffset(encode(own.offset()))
          .setMissedMicros(own.missed())
          .setAloneMicros(own.alone());
    }
    return report.build();
  }

  public static ClockAnchor encode(Anchor anchor) {
    return ClockAnchor.newBuilder()
        .setProcess(anchor.process())
        .setNode(anchor.node())
        .setMachine(anchor.machine())
        .setStorage(anchor.isStorage())
        .setOffset(encode(anchor.offset()))
        .setCheckedAtMicros(anchor.checkedAt())
        .build();
  }

  private static ClockOffset encode(Bounds offset) {
    return ClockOffset.newBuilder()
        .setLeastMicros(offset.least())
        .setSpreadMicros(offset.most() - offset.least())
        .build();
  }

  public static StepsOfTime encode(TimeSteps steps) {
    var message =
        StepsOfTime.newBuilder().setCount(steps.count()).setShiftMicros(steps.shiftMicros());
    for (TimeSteps.Line line : steps.former()) {
      message
          .addFormerBuilder()
          .setShiftMicros(line.shiftMicros())
          .setLeftMicros(line.leftMicros());
    }
    return message.build();
  }

  public static ProcessClocks.Values decode(Clocks clocks) {
    return new ProcessClocks.Values(
        clocks.getProcess(),
        clocks.getMonotonicMicros(),
        clocks.getWallMicros(),
        clocks.getSteadyMicros());
  }

  public static ClockReading decode(String node, ClockReport report, Bounds asked) {
    ClockReading.OwnAnchor own =
        report.hasOffset()
            ? new ClockReading.OwnAnchor(
                report.getSteps(),
                report.getShiftMicros(),
                decode(report.getOffset()),
                report.getMissedMicros(),
                report.getAloneMicros())
            : null;
    return new ClockReading(
        node, report.getMachine(), false, decode(report.getClocks()), asked, own);
  }

  public static Anchor decode(ClockAnchor anchor) {
    return new Anchor(
        anchor.getProcess(),
        anchor.getNode(),
        anchor.getMachine(),
        anchor.getStorage(),
        decode(anchor.getOffset()),
        anchor.getCheckedAtMicros());
  }

  private static Bounds decode(ClockOffset offset) {
    return new Bounds(offset.getLeastMicros(), offset.getLeastMicros() + offset.getSpreadMicros());
  }

  public static TimeSteps decode(StepsOfTime message) {
    return new TimeSteps(
        message.getCount(),
        message.getShiftMicros(),
        message.getFormerList().stream()
            .map(line -> new TimeSteps.Line(line.getShiftMicros(), line.getLeftMicros()))
            .toList());
  }

  public static List<SkippedTime> encodeInherited(InheritedSteps steps) {
    return steps.all().stream()
        .map(
            it ->
                SkippedTime.newBuilder()
                    .setFromMicros(it.fromMicros())
                    .setToMicros(it.toMicros())
                    .build())
        .toList();
  }

  public static InheritedSteps decodeInherited(TableSchema table) {
    return new InheritedSteps(
        table.getInheritedStepsList().stream()
            .map(it -> new InheritedSteps.Skip(it.getFromMicros(), it.getToMicros()))
            .toList(),
        table.getAddedShiftMicros());
  }
}
