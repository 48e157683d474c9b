package io.refloat.drill.model;

import io.refloat.client.Family;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Which limits each family has had, and when. One thread at a time alters it, and any may read it.
 */
final class SchemaHistory {
  private static final long NEVER = Long.MAX_VALUE;

  /**
   * The time for which a family had one pair of limits. A family that is dropped keeps no versions.
   *
   * @param possibly from the submission of the alteration that set them to the end of the next
   * @param certainly from the end of the one to the submission of the next; empty until that end
   */
  record Period(int maxVersions, long maxAgeMicros, Interval possibly, Interval certainly) {
    boolean isDropped() {
      return maxVersions == 0;
    }

    /** The lowest timestamp that has not expired at {@code now}. */
    long oldestKept(long now) {
      return maxAgeMicros == 0 ? 0 : now - maxAgeMicros;
    }

    private Period during(Interval possibly, Interval certainly) {
      return new Period(maxVersions, maxAgeMicros, possibly, certainly);
    }
  }

  private volatile Map<String, List<Period>> periods;
  private Map<String, List<Period>> beforeTheAlteration;

  SchemaHistory(List<Family> families) {
    var first = new LinkedHashMap<String, List<Period>>();
    var always = new Interval(0, NEVER);
    for (Family family : families) {
      first.put(
          family.name(), List.of(new Period(family.maxVersions(), ageOf(family), always, always)));
    }
    periods = first;
    beforeTheAlteration = first;
  }

  /** Those that may have applied at {@code since} or later, oldest first. */
  List<Period> periodsSince(String family, long since) {
    List<Period> all = periods.getOrDefault(family, List.of());
    int first = all.size();
    while (first > 0 && all.get(first - 1).possibly().to() >= since) {
      first--;
    }
    return all.subList(first, all.size());
  }

  boolean mayBeDropped(String family, long since) {
    return periodsSince(family, since).stream().anyMatch(Period::isDropped);
  }

  void beginSetting(Family family, long now) {
    begin(family.name(), family.maxVersions(), ageOf(family), now);
  }

  void beginDropping(String family, long now) {
    begin(family, 0, 0, now);
  }

  void complete(String family, long now) {
    var list = new ArrayList<>(periodsSince(family, 0));
    Period next = list.removeLast();
    Period last = list.removeLast();
    list.add(last.during(new Interval(last.possibly().from(), now), last.certainly()));
    list.add(next.during(next.possibly(), new Interval(now, NEVER)));
    replace(family, list);
  }

  /** An alteration that was rolled back leaves no trace. */
  void rollBack() {
    periods = beforeTheAlteration;
  }

  private void begin(String family, int maxVersions, long maxAgeMicros, long now) {
    beforeTheAlteration = periods;
    var list = new ArrayList<>(periodsSince(family, 0));
    Period last = list.removeLast();
    list.add(last.during(last.possibly(), new Interval(last.certainly().from(), now)));
    var notYet = new Interval(NEVER, 0);
    list.add(new Period(maxVersions, maxAgeMicros, new Interval(now, NEVER), notYet));
    replace(family, list);
  }

  private void replace(String family, List<Period> list) {
    var changed = new LinkedHashMap<>(periods);
    changed.put(family, List.copyOf(list));
    periods = changed;
  }

  private static long ageOf(Family family) {
    return TimeUnit.MICROSECONDS.convert(family.maxAge());
  }
}
