package io.refloat.shard.cells;

import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FormerLimits;
import io.refloat.shard.model.WriterLag;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Applies a family's limits to the puts of one column that no tombstone hides, shown in their
 * stored order. Reads and rewrites both ask this, so a read cannot tell whether a rewrite has run.
 *
 * <p>A version that a limit has once hidden is gone for good, even if it is still in a file when
 * the limit is raised. So the family's life is taken as a row of <em>periods</em>, one for each of
 * its former limits and one for the present. A put must get through the period in which it was
 * written and every later one. In each, it is compared only with the versions that were there too.
 *
 * <p>The present limit on age depends on the time, and is left to the caller.
 */
public final class VersionFilter {
  private final FamilySpec family;

  /** Those of the row whose puts are being shown. */
  private List<FormerLimits> former;

  /** For each period, how many versions with higher timestamps it ended with. */
  private int[] ahead;

  private long lastTimestamp;
  private int lastPeriod;

  public VersionFilter(FamilySpec family) {
    this.family = family;
    former = family.former();
    ahead = new int[former.size() + 1];
    beginColumn();
  }

  public void beginColumn() {
    Arrays.fill(ahead, 0);
    lastTimestamp = -1;
  }

  /** What it has counted of the column, for {@link #resumeAt}. */
  public List<Integer> counts() {
    return Arrays.stream(ahead).boxed().toList();
  }

  /**
   * Goes on with the column of {@code put} from between two timestamps, where another filter had
   * these counts. False, with nothing counted, if they do not fit the family.
   */
  public boolean resumeAt(StoredCell put, List<Integer> counts) {
    followRowOf(put);
    if (counts.size() != ahead.length) {
      return false;
    }
    Arrays.setAll(ahead, counts::get);
    return true;
  }

  /** Whether no further put of the column can be visible. */
  public boolean isExhausted() {
    return isFull(former.size());
  }

  /** Whether a read returns the put. The caller must be showing all of the column's puts. */
  public boolean isVisible(StoredCell put) {
    int replacedIn = enter(put);
    for (int period = lastPeriod; period < replacedIn; period++) {
      if (isFull(period) || hasExpired(put, period)) {
        return false;
      }
      ahead[period]++;
    }
    return replacedIn == ahead.length;
  }

  /**
   * Whether a rewrite must keep the put, if the column has other puts that the caller does not see.
   * A put that was replaced in a later period is kept: it may be all that hides one of those.
   *
   * @param counted false if the puts shown may never have been there together
   */
  public boolean mayMatter(StoredCell put, boolean counted) {
    if (enter(put) == lastPeriod) {
      return false;
    }
    for (int period = lastPeriod; period < ahead.length; period++) {
      if (isFull(period) || hasExpired(put, period)) {
        return false;
      }
    }
    // An unseen put may have ended this one with its own period, so it counts in no later one.
    if (counted) {
      ahead[lastPeriod]++;
    }
    return true;
  }

  /** Whether a limit on age that has ended hid the put. This does not count as showing it. */
  public boolean expiredFormerly(StoredCell put) {
    followRowOf(put);
    return IntStream.range(periodOf(put), former.size()).anyMatch(it -> hasExpired(put, it));
  }

  /** Returns the period in which the put was replaced, or one past the last if it never was. */
  private int enter(StoredCell put) {
    followRowOf(put);
    int replacedIn = put.timestamp() == lastTimestamp ? lastPeriod : ahead.length;
    lastTimestamp = put.timestamp();
    lastPeriod = periodOf(put);
    return replacedIn;
  }

  private void followRowOf(StoredCell put) {
    if (lastTimestamp < 0 && !family.returned().all().isEmpty()) {
      former = family.formerOf(put.array(), put.rowFrom(), put.rowTo());
      ahead = ahead.length == former.size() + 1 ? ahead : new int[former.size() + 1];
    }
  }

  private int periodOf(StoredCell put) {
    int period = former.size();
    while (period > 0 && put.limitsVersion() <= former.get(period - 1).version()) {
      period--;
    }
    return period;
  }

  private long microsOf(StoredCell put) {
    return family.unit().microsOf(put.timestamp());
  }

  private boolean isFull(int period) {
    int limit = period < former.size() ? former.get(period).maxVersions() : family.maxVersions();
    return ahead[period] >= Integer.toUnsignedLong(limit);
  }

  private boolean hasExpired(StoredCell put, int period) {
    return period < former.size()
        && !former.get(period).ending()
        && microsOf(put) < former.get(period).oldestKeptMicros()
        && !wasKeptForItsWriter(put, former.get(period));
  }

  /**
   * No horizon covers what an ended limit hides, so a lag must reach no other rows or older puts.
   */
  private boolean wasKeptForItsWriter(StoredCell put, FormerLimits ended) {
    for (WriterLag lag : family.lags()) {
      if (put.limitsVersion() >= lag.limitsVersion()
          && microsOf(put) >= lag.oldestKeptBy(ended)
          && lag.rows().contains(put.array(), put.rowFrom(), put.rowTo())) {
        return true;
      }
    }
    return false;
  }
}
