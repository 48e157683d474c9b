package io.refloat.protocol;

import io.refloat.environment.TimeSteps;
import io.refloat.protocol.control.StepsOfTime;

/** Between the steps of the cluster's time and their message. */
public final class TimeWire {
  private TimeWire() {}

  /**
   * The name of a machine, whose nodes share their clocks. Nodes of one host that claim different
   * racks stand for different machines, as those of a local cluster do.
   */
  public static String machine(String host, String rack) {
    return host + " in " + rack;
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

  public static TimeSteps decode(StepsOfTime message) {
    return new TimeSteps(
        message.getCount(),
        message.getShiftMicros(),
        message.getFormerList().stream()
            .map(line -> new TimeSteps.Line(line.getShiftMicros(), line.getLeftMicros()))
            .toList());
  }
}
