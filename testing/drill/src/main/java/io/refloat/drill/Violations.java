package io.refloat.drill;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The promises that were seen broken, each as one line. Safe to use from any thread. */
public final class Violations {
  private static final Logger log = LoggerFactory.getLogger(Violations.class);
  private static final int MOST_KEPT = 50;

  private final List<String> first = new ArrayList<>();
  private long count;

  public synchronized void add(String violation) {
    if (++count <= MOST_KEPT) {
      log.error("Violation: {}", violation);
      first.add(violation);
    }
  }

  /** Adds that {@code what} failed, and logs the stack trace. */
  public synchronized void add(String what, Throwable failure) {
    if (count < MOST_KEPT) {
      log.error("Failure of {}", what, failure);
    }
    String kind = failure.getClass().getSimpleName();
    add(
        what
            + ": "
            + (failure.getMessage() == null ? kind : failure.getMessage() + " (" + kind + ")"));
  }

  public synchronized boolean isEmpty() {
    return count == 0;
  }

  /** The first of them, and then how many more there were. */
  public synchronized List<String> list() {
    var lines = new ArrayList<>(first);
    if (count > MOST_KEPT) {
      lines.add("and " + (count - MOST_KEPT) + " more");
    }
    return lines;
  }
}
