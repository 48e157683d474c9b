package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Overlapping crashes, pauses, cuts, slow links, slow logs, stuck fences and power cuts, with
 * faults of clocks on top. The faults have their own randomness, so a seed gives the same ones to
 * any build. It measures and excuses nothing: that is for whoever compares two builds.
 */
final class MixedFaultsRun {
  private static final Logger log = LoggerFactory.getLogger(MixedFaultsRun.class);

  private static final Duration LENGTH = ofSeconds(150);
  private static final List<Long> JUMPS_IN_MILLIS =
      List.of(900L, 1_900L, 3_000L, 20_000L, 143_000L, 7_200_000L, 400 * 86_400_000L);

  /** What clocks may do. */
  enum World {
    /** A minority of wall clocks is wrong. */
    WALLS,
    /** One machine is suspended, or its clocks leap. */
    STOPS,
    /** That machine's clocks also run at up to 60 times their rate. */
    RATES
  }

  private final Simulation simulation;
  private final SimulatedNode driver;
  private final RandomGenerator random;
  private final World world;
  private final Machines machines;
  private final Machine faulty;
  private Duration suspendedUntil = Duration.ZERO;

  private MixedFaultsRun(Simulation simulation, long seed, World world, Machines.Storage storage) {
    this.simulation = simulation;
    this.world = world;
    driver = simulation.driver();
    random = new SplittableRandom(~seed);
    machines = new Machines(simulation, random.nextInt(2, 6), storage);
    faulty = any(machines.all);
  }

  static TimeErrors.Worst of(long seed, World world, Machines.Storage storage) {
    var errors = new TimeErrors();
    Simulation.run(seed, it -> new MixedFaultsRun(it, seed, world, storage).perform(errors));
    return errors.worst();
  }

  private void perform(TimeErrors errors) throws InterruptedException {
    log.info("{} of {} has the faulty clock", faulty, machines.all.size());
    errors.watch(simulation, machines);
    driver.sleep(ofSeconds(20).minus(simulation.elapsed()));
    int usualGapMillis = any(List.of(1_000, 3_000, 10_000));
    while (simulation.elapsed().compareTo(LENGTH) < 0) {
      Duration length = ofMillis(random.nextInt(100, random.nextInt(4) == 0 ? 40_000 : 5_000));
      if (random.nextInt(3) == 0) {
        strikeClocks(length, ofMillis(any(JUMPS_IN_MILLIS)));
      } else {
        strike(any(machines.all), length);
      }
      driver.sleep(ofMillis(Math.round(random.nextExponential() * usualGapMillis)));
    }
    driver.sleep(ofSeconds(41));
    errors.awaitService(simulation);
  }

  private void strike(Machine machine, Duration length) {
    String host = machine.toString();
    List<SimulatedNode> up = machine.processes();
    int which = random.nextInt(2);
    switch (random.nextInt(10)) {
      case 0 -> lasting("power off " + host, length, machine::cutPower, machine::restore);
      case 1 ->
          lasting(
              "no coordinator",
              length,
              () -> machines.all.forEach(Machine::killCoordinator),
              this::restore);
      case 2, 3 ->
          pause(
              "process " + which + " of " + host,
              up.stream().skip(which).limit(1).toList(),
              length);
      case 4 -> pause(host, up, length);
      case 5 ->
          lasting(
              "cut off " + host,
              length,
              () -> machines.cutFromTheOthers(machine),
              () -> simulation.links().reconnect(host));
      case 6 -> {
        Duration delay = ofMillis(random.nextInt(50, 900));
        lasting(
            "delay " + host + " by " + delay,
            length,
            () -> simulation.links().delay(host, delay),
            () -> simulation.links().delay(host, Duration.ZERO));
      }
      case 7 -> {
        var slow = new Faults.Fate.Succeed(ofMillis(random.nextInt(3_000)), Duration.ZERO);
        Faults faults =
            which == 0
                ? Faults.on(Faults.Call.APPEND, "", slow)
                : Faults.on(Faults.Call.FENCE, "", new Faults.Fate.Refuse());
        lasting(
            which == 0 ? "slow logs" : "stuck fences",
            length,
            () -> machines.faultsOfStorage = faults,
            () -> machines.faultsOfStorage = Faults.NONE);
      }
      case 8 ->
          lasting(
              "restart the server of " + host,
              Duration.ZERO,
              machine::restore,
              machine::restartServer);
      default -> {
        if (random.nextInt(3) == 0) {
          lasting(
              "power cut", length, () -> machines.all.forEach(Machine::cutPower), this::restore);
        }
      }
    }
  }

  private void strikeClocks(Duration length, Duration by) {
    List<SimulatedNode> up = faulty.processes();
    int kind = random.nextInt(world == World.RATES ? 3 : 2);
    boolean heads = random.nextBoolean();
    if (world == World.WALLS) {
      int index = random.nextInt(machines.all.size());
      if (2 * (index + 1) < machines.all.size()) {
        machines
            .all
            .get(index)
            .setClockError(kind == 0 ? Duration.ZERO : heads ? by : by.negated());
      }
    } else if (kind == 0 && simulation.elapsed().compareTo(suspendedUntil) > 0) {
      suspendedUntil = simulation.elapsed().plus(length);
      lasting(
          "suspend",
          length,
          () -> up.forEach(SimulatedNode::suspend),
          () -> up.forEach(SimulatedNode::resume));
    } else if (kind == 1) {
      lasting(
          "leap by " + by + ", with the wall clock",
          heads ? length : Duration.ZERO,
          () -> up.forEach(it -> it.leap(by)),
          () -> up.forEach(it -> it.jumpClock(by.negated())));
    } else if (kind == 2) {
      int rate = any(List.of(2, 2, 10, 60));
      lasting(
          "run at " + rate,
          rate == 60 ? length.dividedBy(4) : length,
          () -> up.forEach(it -> it.runAt(rate)),
          () -> up.forEach(this::mendRate));
    }
  }

  private void mendRate(SimulatedNode node) {
    node.runAt(1);
    if (node.isRunning()) {
      node.jumpClock(Duration.ofNanos((driver.wallMicros() - node.wallMicros()) * 1_000));
    }
  }

  private void pause(String what, List<SimulatedNode> processes, Duration length) {
    lasting(
        "pause " + what,
        length,
        () -> processes.forEach(SimulatedNode::pause),
        () -> processes.forEach(SimulatedNode::resume));
  }

  private void restore() {
    machines.all.forEach(Machine::restore);
  }

  private void lasting(String what, Duration length, Runnable blow, Runnable cure) {
    log.info("At {}: {} for {}", simulation.elapsed(), what, length);
    blow.run();
    if (length.isZero()) {
      cure.run();
    } else {
      driver.after(length, cure);
    }
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
