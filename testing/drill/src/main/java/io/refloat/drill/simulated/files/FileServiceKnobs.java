package io.refloat.drill.simulated.files;

import io.refloat.drill.storage.workload.Workload;
import io.refloat.environment.Timeouts;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The settings of one seed.
 *
 * @param faultsAtOnce how many faults may overlap
 * @param zones over which the racks are dealt out; 0 for none
 */
record FileServiceKnobs(
    int racks,
    int fileNodes,
    int catalogMembers,
    Duration syncLatency,
    Duration replaceAfter,
    Duration betweenBursts,
    int faultsAtOnce,
    Timeouts timeouts,
    int zones) {
  /** The limit on any outage. Faults follow each other, so one wait may span several. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  FileServiceKnobs(
      int racks,
      int fileNodes,
      int catalogMembers,
      Duration syncLatency,
      Duration replaceAfter,
      Duration betweenBursts,
      int faultsAtOnce,
      Timeouts timeouts) {
    this(
        racks,
        fileNodes,
        catalogMembers,
        syncLatency,
        replaceAfter,
        betweenBursts,
        faultsAtOnce,
        timeouts,
        0);
  }

  static FileServiceKnobs draw(RandomGenerator random) {
    int racks = random.nextInt(3, 6);
    return new FileServiceKnobs(
        racks,
        oneOf(random, racks, Math.max(racks, 4), 2 * racks),
        oneOf(random, 3, 5),
        Duration.ofMillis(oneOf(random, 1, 1, 8)),
        Duration.ofSeconds(oneOf(random, 1, 5, 60)),
        Duration.ofMillis(oneOf(random, 50, 150)),
        oneOf(random, 1, 1, 3),
        new Timeouts(
            Duration.ofSeconds(oneOf(random, 1, 2, 4)),
            Timeouts.DEFAULT.takeover(),
            Duration.ofSeconds(oneOf(random, 1, 3)),
            Duration.ofSeconds(oneOf(random, 2, 3)),
            Timeouts.DEFAULT.open(),
            Duration.ofMillis(oneOf(random, 10, 100, 100))));
  }

  Workload.Settings load() {
    return new Workload.Settings(7, betweenBursts, Duration.ofSeconds(4), PATIENCE);
  }

  private static int oneOf(RandomGenerator random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
