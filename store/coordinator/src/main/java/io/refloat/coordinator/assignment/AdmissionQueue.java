package io.refloat.coordinator.assignment;

import static java.util.Comparator.comparingDouble;

import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/**
 * The operations that wait for one server, in fair queueing among tables. Each is put as many
 * rounds ahead as its table has work waiting. So a quiet table passes a flood on others, and every
 * operation's round comes.
 */
final class AdmissionQueue {
  private record Entry(double round, int backlog, long operation) {}

  private final Queue<Entry> entries =
      new PriorityQueue<>(
          comparingDouble(Entry::round)
              .thenComparingInt(Entry::backlog)
              .thenComparingLong(Entry::operation));
  private final Set<Long> operations = new HashSet<>();
  private double round;

  /** How many of the waiting operations have their turn in one round. */
  private double turnsPerRound;

  /**
   * One that is here already keeps its place.
   *
   * @param backlog the shards of its table that wait on any server, its own included, and the
   *     table's operations that wait for locks
   */
  void add(long operation, int backlog) {
    if (operations.add(operation)) {
      entries.add(new Entry(round + backlog, backlog, operation));
      turnsPerRound += 1.0 / backlog;
    }
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  long removeFirst() {
    Entry first = entries.remove();
    // A leap to its round would put a newcomer behind all of a flood that has the same one.
    round += 1 / turnsPerRound;
    turnsPerRound = entries.isEmpty() ? 0 : turnsPerRound - 1.0 / first.backlog();
    operations.remove(first.operation());
    return first.operation();
  }
}
