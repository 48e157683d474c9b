package io.refloat.drill.simulated;

import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the monotonic clock of one server or coordinator at a time, or makes it leap, on top of
 * what {@link Mischief} does. It has its own randomness, so that it takes no fault from that.
 */
final class ClockFaults {
  private static final Logger log = LoggerFactory.getLogger(ClockFaults.class);

  private final SimulatedStore store;
  private final SimulatedNode driver;
  private final RandomGenerator random;

  private ClockFaults(SimulatedStore store, long seed) {
    this.store = store;
    driver = store.simulation.driver();
    random = new SplittableRandom(~seed);
  }

  static void start(SimulatedStore store, Knobs knobs, long seed, Duration length) {
    if (knobs.clocksFail()) {
      var faults = new ClockFaults(store, seed);
      faults.driver.start("clock-faults", () -> faults.strikeFor(length));
    }
  }

  private void strikeFor(Duration length) {
    long start = driver.nanos();
    try {
      while (true) {
        driver.sleep(Duration.ofMillis(random.nextInt(1_000, 5_000)));
        Duration lasting = Duration.ofMillis(random.nextInt(random.nextBoolean() ? 2_000 : 9_000));
        if (driver.since(start).plus(lasting).compareTo(length) >= 0) {
          return;
        }
        List<? extends Member<?>> among = random.nextBoolean() ? store.servers : store.active();
        if (!among.isEmpty()) {
          strike(among.get(random.nextInt(among.size())), lasting);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void strike(Member<?> victim, Duration lasting) throws InterruptedException {
    SimulatedNode process = victim.process();
    if (!process.isRunning()) {
      return;
    }
    victim.struck = true;
    if (random.nextInt(3) == 0) {
      Duration by = Duration.ofMillis(random.nextInt(random.nextBoolean() ? 5_000 : 4_000_000));
      log.info("At {}: the clocks of {} leap by {}", store.simulation.elapsed(), victim, by);
      process.leap(by);
    } else {
      log.info("At {}: the clocks of {} stop for {}", store.simulation.elapsed(), victim, lasting);
      process.suspend();
      driver.sleep(lasting);
      process.resume();
    }
  }
}
