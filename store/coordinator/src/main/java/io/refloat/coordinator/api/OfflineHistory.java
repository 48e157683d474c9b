package io.refloat.coordinator.api;

import io.refloat.protocol.inspection.OfflineSeries;
import io.refloat.protocol.inspection.Overview;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * How many shards have been offline during this term. It is kept whether or not anybody looks,
 * because an operator comes after the event; but a quiet cluster adds nothing to it. It belongs to
 * the core's thread.
 */
final class OfflineHistory {
  /** Of each span: about one for each pixel or two of a chart. */
  static final int INTERVALS = 600;

  private final List<Series> spans =
      List.of(new Series(120), new Series(1_800), new Series(86_400));
  private int offline = -1;
  private long sinceMicros;

  void record(long micros, int count) {
    if (offline < 0) {
      sinceMicros = micros;
    }
    if (count != offline) {
      offline = count;
      for (Series series : spans) {
        series.add(micros, count);
      }
    }
  }

  void addTo(Overview.Builder overview) {
    overview.setActiveSinceMicros(sinceMicros);
    for (Series series : spans) {
      OfflineSeries.Builder shown = overview.addOfflineBuilder().setSpanSeconds(series.seconds);
      for (Point point : series.points) {
        shown.addPointsBuilder().setMicros(point.micros).setPeak(point.peak).setLast(point.last);
      }
    }
  }

  private record Point(long micros, int peak, int last) {}

  private static final class Series {
    final int seconds;
    final Deque<Point> points = new ArrayDeque<>();

    Series(int seconds) {
      this.seconds = seconds;
    }

    /** If the wall clock has gone back, the change joins the last point, so they stay in order. */
    void add(long micros, int count) {
      Point last = points.peekLast();
      if (last != null && micros - last.micros < seconds * 1_000_000L / INTERVALS) {
        points.removeLast();
        points.addLast(new Point(last.micros, Math.max(last.peak, count), count));
        return;
      }
      points.addLast(new Point(micros, count, count));
      if (points.size() > INTERVALS + 1) {
        points.removeFirst();
      }
    }
  }
}
