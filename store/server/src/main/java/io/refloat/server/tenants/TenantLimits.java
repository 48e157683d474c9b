package io.refloat.server.tenants;

import io.refloat.environment.Environment;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.tenants.CallerLimit;
import io.refloat.protocol.tenants.Metered;
import io.refloat.protocol.tenants.RateLevel;
import io.refloat.protocol.tenants.RateLevels;
import io.refloat.protocol.tenants.RateUse;
import io.refloat.protocol.tenants.RateUses;
import io.refloat.protocol.tenants.TenantRules;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The limits among the rules, as a server looks them up and reports on them. Thread-safe. */
public final class TenantLimits {
  private record Key(String caller, Metered metered) {}

  private final Environment environment;

  // Replaced whole, and never changed.
  private volatile Map<String, LimitedCaller> callers = Map.of();
  private volatile FullTables fullTables = new FullTables(List.of());

  // Guarded by this.
  private Map<Key, RateBucket> buckets = Map.of();
  private int servers = 1;
  private long reportedNanos;
  private long lookedNanos;

  public TenantLimits(Environment environment) {
    this.environment = environment;
    reportedNanos = environment.nanos();
  }

  /** Null if it has no limit. */
  public @Nullable LimitedCaller of(String caller) {
    return callers.get(caller);
  }

  /** What a change that adds to the table is told, or null if it has room. */
  public @Nullable Refusal refusalIfFull(String table) {
    return fullTables.refusalOf(table);
  }

  /** A bucket outlives the changes of its limit, and of all others. */
  public synchronized void adopt(TenantRules rules) {
    if (buckets.isEmpty()) {
      reportedNanos = environment.nanos();
      lookedNanos = reportedNanos;
    }
    var kept = new LinkedHashMap<Key, RateBucket>();
    var byName = new HashMap<String, LimitedCaller>();
    for (CallerLimit limit : rules.getCallersList()) {
      var written = new Key(limit.getCaller(), Metered.BYTES_WRITTEN);
      var examined = new Key(limit.getCaller(), Metered.CELLS_EXAMINED);
      keep(kept, written, limit.getWriteBytesPerSecond());
      keep(kept, examined, limit.getExaminedCellsPerSecond());
      byName.put(
          limit.getCaller(), new LimitedCaller(limit, kept.get(written), kept.get(examined)));
    }
    buckets = kept;
    callers = byName;
    fullTables = new FullTables(rules.getSpacesList());
  }

  /** Whether there is any limit on a rate. */
  public synchronized boolean hasRates() {
    return !buckets.isEmpty();
  }

  public synchronized boolean isUrgent() {
    long now = environment.nanos();
    boolean isUrgent = buckets.values().stream().anyMatch(it -> it.isUrgent(now));
    lookedNanos = isUrgent ? lookedNanos : now;
    return isUrgent;
  }

  public synchronized RateUses takeUses() {
    long now = environment.nanos();
    int millis = millis(now - reportedNanos);
    var uses = RateUses.newBuilder().setMillis(millis).setTickMillis(millis(now - lookedNanos));
    reportedNanos = now;
    lookedNanos = now;
    buckets.forEach(
        (key, bucket) -> {
          RateUse.Builder use = bucket.takeUse(now);
          if (use.getUsed() != 0 || use.getWaitedMicros() != 0) {
            uses.addUses(use.setCaller(key.caller).setMetered(key.metered));
          }
        });
    return uses.build();
  }

  public synchronized void heard(RateLevels told) {
    servers = told.getServers();
    var levels = new HashMap<Key, Double>();
    for (RateLevel level : told.getLevelsList()) {
      levels.put(new Key(level.getCaller(), level.getMetered()), level.getLevel());
    }
    long now = environment.nanos();
    buckets.forEach(
        (key, bucket) -> bucket.heard(levels.getOrDefault(key, 0.0), told.getServers(), now));
  }

  private synchronized void keep(Map<Key, RateBucket> kept, Key key, long limit) {
    if (limit > 0) {
      RateBucket bucket = buckets.get(key);
      if (bucket == null) {
        bucket =
            new RateBucket(
                limit, servers, () -> environment.random().nextLong(), environment.nanos());
      }
      bucket.setLimit(limit, environment.nanos());
      kept.put(key, bucket);
    }
  }

  private static int millis(long nanos) {
    return Math.clamp(nanos / 1_000_000, 1, Integer.MAX_VALUE);
  }
}
