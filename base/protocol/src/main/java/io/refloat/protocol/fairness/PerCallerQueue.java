package io.refloat.protocol.fairness;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * What fills some bounded room, by the caller that it belongs to, so that the caller who has the
 * most can be the one to make way. Not safe for several threads.
 */
public final class PerCallerQueue<C, T> {
  /** Each has its oldest first, and none is empty. */
  private final Map<C, Deque<T>> byCaller = new LinkedHashMap<>();

  private int size;

  public void add(C caller, T occupant) {
    byCaller.computeIfAbsent(caller, it -> new ArrayDeque<>()).add(occupant);
    size++;
  }

  /** Returns whether it was here. */
  public boolean remove(C caller, T occupant) {
    Deque<T> own = byCaller.get(caller);
    if (own == null || !own.remove(occupant)) {
      return false;
    }
    size--;
    if (own.isEmpty()) {
      byCaller.remove(caller);
    }
    return true;
  }

  public int size() {
    return size;
  }

  public int countOf(C caller) {
    Deque<T> own = byCaller.get(caller);
    return own == null ? 0 : own.size();
  }

  /** How many the caller with the most has. There must be an occupant. */
  public int most() {
    return largest().getValue().size();
  }

  /** Removes the oldest of the caller that has the most. There must be an occupant. */
  public T evict() {
    Map.Entry<C, Deque<T>> largest = largest();
    T oldest = largest.getValue().getFirst();
    remove(largest.getKey(), oldest);
    return oldest;
  }

  /** Removes the newest of the caller whose turn it is. There must be an occupant. */
  public T takeInTurn() {
    C caller = byCaller.keySet().iterator().next();
    Deque<T> own = Objects.requireNonNull(byCaller.remove(caller));
    T newest = own.removeLast();
    size--;
    if (!own.isEmpty()) {
      byCaller.put(caller, own);
    }
    return newest;
  }

  private Map.Entry<C, Deque<T>> largest() {
    return Collections.max(
        byCaller.entrySet(), Comparator.comparingInt(caller -> caller.getValue().size()));
  }
}
