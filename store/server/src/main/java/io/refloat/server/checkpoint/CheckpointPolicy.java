package io.refloat.server.checkpoint;

import java.time.Duration;

/**
 * How often a server splits its log ahead. A round costs a file and a record, however little it
 * holds, while the tail that it leaves costs time after a death. So a round is due when the tail's
 * size times its age reaches {@code bytes} times {@code interval}: a server with a quarter of the
 * writes has half as many rounds, and half the tail.
 *
 * <p>Under a flood of writes the disks are what is scarce, and each round brings nearer a merge of
 * runs that are then written again. So while the log grows fast, rounds are farther apart in
 * proportion, until the tail is eight times {@code bytes}. One follows as soon as the flood ends.
 *
 * @param bytes of log that are worth a round after one interval; 0 for no splitting ahead
 * @param interval the least time between two rounds
 */
public record CheckpointPolicy(long bytes, Duration interval) {
  public static final CheckpointPolicy DEFAULT =
      new CheckpointPolicy(8 << 20, Duration.ofSeconds(1));
  public static final CheckpointPolicy OFF = new CheckpointPolicy(0, DEFAULT.interval);

  /** Even an idle server looks this often, so that it lets go of runs that it has flushed. */
  static final int MOST_INTERVALS = 60;

  /**
   * A log that grows by {@code bytes} in each interval waits this many, or for the longest tail.
   * With few, a disk that slowed the writes would bring rounds closer, and so slow them further.
   */
  private static final int INTERVALS_IN_A_FLOOD = 16;

  private static final int LONGEST_TAIL_IN_ROUNDS = 8;

  /** Every heir reads all of a tail, at some 6 ms of processor time for each MB. */
  private static final long SHORT_TAIL_BYTES = 2 << 20;

  public CheckpointPolicy {
    if (bytes < 0) {
      throw new IllegalArgumentException("the size at which to split ahead cannot be negative");
    }
    if (!interval.isPositive() || interval.compareTo(Duration.ofHours(1)) > 0) {
      throw new IllegalArgumentException(
          "the time between rounds of splitting ahead is above zero and at most an hour");
    }
  }

  boolean isOff() {
    return bytes == 0;
  }

  /**
   * Whether a round may let a backlog of requests go first. It only shortens some later recovery,
   * and by next to nothing while the tail is short.
   */
  static boolean mayYield(long tailBytes, long intervalsWaited) {
    return tailBytes < SHORT_TAIL_BYTES && intervalsWaited < MOST_INTERVALS;
  }

  /** {@code growth} is what the last interval has added to the tail. */
  boolean isDue(long tailBytes, long growth, long intervalsWaited) {
    if (intervalsWaited >= MOST_INTERVALS || tailBytes / LONGEST_TAIL_IN_ROUNDS >= bytes) {
      return true;
    }
    boolean flooded = growth * INTERVALS_IN_A_FLOOD / intervalsWaited > bytes;
    return !flooded && tailBytes * intervalsWaited >= bytes;
  }
}
