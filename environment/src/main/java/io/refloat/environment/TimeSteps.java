package io.refloat.environment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The steps that the cluster's time has made, so that none of them makes a cell older.
 *
 * <p>The cluster's time is its <em>running time</em>, which monotonic clocks carry on and which
 * stands still while the whole cluster is off, plus a shift. Wall clocks only change the shift. The
 * time under one shift is a <em>line</em>, and a limit on age goes by the lowest line that was
 * followed within that age. A cell that a server stamped less than that long ago has a timestamp
 * from one of those lines, so it has not expired, whatever any wall clock has said.
 *
 * @param count rises with each step, and with each start at which nobody remembered the time
 * @param former the lines that are behind the present one, lowest and earliest first
 */
public record TimeSteps(long count, long shiftMicros, List<Line> former) {
  public static final TimeSteps NONE = new TimeSteps(0, 0, List.of());

  /** Outlasts a wrong step and the step back, for the sake of cells that clients stamp. */
  private static final long SHORTEST_MEMORY_MICROS = Duration.ofMinutes(3).toNanos() / 1_000;

  private static final int MOST_LINES = 32;

  /**
   * A line that the cluster has followed.
   *
   * @param leftMicros the running time by which every server had left it, or {@link #NOT_LEFT}
   */
  public record Line(long shiftMicros, long leftMicros) {
    public static final long NOT_LEFT = Long.MAX_VALUE;
  }

  public TimeSteps {
    former = List.copyOf(former);
  }

  /** The lowest timestamp that a limit on age keeps when the cluster's time is {@code micros}. */
  public long oldestKept(long micros, long maxAgeMicros) {
    long running = Math.max(micros - shiftMicros, 0);
    long since = running - Math.max(maxAgeMicros, SHORTEST_MEMORY_MICROS);
    for (Line line : former) {
      if (line.leftMicros() > since) {
        return Math.max(micros - shiftMicros + line.shiftMicros(), 0) - maxAgeMicros;
      }
    }
    return micros - maxAgeMicros;
  }

  /** After one more step, which may be of any size, or of none. */
  public TimeSteps after(long stepMicros) {
    long shift = shiftMicros + stepMicros;
    var lines = new ArrayList<>(former);
    lines.add(new Line(shiftMicros, Line.NOT_LEFT));
    lines.removeIf(line -> line.shiftMicros() >= shift);
    if (lines.size() > MOST_LINES) {
      mergeClosest(lines);
    }
    return new TimeSteps(count + 1, shift, lines);
  }

  /** Whether some server may still be stamping cells by a former line. */
  public boolean isUnderWay() {
    return former.stream().anyMatch(line -> line.leftMicros() == Line.NOT_LEFT);
  }

  /** Once no server follows a former line any more. */
  public TimeSteps completedAt(long runningMicros) {
    List<Line> left =
        former.stream()
            .map(line -> new Line(line.shiftMicros(), Math.min(line.leftMicros(), runningMicros)))
            .toList();
    return new TimeSteps(count, shiftMicros, left);
  }

  /** The lower of two lasts until the other was left, which can only make expiry later. */
  private static void mergeClosest(List<Line> lines) {
    int closest = 0;
    for (int i = 1; i < lines.size() - 1; i++) {
      closest = gapAfter(lines, i) < gapAfter(lines, closest) ? i : closest;
    }
    Line lower = lines.remove(closest);
    lines.set(closest, new Line(lower.shiftMicros(), lines.get(closest).leftMicros()));
  }

  private static long gapAfter(List<Line> lines, int index) {
    return lines.get(index + 1).leftMicros() - lines.get(index).leftMicros();
  }
}
