package io.refloat.coordinator.state;

import io.refloat.environment.TimeSteps;
import io.refloat.environment.clock.Anchor;
import java.util.List;

/**
 * What was last recorded of the cluster's time. It goes on from here if nobody remembers it.
 *
 * @param runningMicros the running time then, or 0 if there has never been a time
 * @param inDoubt most machines have not agreed with it since the whole cluster was last off
 * @param machines how many have a vote on it
 * @param countedMicros the running time at which that many were last heard at once
 * @param anchors of standbys and storage, which may outlive every process that knows the time
 */
public record TimeRecord(
    long runningMicros,
    TimeSteps steps,
    boolean inDoubt,
    int machines,
    long countedMicros,
    List<Anchor> anchors) {
  /** That of a new cluster. */
  public static final TimeRecord NONE = new TimeRecord(0, TimeSteps.NONE, false, 0, 0);

  public TimeRecord(
      long runningMicros, TimeSteps steps, boolean inDoubt, int machines, long countedMicros) {
    this(runningMicros, steps, inDoubt, machines, countedMicros, List.of());
  }

  public TimeRecord with(List<Anchor> others) {
    return new TimeRecord(runningMicros, steps, inDoubt, machines, countedMicros, others);
  }

  /** The cluster's time then. */
  public long micros() {
    return runningMicros + steps.shiftMicros();
  }
}
