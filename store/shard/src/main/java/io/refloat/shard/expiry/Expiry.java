package io.refloat.shard.expiry;

import io.refloat.environment.ClusterInstant;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells one request which cells have expired, and notes what it has hidden. That must be covered by
 * a durable horizon before the request is answered. Not thread-safe.
 */
public final class Expiry {
  private final Schema schema;
  private final ClusterInstant now;

  /**
   * Those that hide more than the time does, which is none unless it has gone back or waits for a
   * lag.
   */
  private final Horizons ahead;

  private @Nullable Map<Integer, Long> highestHidden;
  private boolean hidByHorizon;

  public Expiry(Schema schema, ClusterInstant now, Horizons horizons) {
    this.schema = schema;
    this.now = now;
    ahead = isAnyAhead(horizons.all()) ? horizons.only(this::isAhead) : Horizons.NONE;
  }

  private boolean isAnyAhead(List<Horizon> horizons) {
    for (int i = 0; i < horizons.size(); i++) {
      if (isAhead(horizons.get(i))) {
        return true;
      }
    }
    return false;
  }

  private boolean isAhead(Horizon horizon) {
    FamilySpec family = schema.withId(horizon.family());
    return family != null && horizon.oldestKept() > family.oldestKept(now);
  }

  public Schema schema() {
    return schema;
  }

  public ClusterInstant now() {
    return now;
  }

  public Horizons ahead() {
    return ahead;
  }

  /** Whether the time hides a put. It then hides the rest of the column too. */
  public boolean hidesByTime(FamilySpec family, long timestamp) {
    if (timestamp >= family.oldestKept(now)) {
      return false;
    }
    highestHidden = highestHidden == null ? new HashMap<>() : highestHidden;
    highestHidden.merge(family.id(), timestamp, Math::max);
    return true;
  }

  /** Whether a put that the time would show was hidden earlier. It then counts as deleted. */
  public boolean hidesByHorizon(StoredCell put) {
    boolean hides = ahead.hide(put);
    hidByHorizon |= hides;
    return hides;
  }

  /**
   * Whether a put that an earlier request saw is hidden by a horizon that was logged since. The put
   * is older than any of those, so its sequence is not needed.
   */
  public boolean hidesByHorizonSince(Expiry earlier, byte[] row, int family, long timestamp) {
    for (Horizon it : ahead.all()) {
      if (it.family() == family
          && timestamp < it.oldestKept()
          && it.rows().contains(row)
          && it.oldestKept() > earlier.oldestKeptIn(family)
          && !earlier.ahead.all().contains(it)) {
        hidByHorizon = true;
        return true;
      }
    }
    return false;
  }

  public boolean hasHiddenAny() {
    return hidByHorizon || highestHidden != null;
  }

  /** Whether all that the time has hidden lies below these timestamps, given by family id. */
  public boolean hasHiddenOnlyBelow(Map<Integer, Long> limits) {
    if (highestHidden != null) {
      for (Map.Entry<Integer, Long> hidden : highestHidden.entrySet()) {
        if (hidden.getValue() >= limits.getOrDefault(hidden.getKey(), 0L)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Whether all that it has hidden was hidden from an earlier request too. */
  public boolean hasHiddenNoMoreThan(Expiry earlier) {
    return (!hidByHorizon || earlier.ahead.all().containsAll(ahead.all()))
        && (highestHidden == null
            || highestHidden.entrySet().stream()
                .allMatch(it -> it.getValue() < earlier.oldestKeptIn(it.getKey())));
  }

  private long oldestKeptIn(int familyId) {
    FamilySpec family = schema.withId(familyId);
    return family == null ? 0 : family.oldestKept(now);
  }

  /**
   * Whether the two hide the same cells, but for those that the time hides, or the horizons that
   * stand in for it beside a lag.
   */
  public boolean differsOnlyInTime(Expiry earlier) {
    return schema.equals(earlier.schema) && (ahead.equals(earlier.ahead) || schema.hasLags());
  }

  /**
   * Differs whenever another for the same reading of the time might hide other cells of these
   * families.
   */
  public long fingerprint(Set<Integer> familyIds) {
    Schema read = schema.withOnly(familyIds);
    return read.fingerprint()
        + (read.limitsAge() ? now.steps().hashCode() : 0)
        + ((long) ahead.only(it -> familyIds.contains(it.family())).hashCode() << Integer.SIZE);
  }
}
