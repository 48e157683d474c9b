package io.refloat.coordinator.state;

/**
 * What was last recorded of the cluster's time, for the day when every node starts afresh.
 *
 * @param micros the time then, which has certainly passed
 * @param machines how many had a vote on it
 */
public record TimeRecord(long micros, int machines) {
  /** That of a new cluster. */
  public static final TimeRecord NONE = new TimeRecord(0, 0);
}
