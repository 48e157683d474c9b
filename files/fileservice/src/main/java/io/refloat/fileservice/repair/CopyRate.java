package io.refloat.fileservice.repair;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** How fast new copies have been made lately. A copy counts when it is whole. Thread-safe. */
final class CopyRate {
  private static final int SECONDS = 10;

  private final Environment environment;
  private final Metrics.Counter total;
  private final NavigableMap<Long, Long> bytesBySecond = new TreeMap<>();

  CopyRate(Environment environment) {
    this.environment = environment;
    this.total =
        environment
            .metrics()
            .counter(
                "refloat_repair_bytes_total",
                "Bytes of the copies that repair and balancing have made.");
  }

  synchronized void add(long bytes) {
    total.add(bytes);
    bytesBySecond.merge(thisSecond(), bytes, Long::sum);
  }

  synchronized long bytesPerSecond() {
    return bytesBySecond.headMap(thisSecond()).values().stream().mapToLong(it -> it).sum()
        / SECONDS;
  }

  /** Also forgets what is too old to count. */
  private long thisSecond() {
    long second = TimeUnit.NANOSECONDS.toSeconds(environment.nanos());
    bytesBySecond.headMap(second - SECONDS).clear();
    return second;
  }
}
