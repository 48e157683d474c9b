package io.refloat.coordinator.balancing;

import io.refloat.coordinator.state.Automation;
import java.time.Duration;
import java.util.Set;

/**
 * When the cluster moves, splits and merges shards by itself.
 *
 * @param switchedOff what this coordinator never does, whatever an operator switches on
 * @param round how often it looks. Most other times are a number of rounds.
 * @param splitBytes a shard with more than this in its files is split
 * @param splitRate so may one be that keeps getting more requests than this a second
 * @param mergeAfter how long neighbours must have been idle
 */
public record BalancerSettings(
    Set<Automation> switchedOff,
    Duration round,
    long splitBytes,
    int splitRate,
    Duration mergeAfter) {
  public static final BalancerSettings DEFAULT =
      new BalancerSettings(Set.of(), Duration.ofSeconds(10), 1L << 30, 2_000, Duration.ofHours(1));

  /** How long a server that has just come must stay before it is given shards. */
  static final int ROUNDS_OF_PROBATION = 3;

  /** How long load must last before anything is done about it. */
  static final int ROUNDS_OF_LOAD = 12;

  /** How long a shard that has been moved is left where it is. */
  static final int ROUNDS_OF_REST = 60;

  public BalancerSettings {
    switchedOff = Set.copyOf(switchedOff);
    if (round.toMillis() < 1 || round.toDays() >= 1) {
      throw new IllegalArgumentException("a round of the balancer takes from 1 ms to under a day");
    }
    if (!mergeAfter.isPositive()) {
      throw new IllegalArgumentException(
          "shards must be idle for some time before they are merged");
    }
    if (splitBytes < 1 || splitRate < 1) {
      throw new IllegalArgumentException(
          "the size and the rate at which shards are split must be positive");
    }
  }

  /**
   * The most that a merge may make. The gap to {@link #splitBytes} keeps the two from taking turns.
   */
  long mergeBytes() {
    return splitBytes / 8;
  }

  long roundsOfIdleness() {
    return Math.max(mergeAfter.dividedBy(round), ROUNDS_OF_LOAD);
  }

  /** Below this a shard is idle. A split for load leaves each side several times as much. */
  double idleRate() {
    return splitRate / 20.0;
  }

  /** A server that gets only this many requests a second more than the average is left alone. */
  double negligibleRate() {
    return splitRate / 10.0;
  }
}
