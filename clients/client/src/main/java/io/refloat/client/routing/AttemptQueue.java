package io.refloat.client.routing;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Attempts, the oldest request's first. Nearly all come in that order, and need no heap. */
final class AttemptQueue {
  private final Deque<Attempt> inOrder = new ArrayDeque<>();
  private final Queue<Attempt> late =
      new PriorityQueue<>((one, other) -> Long.compare(one.number, other.number));
  private long highestNumber;

  void add(Attempt attempt) {
    (attempt.number > highestNumber ? inOrder : late).add(attempt);
    highestNumber = Math.max(highestNumber, attempt.number);
  }

  Attempt element() {
    return withOldest().element();
  }

  Attempt remove() {
    return withOldest().remove();
  }

  /** Removes those that no longer count, and returns the bytes of their requests. */
  long sweep() {
    long bytes = 0;
    for (Queue<Attempt> queue : List.of(inOrder, late)) {
      bytes += queue.stream().filter(it -> !it.counts()).mapToLong(it -> it.request.bytes).sum();
      queue.removeIf(it -> !it.counts());
    }
    return bytes;
  }

  void addAllTo(List<Attempt> attempts) {
    attempts.addAll(late);
    attempts.addAll(inOrder);
  }

  int size() {
    return inOrder.size() + late.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  private Queue<Attempt> withOldest() {
    boolean lateIsOlder =
        !late.isEmpty() && (inOrder.isEmpty() || late.element().number < inOrder.element().number);
    return lateIsOlder ? late : inOrder;
  }
}
