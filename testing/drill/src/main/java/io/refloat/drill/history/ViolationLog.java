package io.refloat.drill.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Keeps the first few violations of each promise and counts the rest. Safe from any thread. */
public final class ViolationLog {
  private static final int KEPT_PER_PROMISE = 10;

  private final List<Violation> kept = new ArrayList<>();
  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);

  public synchronized void add(Violation violation) {
    if (counts.merge(violation.promise(), 1L, Long::sum) <= KEPT_PER_PROMISE) {
      kept.add(violation);
    }
  }

  /** Empty if and only if nothing was added. */
  public synchronized List<Violation> list() {
    var all = new ArrayList<>(kept);
    counts.forEach(
        (promise, count) -> {
          if (count > KEPT_PER_PROMISE) {
            all.add(new Violation(promise, (count - KEPT_PER_PROMISE) + " more", List.of()));
          }
        });
    return all;
  }
}
