package io.refloat.drill.simulated;

import io.refloat.coordinator.tenants.RateLimits;
import io.refloat.protocol.tenants.CallerLimit;
import io.refloat.protocol.tenants.RateLevels;
import io.refloat.protocol.tenants.RateUse;
import io.refloat.protocol.tenants.RateUses;
import io.refloat.protocol.tenants.RulesStamp;
import io.refloat.protocol.tenants.TenantRules;
import io.refloat.protocol.usage.UsageReceipt;
import io.refloat.protocol.usage.UsageReport;
import io.refloat.server.tenants.RateBucket;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The real buckets of very many servers and the real coordinator's part, with modelled clients of
 * one caller. Times are in seconds.
 */
final class RateModel {
  static final long LIMIT = 5_000_000;

  private static final double ROUND_TRIP = 0.002;
  private static final TenantRules RULES =
      TenantRules.newBuilder()
          .setStamp(RulesStamp.newBuilder().setVersion(1))
          .addCallers(CallerLimit.newBuilder().setWriteBytesPerSecond(LIMIT))
          .build();

  private record Event(double at, long order, Runnable action) {}

  final SplittableRandom random;
  double now;
  long calls;
  long refusals;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingDouble(Event::at).thenComparingLong(Event::order));
  private final RateBucket[] buckets;
  private final long[] bytesBySecond = new long[1_000];
  private @Nullable RateLimits coordinator;
  private long scheduled;
  private double stalledUntil;

  RateModel(int servers, long seed) {
    random = new SplittableRandom(seed);
    buckets = new RateBucket[servers];
    Arrays.setAll(buckets, _ -> new RateBucket(LIMIT, servers, random, 0));
    startCoordinator();
    IntStream.range(0, servers).forEach(it -> after(random.nextDouble(), () -> tick(it, 1, 0)));
  }

  void startCoordinator() {
    coordinator = new RateLimits(() -> RULES, () -> buckets.length, this::nanos);
  }

  void stopCoordinator() {
    coordinator = null;
  }

  /** What is let in meanwhile is answered only afterwards, as when disks stall. */
  void stall(double seconds) {
    stalledUntil = now + seconds;
  }

  IntSupplier anyServer() {
    return () -> random.nextInt(buckets.length);
  }

  /** The busiest has a tenth of 600 servers' traffic. It is another one after each period. */
  IntSupplier unevenly(double period) {
    return () -> {
      int rank = (int) (StrictMath.pow(buckets.length + 1, random.nextDouble()) - 1);
      return (rank + ((int) (now / period)) * 97) % buckets.length;
    };
  }

  /** Each sends one item at a time, and all together would write so many times the limit. */
  void addClients(int clients, long bytes, double timesTheLimit, IntSupplier server) {
    double pause = Math.max(clients * (double) bytes / (timesTheLimit * LIMIT), ROUND_TRIP);
    for (int i = 0; i < clients; i++) {
      after(random.nextDouble() * pause, () -> send(bytes, pause, server, server.getAsInt()));
    }
  }

  void after(double seconds, Runnable action) {
    events.add(new Event(now + seconds, scheduled++, action));
  }

  void runUntil(double end) {
    while (events.element().at < end) {
      Event next = events.remove();
      now = next.at;
      next.action.run();
    }
  }

  /** As a part of the limit. */
  double rate(int from, int to) {
    return (double) Arrays.stream(bytesBySecond, from, to).sum() / (to - from) / LIMIT;
  }

  private void send(long bytes, double pause, IntSupplier next, int server) {
    calls++;
    if (buckets[server].admit(1, _ -> bytes, nanos()) == 1) {
      bytesBySecond[(int) now] += bytes;
      double idle = Math.max(stalledUntil - now, 0) + pause * (0.5 + random.nextDouble());
      after(idle, () -> send(bytes, pause, next, next.getAsInt()));
    } else {
      refusals++;
      double wait = buckets[server].millisToWait(1, nanos()) / 1e3;
      after(wait + ROUND_TRIP, () -> send(bytes, pause, next, server));
    }
  }

  private void tick(int server, int tick, int reported) {
    RateBucket bucket = buckets[server];
    boolean reports = tick % 4 == 0 || bucket.isUrgent(nanos());
    if (reports) {
      int millis = 250 * (tick - reported);
      RateUse use = bucket.takeUse(nanos()).build();
      var uses = RateUses.newBuilder().setMillis(millis).setTickMillis(250);
      if (!use.equals(RateUse.getDefaultInstance())) {
        uses.addUses(use);
      }
      report(
          UsageReport.newBuilder().setIncarnation(server).setSequence(tick).setRates(uses), bucket);
    }
    after(0.25, () -> tick(server, tick + 1, reports ? tick : reported));
  }

  private void report(UsageReport.Builder report, RateBucket bucket) {
    UsageReceipt receipt =
        coordinator == null
            ? UsageReceipt.getDefaultInstance()
            : coordinator.answer(report.build());
    if (receipt.hasRates()) {
      RateLevels told = receipt.getRates();
      double level = told.getLevelsCount() == 0 ? 0 : told.getLevels(0).getLevel();
      after(ROUND_TRIP, () -> bucket.heard(level, told.getServers(), nanos()));
    }
  }

  private long nanos() {
    return (long) (now * 1e9);
  }
}
