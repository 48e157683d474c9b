package io.refloat.comparison.hbase;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Picks regions with the weights of Zipf(0.99). */
final class ZipfRegions {
  private final List<TrackedRegion> regions;
  private final double[] cumulative;

  ZipfRegions(List<TrackedRegion> regions) {
    this.regions = regions;
    cumulative =
        IntStream.rangeClosed(1, regions.size()).mapToDouble(i -> Math.pow(i, -0.99)).toArray();
    for (int i = 1; i < cumulative.length; i++) {
      cumulative[i] += cumulative[i - 1];
    }
  }

  List<TrackedRegion> pick(int count) {
    return ThreadLocalRandom.current()
        .doubles(count, 0, cumulative[cumulative.length - 1])
        .mapToObj(point -> Arrays.binarySearch(cumulative, point))
        .map(i -> regions.get(i < 0 ? -i - 1 : i))
        .toList();
  }
}
