package io.refloat.coordinator.recovery;

import io.refloat.coordinator.state.SplitPart;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FencedLog.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Cuts a fenced log into tasks. More tasks share the work better, but each adds a piece to every
 * orphan's record, and a read to its replay.
 */
final class SplitPlan {
  private static final long SMALLEST_TASK_BYTES = 4 << 20;

  /** A splitter holds a task in memory. */
  private static final long LARGEST_TASK_BYTES = 64 << 20;

  /** Unless they would be too large. When a rack is lost, its other logs keep the rest busy. */
  private static final int MOST_TASKS = 64;

  private SplitPlan() {}

  /** Tasks for all of the log that is in none of the parts {@code done}, which are in order. */
  static List<Span> tasks(FencedLog log, List<SplitPart> done, int survivors) {
    List<Span> left = log.spans().stream().flatMap(span -> without(span, done).stream()).toList();
    long size = taskBytes(left.stream().mapToLong(Span::bytes).sum(), survivors);
    var tasks = new ArrayList<Span>();
    for (Span span : left) {
      for (Span next : cut(span, size)) {
        Span last = tasks.isEmpty() ? null : tasks.getLast();
        if (last != null && last.end() == next.first() && last.bytes() + next.bytes() / 2 <= size) {
          tasks.set(
              tasks.size() - 1, new Span(last.first(), next.end(), last.bytes() + next.bytes()));
        } else {
          tasks.add(next);
        }
      }
    }
    return tasks;
  }

  /** A size that gives every survivor the same number of tasks. */
  private static long taskBytes(long bytes, int survivors) {
    long abreast = Math.clamp(survivors, 1, MOST_TASKS);
    long waves = Math.max(Math.ceilDiv(bytes, abreast * LARGEST_TASK_BYTES), 1);
    return Math.max(Math.ceilDiv(bytes, abreast * waves), SMALLEST_TASK_BYTES);
  }

  private static List<Span> cut(Span span, long size) {
    long entries = span.end() - span.first();
    long count = Math.clamp(Math.round((double) span.bytes() / size), 1, entries);
    return LongStream.range(0, count)
        .mapToObj(
            i ->
                within(
                    span,
                    span.first() + entries * i / count,
                    span.first() + entries * (i + 1) / count))
        .toList();
  }

  private static List<Span> without(Span span, List<SplitPart> done) {
    var left = new ArrayList<Span>();
    long from = span.first();
    for (SplitPart part : done) {
      if (part.end() > from && part.first() < span.end()) {
        if (part.first() > from) {
          left.add(within(span, from, part.first()));
        }
        from = part.end();
      }
    }
    if (from < span.end()) {
      left.add(within(span, from, span.end()));
    }
    return left;
  }

  private static Span within(Span span, long first, long end) {
    double share = (double) (end - first) / (span.end() - span.first());
    return new Span(first, end, Math.round(span.bytes() * share));
  }
}
