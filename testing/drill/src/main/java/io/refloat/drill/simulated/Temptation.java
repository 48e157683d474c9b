package io.refloat.drill.simulated;

import io.refloat.client.RefloatException;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.StraightTraffic;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;

/**
 * Sends requests straight to a server that is about to be replaced, for the shards that it has at
 * that moment. Traffic aimed at the start of a run soon misses, since splits and merges end the
 * shards that it names.
 */
record Temptation(Load load, SimulatedNode driver) {
  private static final Duration AFTER_HEALING = Duration.ofMillis(200);

  /** Does nothing if {@code host} has no shard, or no coordinator says which it has. */
  void offer(String host, Duration fault) {
    driver.start(
        "tempt " + host,
        () -> {
          try {
            StraightTraffic traffic = aimAt(host);
            driver.after(fault.plus(AFTER_HEALING), traffic::stop);
          } catch (IllegalArgumentException | RefloatException _) {
            // There is nothing to aim at.
          }
        });
  }

  /** A write tells a server that it is fenced. One that is only read from goes on not knowing. */
  private StraightTraffic aimAt(String host) {
    return driver.random().nextInt(3) == 0
        ? load.sendStraightTo(host, driver.network())
        : load.readStraightFrom(host, driver.network());
  }
}
