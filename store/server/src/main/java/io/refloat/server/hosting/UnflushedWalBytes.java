package io.refloat.server.hosting;

import io.refloat.environment.Environment;
import io.refloat.server.wal.WalPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Where in the log one shard's unrecorded edits begin, and how much they take. It keeps a total for
 * each run of edits between two flushes rather than anything for each edit. A flush may cover the
 * first few edits of the next run too; that run then still counts from its start, which only keeps
 * a little more of the log.
 */
public final class UnflushedWalBytes {
  private final Environment environment;
  private final Deque<Run> runs = new ArrayDeque<>();
  private boolean runIsOpen;
  private long lastCounter;

  /**
   * Edits that follow some counter.
   *
   * @param from none of them lies before this
   * @param sinceNanos about when the first was made
   */
  public record Tail(WalPosition from, long sinceNanos, long edits, long bytes) {}

  UnflushedWalBytes(Environment environment) {
    this.environment = environment;
  }

  /** Notes the next edit, which will go no earlier in the log than {@code from}. */
  synchronized void add(long counter, int bytes, WalPosition from) {
    if (!runIsOpen) {
      runs.add(new Run(counter, from, environment.nanos()));
      runIsOpen = true;
    }
    Run run = runs.getLast();
    run.last = counter;
    run.bytes += bytes;
    lastCounter = counter;
  }

  /** Called just before a flush. */
  synchronized void endRun() {
    runIsOpen = false;
  }

  synchronized void forgetThrough(long counter) {
    runs.removeIf(run -> run.last <= counter);
    runIsOpen &= !runs.isEmpty();
  }

  synchronized long lastCounter() {
    return lastCounter;
  }

  /** The edits after {@code counter}, or null if there are none. */
  synchronized @Nullable Tail after(long counter) {
    Run first = null;
    long bytes = 0;
    for (Run run : runs) {
      if (run.last > counter) {
        first = first == null ? run : first;
        double share = Math.min(1, (run.last - counter) / (double) (run.last - run.first + 1));
        bytes += Math.round(run.bytes * share);
      }
    }
    return first == null
        ? null
        : new Tail(first.from, first.sinceNanos, lastCounter - counter, bytes);
  }

  private static final class Run {
    final long first;
    final WalPosition from;
    final long sinceNanos;
    long last;
    long bytes;

    Run(long first, WalPosition from, long sinceNanos) {
      this.first = first;
      this.from = from;
      this.sinceNanos = sinceNanos;
    }
  }
}
