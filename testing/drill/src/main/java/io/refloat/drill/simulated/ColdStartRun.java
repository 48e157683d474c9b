package io.refloat.drill.simulated;

import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A seed's cold starts. One machine or many lose power several times, and some or all come back,
 * with any number of clocks wrong alike. The table must serve within a minute, with nobody's help.
 */
final class ColdStartRun {
  private static final Logger log = LoggerFactory.getLogger(ColdStartRun.class);

  private static final int STARTS = 3;
  private static final Duration BETWEEN_WRITES = Duration.ofMillis(1_700);

  private final SimulatedNode driver;
  private final RandomGenerator random;
  private final Machines machines;
  private final AgeingRow row;

  private ColdStartRun(Simulation simulation) {
    driver = simulation.driver();
    random = simulation.random();
    machines = new Machines(simulation, oneOf(random, 1, 2, 3, 5, 5));
    row = new AgeingRow(driver, machines.client);
  }

  /** Throws an {@link AssertionError} that names the seed and the first broken promise. */
  static void of(long seed) {
    Simulation.run(seed, simulation -> new ColdStartRun(simulation).perform());
  }

  static Duration drawError(RandomGenerator random) {
    Duration size = Duration.ofSeconds(oneOf(random, 20, 143, 7_200, 400 * 86_400));
    return random.nextInt(3) == 0 ? size.negated() : size;
  }

  private void perform() throws InterruptedException {
    for (int start = 0; start < STARTS; start++) {
      row.lowerTheLimit();
      writeFor(AgeingRow.BRIEF.plusSeconds(5));
      row.raiseTheLimit();
      machines.all.forEach(Machine::killCoordinator);
      writeFor(Duration.ofSeconds(oneOf(random, 0, 2, 15)));
      row.check();

      startCold();
      writeFor(Duration.ofSeconds(oneOf(random, 5, 5, 20, 70)));
      row.compact();
      machines.all.forEach(machine -> machine.setClockError(Duration.ZERO));
      machines.all.forEach(Machine::start);
      driver.sleep(Duration.ofSeconds(3));
    }
    writeFor(Duration.ofSeconds(oneOf(random, 5, 5, 70)));
  }

  private void startCold() throws InterruptedException {
    long cut = driver.nanos();
    machines.all.forEach(Machine::cutPower);
    driver.sleep(Duration.ofSeconds(oneOf(random, 0, 1, 30, 300)));

    int count = machines.all.size();
    List<Machine> wrong = someMachines(random.nextInt(random.nextInt(count + 1) + 1));
    List<Machine> away = someMachines(random.nextBoolean() ? 0 : random.nextInt(count));
    Duration error = drawError(random);
    log.info("Of {} machines, {} are wrong by {}, and {} are away", count, wrong, error, away);
    wrong.forEach(machine -> machine.setClockError(error));
    if (2 * wrong.size() > count) {
      row.allowForAWrongMajority();
    }
    machines.all.getFirst().start();
    driver.sleep(Duration.ofMillis(random.nextInt(5_000)));
    machines.all.stream().filter(machine -> !away.contains(machine)).forEach(Machine::start);
    row.awaitService(cut);
  }

  private void writeFor(Duration length) throws InterruptedException {
    for (long start = driver.nanos(); driver.since(start).compareTo(length) < 0; ) {
      long right = machines.all.stream().filter(Machine::showsTheTime).count();
      row.write(2 * right > machines.all.size());
      driver.sleep(BETWEEN_WRITES);
    }
  }

  private List<Machine> someMachines(int count) {
    var all = new ArrayList<>(machines.all);
    Collections.shuffle(all, random);
    return all.subList(0, count);
  }

  private static int oneOf(RandomGenerator random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
