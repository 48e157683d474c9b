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
 * A seed's faults of monotonic clocks. In each spell one machine may be suspended, leap or run
 * fast, while any number of the others' processes are paused, killed or cut off. They come back one
 * by one, in any order. All the while each machine's table is written and watched.
 */
final class StoppedClocksRun {
  private static final Logger log = LoggerFactory.getLogger(StoppedClocksRun.class);

  private static final int SPELLS = 2;

  private enum Fault {
    NONE,
    SUSPENSION,
    LEAP,
    FAST_CLOCK
  }

  private final Simulation simulation;
  private final SimulatedNode driver;
  private final RandomGenerator random;
  private final Machines machines;
  private final AgeingTables tables;

  private StoppedClocksRun(Simulation simulation, Machines.Storage storage)
      throws InterruptedException {
    this.simulation = simulation;
    driver = simulation.driver();
    random = simulation.random();
    machines = new Machines(simulation, random.nextInt(2, 6), storage);
    machines.storageShowsItsClock = random.nextBoolean();
    tables = new AgeingTables(simulation, machines);
  }

  /** Throws an {@link AssertionError} that names the seed and the first broken promise. */
  static void of(long seed) {
    for (Machines.Storage storage : Machines.Storage.values()) {
      log.info("The storage is {}", storage);
      Simulation.run(seed, simulation -> new StoppedClocksRun(simulation, storage).perform());
    }
  }

  private void perform() throws InterruptedException {
    for (int spell = 0; spell < SPELLS; spell++) {
      driver.sleep(Duration.ofSeconds(5));
      long began = driver.nanos();
      Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
      Machine victim = machines.all.get(random.nextBoolean() ? 0 : random.nextInt(count()));
      note("the clock of " + victim + " of " + count() + ": " + fault);
      if (fault == Fault.FAST_CLOCK) {
        runFast(victim);
      } else {
        tables.allowForTimeOff(fault == Fault.SUSPENSION);
        strike(fault, victim);
      }
      tables.awaitService();
      tables.endTimeOff(driver.since(began));
    }
    driver.sleep(AgeingTables.AGE);
    tables.stop();
  }

  /** It takes two other machines to outvote a clock whose leaps are too small to be seen. */
  private void runFast(Machine victim) throws InterruptedException {
    if (count() < 3) {
      return;
    }
    if (random.nextInt(3) == 0) {
      note("no coordinator");
      machines.all.forEach(Machine::killCoordinator);
    }
    Duration every = Duration.ofMillis(random.nextBoolean() ? 50 : 1_500);
    Duration by = every.multipliedBy(random.nextInt(10, 100)).dividedBy(100);
    note("it leaps by " + by + " every " + every);
    for (long start = driver.nanos(); driver.since(start).toSeconds() < 25; driver.sleep(every)) {
      victim.processes().forEach(it -> leap(it, by, false));
    }
    machines.all.forEach(Machine::restore);
  }

  private void strike(Fault fault, Machine victim) throws InterruptedException {
    var blows = new ArrayList<Runnable>();
    var cures = new ArrayList<Runnable>();
    if (fault == Fault.SUSPENSION) {
      List<SimulatedNode> stopped = victim.processes();
      blows.add(noted("suspend " + victim, () -> stopped.forEach(SimulatedNode::suspend)));
      cures.add(noted("wake " + victim, () -> stopped.forEach(SimulatedNode::resume)));
    } else if (fault == Fault.LEAP) {
      Duration by = Duration.ofSeconds(random.nextBoolean() ? random.nextInt(60, 90) : 7_200);
      boolean withWall = random.nextBoolean();
      List<SimulatedNode> leaping = victim.processes();
      Runnable leap = () -> leaping.forEach(it -> leap(it, by, withWall));
      (random.nextBoolean() ? blows : cures).add(noted("leap by " + by + ", " + withWall, leap));
    }
    double spared = random.nextBoolean() ? 0 : 0.4;
    for (Machine machine : machines.all) {
      if ((fault == Fault.NONE || !machine.equals(victim)) && random.nextDouble() >= spared) {
        drawMishap(machine, blows, cures);
      }
    }
    inAnyOrder(blows, 1_500);
    driver.sleep(Duration.ofSeconds(random.nextBoolean() ? 3 : random.nextInt(8, 25)));
    inAnyOrder(cures, random.nextBoolean() ? 2_000 : 15_000);
    driver.sleep(Duration.ofSeconds(2));
    victim.processes().forEach(it -> it.jumpClock(wallErrorOf(it).negated()));
  }

  private void drawMishap(Machine machine, List<Runnable> blows, List<Runnable> cures) {
    int kind = random.nextInt(8);
    if (kind == 0) {
      blows.add(noted("cut the power of " + machine, machine::cutPower));
      cures.add(noted("start " + machine, machine::restore));
    } else if (kind == 1) {
      blows.add(noted("isolate " + machine, () -> machines.cutFromTheOthers(machine)));
      cures.add(noted("heal", simulation.links()::heal));
    } else {
      List<SimulatedNode> paused = machine.processesOfTheStore();
      blows.add(noted("pause " + machine, () -> paused.forEach(SimulatedNode::pause)));
      cures.add(noted("resume the server of " + machine, machine.server()::resume));
      if (kind == 2) {
        cures.add(noted("restart the server of " + machine, machine::restartServer));
      }
      if (paused.size() > 1 && kind == 3) {
        blows.add(noted("kill the coordinator of " + machine, machine::killCoordinator));
        cures.add(noted("start the coordinator of " + machine, machine::restore));
      } else if (paused.size() > 1) {
        cures.add(noted("resume the coordinator of " + machine, machine.coordinator()::resume));
      }
    }
  }

  private void inAnyOrder(List<Runnable> events, int mostMillisBetween)
      throws InterruptedException {
    Collections.shuffle(events, random);
    for (Runnable event : events) {
      event.run();
      if (random.nextBoolean()) {
        driver.sleep(Duration.ofMillis(random.nextInt(mostMillisBetween)));
      }
    }
  }

  private static void leap(SimulatedNode node, Duration by, boolean withWall) {
    node.leap(by);
    node.jumpClock(withWall ? Duration.ZERO : by.negated());
  }

  private Duration wallErrorOf(SimulatedNode node) {
    return Duration.ofNanos((node.wallMicros() - driver.wallMicros()) * 1_000);
  }

  private Runnable noted(String what, Runnable event) {
    return () -> {
      note(what);
      event.run();
    };
  }

  private void note(String what) {
    log.info("At {}: {}", simulation.elapsed(), what);
  }

  private int count() {
    return machines.all.size();
  }
}
