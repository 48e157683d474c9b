package io.refloat.shard.model;

import io.refloat.environment.clock.ClockLimits;

/**
 * Says that a family with no limit on age took timestamps from a clock that was behind the
 * cluster's time. A later limit goes by that clock, so that the cells last as their writer would
 * expect. See journal/bugs/timestamps-without-right-clocks.md.
 *
 * @param limitsVersion the family's at the time
 * @param rows a range with all the rows that took them
 * @param untilMicros the cluster's time by which it had taken the last
 * @param shiftMicros the table's {@linkplain io.refloat.environment.InheritedSteps#shiftAt shift}
 *     at that time
 */
public record WriterLag(
    int family,
    int limitsVersion,
    KeyRange rows,
    long untilMicros,
    long lagMicros,
    long shiftMicros) {

  /**
   * How far a sender's clock is behind. 0 if it is not shown, or two right clocks may differ so.
   */
  public static long between(long senderMicros, long nowMicros) {
    long lag = nowMicros - Math.max(senderMicros, 0);
    return senderMicros != 0 && lag > ClockLimits.MOST_SKEW_MICROS ? lag : 0;
  }

  /** The lowest timestamp that limits kept as they ended. No later step of the time changes it. */
  public long oldestKeptBy(FormerLimits ended) {
    return oldestKept(ended.oldestKeptMicros(), shiftMicros);
  }

  /**
   * The lowest timestamp that a limit keeps by the writer's clock.
   *
   * @param byCluster the lowest that it keeps by the cluster's time
   * @param shiftNow as far as the time has stepped back since, it has made up for the lag
   */
  long oldestKept(long byCluster, long shiftNow) {
    long madeUp = Math.clamp(shiftMicros - shiftNow, 0, Math.max(lagMicros, 0));
    return byCluster < untilMicros - madeUp ? byCluster - (lagMicros - madeUp) : byCluster;
  }

  /** Whether it keeps all that the other does. */
  public boolean covers(WriterLag other) {
    return isOfSamePuts(other)
        && untilMicros >= other.untilMicros
        && lagMicros >= other.lagMicros
        && shiftMicros <= other.shiftMicros
        && rows.covers(other.rows);
  }

  /** Takes in an earlier lag if that is within a factor of two, so that a shard has only a few. */
  public WriterLag absorbing(WriterLag earlier) {
    long larger = Math.max(lagMicros, earlier.lagMicros);
    if (!isOfSamePuts(earlier) || larger / 2 > Math.min(lagMicros, earlier.lagMicros)) {
      return this;
    }
    return new WriterLag(
        family,
        limitsVersion,
        rows.span(earlier.rows),
        Math.max(untilMicros, earlier.untilMicros),
        larger,
        Math.min(shiftMicros, earlier.shiftMicros));
  }

  /** One that also covers the puts of the next {@code micros}, and a lag that is so much larger. */
  public WriterLag withSlack(long micros) {
    return new WriterLag(
        family, limitsVersion, rows, untilMicros + micros, lagMicros + micros, shiftMicros);
  }

  public WriterLag within(KeyRange range) {
    return new WriterLag(
        family, limitsVersion, rows.intersect(range), untilMicros, lagMicros, shiftMicros);
  }

  private boolean isOfSamePuts(WriterLag other) {
    return family == other.family && limitsVersion == other.limitsVersion;
  }
}
