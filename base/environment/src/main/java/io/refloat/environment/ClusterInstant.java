package io.refloat.environment;

/** A reading of the cluster's time, with the steps that led to it. Ages need both. */
public record ClusterInstant(long micros, TimeSteps steps) {
  /** A reading of a time that has never stepped. */
  public static ClusterInstant at(long micros) {
    return new ClusterInstant(micros, TimeSteps.NONE);
  }

  /** The lowest timestamp that a limit on age keeps. */
  public long oldestKept(long maxAgeMicros) {
    return steps.oldestKept(micros, maxAgeMicros);
  }
}
