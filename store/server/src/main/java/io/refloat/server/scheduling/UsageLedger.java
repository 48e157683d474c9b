package io.refloat.server.scheduling;

import com.google.common.collect.Comparators;
import io.refloat.environment.Environment;
import io.refloat.protocol.usage.UsageReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Makes reports of a bounded size from what flows have been charged. A flow that is left out keeps
 * its counts, and so grows heavier until it is taken: sums over many servers miss nothing.
 */
public final class UsageLedger {
  static final int HEAVIEST = 48;
  static final int SLOWEST = 16;
  static final int OLDEST = 16;

  /** What a flow has not reported. */
  record Unreported(Flow flow, long cost, long slow, long ageNanos) {}

  private final Flows flows;
  private final Environment environment;
  private long takenNanos; // guarded by this

  UsageLedger(Flows flows, Environment environment) {
    this.flows = flows;
    this.environment = environment;
    takenNanos = environment.nanos();
  }

  public synchronized UsageReport.Builder take() {
    long now = environment.nanos();
    var passed = Duration.ofNanos(now - takenNanos);
    takenNanos = now;
    List<Unreported> all =
        flows.all().map(flow -> flow.unreported(now)).filter(Objects::nonNull).toList();
    var chosen = new ArrayList<>(greatest(all, HEAVIEST, Unreported::cost));
    chosen.addAll(greatest(all, SLOWEST, Unreported::slow));
    chosen.addAll(greatest(all, OLDEST, Unreported::ageNanos));

    var once = new TreeMap<Long, Flow>();
    chosen.forEach(it -> once.put(it.flow.number, it.flow));
    var report = UsageReport.newBuilder().setMillis(millis(passed.toNanos()));
    once.values().forEach(flow -> report.addFlows(flow.takeUsage(now)));
    return report.addAllRows(flows.rows.take(passed));
  }

  static int millis(long nanos) {
    return Math.clamp(nanos / 1_000_000, 1, Integer.MAX_VALUE);
  }

  private static List<Unreported> greatest(
      List<Unreported> all, int count, ToLongFunction<Unreported> measure) {
    // The order in which flows are listed does not repeat from a seed, so it must not break ties.
    Comparator<Unreported> order =
        Comparator.comparingLong(measure).thenComparingLong(it -> it.flow.number);
    return all.stream()
        .filter(it -> measure.applyAsLong(it) > 0)
        .collect(Comparators.greatest(count, order));
  }
}
