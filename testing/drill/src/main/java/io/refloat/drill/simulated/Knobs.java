package io.refloat.drill.simulated;

import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.coordinator.balancing.BalancerSettings;
import io.refloat.environment.Timeouts;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.server.maintenance.FlushThresholds;
import java.time.Duration;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The settings of one run. Each seed has its own, mostly far smaller than anyone would ship, so
 * that half a minute of light load flushes, compacts, trims, snapshots and overloads.
 */
record Knobs(
    int servers,
    int coordinators,
    int shards,
    int writesPerSecond,
    boolean clocksFail,
    FlushThresholds flush,
    long snapshotEvery,
    Duration storageLatency,
    Duration clientTimeout,
    Duration betweenOperations,
    Duration betweenFaults,
    CheckpointPolicy ahead,
    long shortTailBytes,
    Timeouts timeouts) {

  /** With the shipped limits on time, but for the one on silence. */
  Knobs(
      int servers,
      int coordinators,
      int shards,
      int writesPerSecond,
      boolean clocksFail,
      Duration silenceLimit,
      FlushThresholds flush,
      long snapshotEvery,
      Duration storageLatency,
      Duration clientTimeout,
      Duration betweenOperations,
      Duration betweenFaults,
      CheckpointPolicy ahead,
      long shortTailBytes) {
    this(
        servers,
        coordinators,
        shards,
        writesPerSecond,
        clocksFail,
        flush,
        snapshotEvery,
        storageLatency,
        clientTimeout,
        betweenOperations,
        betweenFaults,
        ahead,
        shortTailBytes,
        Timeouts.DEFAULT.withSilence(silenceLimit));
  }

  /**
   * A coordinator that saves its state often also gives each few shards a manifest of their own.
   */
  int manifestBytes() {
    return snapshotEvery < 1_000 ? (int) snapshotEvery : CoordinatorSettings.USUAL_MANIFEST_BYTES;
  }

  static Knobs draw(RandomGenerator random) {
    return new Knobs(
        random.nextInt(2, 7),
        random.nextInt(1, 4),
        oneOf(random, 1, 4, 12),
        oneOf(random, 40, 100, 250),
        random.nextInt(5) == 0,
        new FlushThresholds(
            oneOf(random, 256, 16_384) << 10,
            oneOf(random, 32, 16_384) << 10,
            oneOf(random, 4, 32, 4_096) << 10,
            Duration.ofSeconds(oneOf(random, 3, 1_800))),
        oneOf(random, 40, 300, 250_000),
        Duration.ofMillis(oneOf(random, 1, 3, 20)),
        Duration.ofSeconds(oneOf(random, 5, 70, 70)),
        Duration.ofMillis(oneOf(random, 100, 500, 2_000)),
        Duration.ofMillis(oneOf(random, 500, 1_500, 4_000)),
        new CheckpointPolicy(
            oneOf(random, 0, 1, 1, 4_096), Duration.ofMillis(oneOf(random, 30, 200, 1_000))),
        oneOf(random, 0, 8, 16_384) << 10,
        new Timeouts(
            Duration.ofSeconds(oneOf(random, 1, 2)),
            Duration.ofMillis(oneOf(random, 500, 1_500, 1_500)),
            Duration.ofSeconds(oneOf(random, 1, 3, 3)),
            Duration.ofSeconds(oneOf(random, 2, 3)),
            Timeouts.DEFAULT.open(),
            Timeouts.DEFAULT.lag()));
  }

  /** So hasty that the cluster moves, splits and merges shards in the few calm seconds of a run. */
  static BalancerSettings drawBalancer(RandomGenerator random) {
    return new BalancerSettings(
        Set.of(),
        Duration.ofMillis(oneOf(random, 50, 100, 250)),
        oneOf(random, 16, 64, 4_096) << 10,
        oneOf(random, 10, 40, 2_000),
        Duration.ofSeconds(oneOf(random, 1, 3)));
  }

  /** A rack has two servers at most, so this is what lets any of them relay. */
  int fewestToRelay() {
    return servers % 2 == 0 ? 1 : 2;
  }

  Duration silenceLimit() {
    return timeouts.silence();
  }

  private static int oneOf(RandomGenerator random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
