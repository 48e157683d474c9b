package io.refloat.drill.storage;

import io.refloat.drill.WaitTimes;
import io.refloat.drill.storage.workload.Stopwatch;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How long appends and fences took, from the first fault on. Those that overlap an outage of the
 * catalog are kept apart. Safe to use from any thread.
 */
final class Timings implements Stopwatch {
  private final Waits usual = new Waits();
  private final Waits inOutages = new Waits();
  private final Map<Fault, Waits> byFault = new TreeMap<>(Comparator.comparing(Fault::toString));
  private final Map<Fault, Integer> strikes = new TreeMap<>(Comparator.comparing(Fault::toString));
  private @Nullable Waits ofLatestFault;

  private int outages;
  private int causesOfOutage;
  private long outageBeganNanos;
  private long outageEndedNanos = System.nanoTime();
  private Duration outageTime = Duration.ZERO;

  /** Waits that end from now on are put down to {@code fault}. */
  synchronized void faultBegins(Fault fault) {
    strikes.merge(fault, 1, Integer::sum);
    ofLatestFault = byFault.computeIfAbsent(fault, _ -> new Waits());
  }

  /** Times no more waits. */
  synchronized void stop() {
    ofLatestFault = null;
  }

  /** Outages may overlap, and last until each has ended. */
  synchronized void outageBegins(long nowNanos) {
    if (causesOfOutage++ == 0) {
      outages++;
      outageBeganNanos = nowNanos;
    }
  }

  synchronized void outageEnds(long nowNanos) {
    if (--causesOfOutage == 0) {
      outageEndedNanos = nowNanos;
      outageTime = outageTime.plusNanos(nowNanos - outageBeganNanos);
    }
  }

  @Override
  public void append(long startNanos, long endNanos) {
    tallies(startNanos, endNanos).forEach(waits -> waits.appends().record(startNanos, endNanos));
  }

  @Override
  public void fence(StoragePath log, long startNanos, long endNanos) {
    tallies(startNanos, endNanos).forEach(waits -> waits.fences().record(startNanos, endNanos));
  }

  synchronized StorageFigures figures(int reread, int disksRefused) {
    return new StorageFigures(
        strikes.values().stream().mapToInt(Integer::intValue).sum(),
        usual.fences().count(),
        usual.fences().percentileMs(50),
        usual.fences().percentileMs(99),
        usual.fences().longestMs(),
        usual.appends().percentileMs(50),
        usual.appends().percentileMs(99),
        usual.appends().longestMs(),
        new StorageFigures.CatalogOutages(
            outages,
            outageTime.toMillis() / 1e3,
            inOutages.fences().percentileMs(99),
            inOutages.appends().percentileMs(99),
            inOutages.appends().longestMs()),
        reread,
        disksRefused,
        byFault.entrySet().stream().map(entry -> row(entry.getKey(), entry.getValue())).toList());
  }

  private StorageFigures.OfFault row(Fault fault, Waits waits) {
    return new StorageFigures.OfFault(
        fault.toString(),
        strikes.getOrDefault(fault, 0),
        waits.fences().longestMs(),
        waits.appends().longestMs());
  }

  private synchronized List<Waits> tallies(long startNanos, long endNanos) {
    if (ofLatestFault == null) {
      return List.of();
    }
    boolean inOutage =
        startNanos - outageEndedNanos < 0
            || (causesOfOutage > 0 && endNanos - outageBeganNanos > 0);
    return inOutage ? List.of(inOutages) : List.of(usual, ofLatestFault);
  }

  private record Waits(WaitTimes appends, WaitTimes fences) {
    Waits() {
      this(new WaitTimes(), new WaitTimes());
    }
  }
}
