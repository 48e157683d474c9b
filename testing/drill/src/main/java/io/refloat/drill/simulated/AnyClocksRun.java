package io.refloat.drill.simulated;

import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A seed's faults of clocks, far beyond the fault model: any number of them stop, leap, run fast or
 * are set back together. Cells may then be early or late, and requests may fail. Just one promise
 * is left, which is that a cell that was found gone never comes back.
 *
 * <p>Each spell writes some cells, upsets the clocks, looks at some of the cells, and at once takes
 * their shards to other servers, whose time may be far behind.
 */
final class AnyClocksRun {
  private static final Logger log = LoggerFactory.getLogger(AnyClocksRun.class);

  private static final String TABLE = "expiring";
  private static final int SPELLS = 6;
  private static final int ROWS_PER_SPELL = 8;

  private final Simulation simulation;
  private final SimulatedNode driver;
  private final RandomGenerator random;
  private final Machines machines;
  private final Admin admin;
  private final ExpiringRows rows;
  private Duration wallError = Duration.ZERO;

  private AnyClocksRun(Simulation simulation) {
    this.simulation = simulation;
    driver = simulation.driver();
    random = simulation.random();
    machines = new Machines(simulation, random.nextInt(1, 6));
    admin = machines.client.admin().trustingClusterTime();
    admin.run(OperationRequest.createTable(TABLE, family(Duration.ofSeconds(1)), List.of()));
    rows = new ExpiringRows(machines.client.table(TABLE), random);
  }

  /**
   * Returns how many cells were found gone, or throws an {@link AssertionError} that names the seed
   * and one that came back.
   */
  static int of(long seed) {
    var foundGone = new int[1];
    Simulation.run(seed, simulation -> foundGone[0] = new AnyClocksRun(simulation).perform());
    return foundGone[0];
  }

  private int perform() throws InterruptedException {
    for (int spell = 0; spell < SPELLS; spell++) {
      try {
        spell();
      } catch (RefloatException e) {
        note("a request failed: " + e.getMessage());
      }
      machines.loseRepliesToHeartbeats = false;
      driver.sleep(Duration.ofSeconds(3));
    }
    restartEverything();
    rows.lookAtAll();
    return rows.foundGone();
  }

  private void spell() throws InterruptedException {
    if (random.nextInt(4) == 0) {
      stepBackUnheard();
    }
    for (int row = 0; row < ROWS_PER_SPELL; row++) {
      rows.write(driver.wallMicros() + wallError.toNanos() / 1_000);
      driver.sleep(upToMillis(100));
    }
    machines.loseRepliesToHeartbeats |= random.nextBoolean();
    upsetMonotonicClocks();
    for (int looks = random.nextInt(1, 4); looks > 0; looks--) {
      rows.lookAtOneOfTheLast(ROWS_PER_SPELL);
    }
    driver.after(upToMillis(3_000), () -> machines.loseRepliesToHeartbeats = false);
    for (int events = random.nextInt(1, 4); events > 0; events--) {
      disturbShards();
      driver.sleep(upToMillis(random.nextBoolean() ? 20 : 2_000));
    }
    rows.lookAtOneOfTheLast(2 * ROWS_PER_SPELL);
    rows.lookAtAll();
  }

  /** The servers go on by the higher line, while any that starts gets the lower. */
  private void stepBackUnheard() throws InterruptedException {
    wallError = wallError.minus(ColdStartRun.drawError(random).abs());
    note("all wall clocks are off by " + wallError);
    machines.all.forEach(machine -> machine.setClockError(wallError));
    driver.sleep(Duration.ofSeconds(55));
    machines.loseRepliesToHeartbeats = true;
    driver.sleep(Duration.ofSeconds(8));
  }

  private void upsetMonotonicClocks() throws InterruptedException {
    List<Machine> victims = someMachines();
    List<SimulatedNode> struck = victims.stream().flatMap(it -> it.processes().stream()).toList();
    Duration length = upToMillis(random.nextInt(4) == 0 ? 10_000 : 2_000);
    switch (random.nextInt(3)) {
      case 0 -> {
        note(victims + " are suspended for " + length);
        struck.forEach(SimulatedNode::suspend);
        driver.sleep(length);
        struck.forEach(SimulatedNode::resume);
      }
      case 1 -> {
        note(victims + " leap by " + length);
        struck.forEach(it -> it.leap(length));
      }
      default -> {
        int times = random.nextInt(2, 30);
        note(victims + " run at " + times + " times their rate");
        struck.forEach(it -> it.runAt(times));
        driver.sleep(length.dividedBy(4));
        struck.forEach(it -> it.runAt(1));
      }
    }
  }

  private void disturbShards() {
    String server = machines.all.get(random.nextInt(machines.all.size())).toString();
    Duration age = Duration.ofSeconds(random.nextInt(4) == 0 ? 3_600 : random.nextInt(1, 3));
    switch (random.nextInt(10)) {
      case 0, 1 -> restartServers(someMachines());
      case 2 -> restartServers(machines.all);
      case 3 -> restartEverything();
      case 4, 5 -> operate("a move", OperationRequest.moveShard(TABLE, rows.newKey(), server));
      case 6 -> operate("a split", OperationRequest.splitShard(TABLE, rows.newKey()));
      case 7 -> operate("a merge", OperationRequest.mergeShards(TABLE, rows.newKey()));
      case 8 -> operate("a compaction", OperationRequest.compactTable(TABLE));
      default -> operate("age " + age, OperationRequest.alterTable(TABLE, family(age), List.of()));
    }
  }

  private void restartServers(List<Machine> which) {
    note("the servers of " + which + " restart");
    which.forEach(Machine::restartServer);
  }

  private void restartEverything() {
    note("everything restarts");
    machines.all.forEach(Machine::cutPower);
    machines.all.forEach(Machine::start);
  }

  /** It may be refused, or still be under way when the next fault comes. */
  private void operate(String what, OperationRequest request) {
    note(what);
    long id = admin.submit(request);
    if (random.nextBoolean()) {
      admin.await(id, Duration.ofSeconds(5));
    }
  }

  private List<Machine> someMachines() {
    return machines.all.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private Duration upToMillis(int most) {
    return Duration.ofMillis(random.nextInt(most));
  }

  private static List<Family> family(Duration age) {
    return List.of(
        Family.named(ExpiringRows.FAMILY).withMaxVersions(ExpiringRows.VERSIONS).withMaxAge(age));
  }

  private void note(String what) {
    log.info("At {}: {}", simulation.elapsed(), what);
  }
}
