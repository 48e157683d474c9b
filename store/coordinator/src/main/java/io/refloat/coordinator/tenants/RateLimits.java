package io.refloat.coordinator.tenants;

import io.refloat.protocol.tenants.CallerLimit;
import io.refloat.protocol.tenants.Metered;
import io.refloat.protocol.tenants.RateLevel;
import io.refloat.protocol.tenants.RateLevels;
import io.refloat.protocol.tenants.RateUse;
import io.refloat.protocol.tenants.RateUses;
import io.refloat.protocol.tenants.TenantRules;
import io.refloat.protocol.usage.UsageReceipt;
import io.refloat.protocol.usage.UsageReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Holds callers to their rates across the cluster. It adds up servers' reports, and answers each
 * with the same few levels. One thread at a time gives it reports, and that is not the core's.
 */
public final class RateLimits {
  private static final long ROUND_NANOS = Duration.ofMillis(500).toNanos();

  /** Every server has reported by then. Until then they go by what they were last told. */
  private static final long LEARNING_NANOS = Duration.ofMillis(1_100).toNanos();

  private static final long REPORT_LASTS_NANOS = Duration.ofMillis(3_500).toNanos();

  private record Key(String caller, Metered metered) {}

  private record Heard(RateUses report, long sequence, long nanos) {}

  private final Supplier<TenantRules> rules;
  private final IntSupplier servers;
  private final LongSupplier clock;
  private final Map<Long, Heard> latest = new LinkedHashMap<>();
  private Map<Key, RateControl> controls = Map.of();
  private TenantRules followed = TenantRules.getDefaultInstance();
  private boolean hasHeard;
  private long roundNanos;
  private UsageReceipt receipt = UsageReceipt.getDefaultInstance();
  private volatile List<RateLevel> levels = List.of();

  /**
   * @param servers how many live
   * @param clock in nanoseconds
   */
  public RateLimits(Supplier<TenantRules> rules, IntSupplier servers, LongSupplier clock) {
    this.rules = rules;
    this.servers = servers;
    this.clock = clock;
  }

  public UsageReceipt answer(UsageReport report) {
    long now = clock.getAsLong();
    if (!hasHeard) {
      hasHeard = true;
      roundNanos = now;
    }
    follow(rules.get());
    boolean isUrgent = count(report, now);
    long passed = now - roundNanos;
    if (receipt.hasRates() ? isUrgent || passed >= ROUND_NANOS : passed >= LEARNING_NANOS) {
      roundNanos = now;
      receipt = UsageReceipt.newBuilder().setRates(round(now, (double) passed / 1e9)).build();
    }
    return receipt;
  }

  /** Of all limits that are in use. For any thread. */
  public List<RateLevel> levels() {
    return levels;
  }

  private void follow(TenantRules next) {
    if (next.getStamp().equals(followed.getStamp())) {
      return;
    }
    followed = next;
    var kept = new LinkedHashMap<Key, RateControl>();
    for (CallerLimit limit : next.getCallersList()) {
      String caller = limit.getCaller();
      keep(kept, new Key(caller, Metered.BYTES_WRITTEN), limit.getWriteBytesPerSecond());
      keep(kept, new Key(caller, Metered.CELLS_EXAMINED), limit.getExaminedCellsPerSecond());
    }
    controls = kept;
  }

  private void keep(Map<Key, RateControl> kept, Key key, long limit) {
    if (limit > 0) {
      RateControl control = controls.getOrDefault(key, new RateControl(limit));
      control.setLimit(limit);
      kept.put(key, control);
    }
  }

  /** Says whether some caller has just gone over its limit, or far beyond its level. */
  private boolean count(UsageReport report, long now) {
    Heard last = latest.get(report.getIncarnation());
    if (!report.hasRates() || (last != null && last.sequence >= report.getSequence())) {
      return false;
    }
    latest.put(report.getIncarnation(), new Heard(report.getRates(), report.getSequence(), now));
    if (last != null) {
      forgetWaitsIn(last.report);
    }
    boolean isUrgent = false;
    for (RateUse use : report.getRates().getUsesList()) {
      RateControl control = controls.get(new Key(use.getCaller(), use.getMetered()));
      if (control != null) {
        control.charge(use.getUsed());
        control.noteWaiting(waitingIn(report.getRates(), use));
        isUrgent |= control.isUrgent();
      }
    }
    return isUrgent;
  }

  private void forgetWaitsIn(RateUses outdated) {
    for (RateUse use : outdated.getUsesList()) {
      RateControl control = controls.get(new Key(use.getCaller(), use.getMetered()));
      if (control != null) {
        control.noteWaiting(-waitingIn(outdated, use));
      }
    }
  }

  private RateLevels round(long now, double seconds) {
    latest.values().removeIf(it -> now - it.nanos > REPORT_LASTS_NANOS);
    Map<Key, RateControl.Sums> sums = sumsOfLatest();
    var inUse = new ArrayList<RateLevel>();
    controls.forEach(
        (key, control) -> {
          control.round(sums.getOrDefault(key, new RateControl.Sums()), seconds);
          if (control.level() > 0 || control.usualRate() >= 1) {
            inUse.add(
                RateLevel.newBuilder()
                    .setCaller(key.caller)
                    .setMetered(key.metered)
                    .setLevel(control.level())
                    .setUsualRate(control.usualRate())
                    .build());
          }
        });
    levels = inUse;
    return RateLevels.newBuilder()
        .setServers(servers.getAsInt())
        .addAllLevels(inUse.stream().filter(it -> it.getLevel() > 0).toList())
        .build();
  }

  private Map<Key, RateControl.Sums> sumsOfLatest() {
    var sums = new HashMap<Key, RateControl.Sums>();
    for (Heard heard : latest.values()) {
      double millis = Math.max(heard.report.getMillis(), 1);
      for (RateUse use : heard.report.getUsesList()) {
        var key = new Key(use.getCaller(), use.getMetered());
        RateControl.Sums sum = sums.computeIfAbsent(key, _ -> new RateControl.Sums());
        sum.rate += (double) Math.max(use.getUsed(), 0) * 1_000 / millis;
        sum.waitingServers += waitingIn(heard.report, use);
        sum.activeServers++;
      }
    }
    return sums;
  }

  /** The part of its last tick for which a server kept the caller waiting. */
  private static double waitingIn(RateUses report, RateUse use) {
    return Math.clamp(use.getWaitedMicros() / (Math.max(report.getTickMillis(), 1) * 1e3), 0, 1);
  }
}
