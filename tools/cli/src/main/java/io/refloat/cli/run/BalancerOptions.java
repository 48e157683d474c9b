package io.refloat.cli.run;

import com.google.common.collect.Maps;
import io.refloat.coordinator.balancing.BalancerSettings;
import io.refloat.coordinator.state.Automation;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Option;

/** A coordinator's {@link BalancerSettings}. */
final class BalancerOptions {
  @Option(
      names = "--auto-balance",
      arity = "1",
      paramLabel = "true|false",
      description =
          "Move shards so that each server has its share of them, and of the load (${DEFAULT-VALUE}).")
  private boolean balance = true;

  @Option(
      names = "--auto-split",
      arity = "1",
      paramLabel = "true|false",
      description = "Split shards that are large or hot (${DEFAULT-VALUE}).")
  private boolean split = true;

  @Option(
      names = "--auto-merge",
      arity = "1",
      paramLabel = "true|false",
      description = "Merge neighbours that are small and idle (${DEFAULT-VALUE}).")
  private boolean merge = true;

  @Option(
      names = "--balance-round-ms",
      paramLabel = "N",
      description =
          "How often those three look at the cluster. A new server waits 3 rounds for shards, and load must last for 12 (${DEFAULT-VALUE}).")
  private long roundMillis = BalancerSettings.DEFAULT.round().toMillis();

  @Option(
      names = "--split-shard-kb",
      paramLabel = "N",
      description =
          "Split a shard that has more than this in its files. A merge makes at most an eighth of it (${DEFAULT-VALUE}).")
  private int splitKib = (int) (BalancerSettings.DEFAULT.splitBytes() >> 10);

  @Option(
      names = "--split-shard-rate",
      paramLabel = "N",
      description =
          "Split a shard that keeps getting more requests a second than this, and than a quarter of an average server's. One with under a twentieth of this is idle (${DEFAULT-VALUE}).")
  private int splitRate = BalancerSettings.DEFAULT.splitRate();

  @Option(
      names = "--merge-idle-s",
      paramLabel = "N",
      description = "Merge small neighbours that have been idle for this long (${DEFAULT-VALUE}).")
  private int mergeIdleSeconds = (int) BalancerSettings.DEFAULT.mergeAfter().toSeconds();

  BalancerSettings get() {
    Map<Automation, Boolean> wanted =
        Map.of(Automation.BALANCE, balance, Automation.SPLIT, split, Automation.MERGE, merge);
    return new BalancerSettings(
        Maps.filterValues(wanted, on -> !on).keySet(),
        Duration.ofMillis(roundMillis),
        (long) splitKib << 10,
        splitRate,
        Duration.ofSeconds(mergeIdleSeconds));
  }
}
