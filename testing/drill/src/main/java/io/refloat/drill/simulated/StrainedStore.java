package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.refloat.client.Admin;
import io.refloat.client.RefloatClient;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.stage.Automatic;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Troubles that random faults are too brief to cause: a server stutters until it loses its shards,
 * a table is offered more than its flushes take until the excess is shed, or a bulk job is paced.
 * The usual faults and operations then strike while that goes on.
 */
final class StrainedStore {
  private static final Logger log = LoggerFactory.getLogger(StrainedStore.class);

  private static final Duration UNTIL_SLOW = ofMillis(3_500);
  private static final Duration UNTIL_SHED = ofSeconds(7);
  private static final Duration FAULTS_FOR = ofSeconds(3);
  private static final Duration CLIENT_TIMEOUT = ofSeconds(8);
  private static final int WRITES_PER_SECOND = 20;

  /** Such memtables, flushed so slowly, take under half of the flood. */
  private static final long SMALL_MEMTABLES_BYTES = 256 << 10;

  private static final Duration SLOW_FLUSH = ofMillis(1_200);
  private static final int FLOOD_ROW_BYTES = 32 << 10;
  private static final int FLOOD_WRITES_PER_SECOND = 200;

  private static final int FILLS = 5;
  private static final int ROWS_OF_A_FILL = 500;
  private static final int BULK_ROW_BYTES = 64;
  private static final Duration BETWEEN_FILLS = ofMillis(500);

  private final SimulatedStore store;
  private final Knobs knobs;
  private final SimulatedNode driver;
  private final RandomGenerator random;
  private boolean isOver;

  StrainedStore(SimulatedStore store, Knobs knobs) {
    this.store = store;
    this.knobs = knobs;
    driver = store.simulation.driver();
    random = store.simulation.random();
  }

  /**
   * Each begins on a whole cluster, with a table of its own, and returns the check of its record.
   */
  LoadReport withASlowServer() throws InterruptedException {
    try (Load load = loadOf(plan(4 * store.servers.size()))) {
      load.startTraffic();
      load.startOperations(knobs.betweenOperations());
      Member<?> victim = store.servers.get(random.nextInt(store.servers.size()));
      log.info("At {}: {} begins to stutter", store.simulation.elapsed(), victim);
      stutter(victim.process());
      driver.sleep(UNTIL_SLOW.minusMillis(random.nextInt(1_500)));
      return endAfterFaults(load);
    }
  }

  /** Work costs no time in the simulation, so only memory can set a capacity that is soon met. */
  boolean canBeFlooded() {
    return knobs.flush().memoryBytes() <= SMALL_MEMTABLES_BYTES;
  }

  LoadReport withAFlood() throws InterruptedException {
    try (Load load = loadOf(plan(1).withRowBytes(FLOOD_ROW_BYTES))) {
      log.info("At {}: a flood begins", store.simulation.elapsed());
      store.servers.forEach(server -> server.tripwire = (call, _) -> delay(server.process(), call));
      // Hasty splits would keep it from being overloaded, until the faults begin.
      Admin admin = store.connect(DrillClients.OPTIONS.timeout()).admin();
      Automatic.switchOff(admin);
      load.startOffer(FLOOD_WRITES_PER_SECOND, UNTIL_SHED.plus(FAULTS_FOR.dividedBy(2)));
      driver.sleep(UNTIL_SHED);
      Automatic.switchOn(admin);
      return endAfterFaults(load);
    }
  }

  /** Gives the checks of the live load and of the job. */
  List<LoadReport> withABulkJob() throws InterruptedException {
    RefloatClient patient = store.connect(DrillClients.OPTIONS.timeout());
    try (Load load = loadOf(plan(2 * store.servers.size()));
        Load job = Load.create(driver, patient, plan(2).withTable("bulk"))) {
      load.startTraffic();
      driver.sleep(BETWEEN_FILLS);
      log.info("At {}: a bulk job begins", store.simulation.elapsed());
      List<List<RowRange>> shards = List.of(job.shards().stream().map(Load::rowsOf).toList());
      var filling =
          CompletableFuture.runAsync(() -> fill(job, shards), it -> driver.start("job", it));
      LoadReport ofLoad = endAfterFaults(load);
      filling.join();
      job.excuseOutages(new Window(0, job.now()));
      return List.of(ofLoad, job.verify());
    }
  }

  private void fill(Load job, List<List<RowRange>> shards) {
    try {
      for (int fill = 0; fill < FILLS && !isOver; fill++) {
        job.fill(shards, ROWS_OF_A_FILL, BULK_ROW_BYTES);
        driver.sleep(BETWEEN_FILLS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private LoadPlan plan(int shards) {
    return LoadPlan.of(random.nextLong(), shards, WRITES_PER_SECOND)
        .withWritesPerRead(4)
        .withTable("strained");
  }

  private Load loadOf(LoadPlan plan) {
    return Load.create(driver, store.connect(CLIENT_TIMEOUT), plan);
  }

  private LoadReport endAfterFaults(Load load) throws InterruptedException {
    new Mischief(store, knobs, new Temptation(load, driver)).run(FAULTS_FOR);
    isOver = true;
    load.excuseOutages(new Window(0, load.now()));
    return load.verify();
  }

  private void stutter(SimulatedNode server) {
    if (!isOver) {
      server.pause();
      driver.after(ofMillis(80), server::resume);
      driver.after(ofMillis(100), () -> stutter(server));
    }
  }

  private boolean delay(SimulatedNode caller, Faults.Call call) {
    try {
      if (!isOver && call == Faults.Call.COMMIT_FILE) {
        caller.sleep(SLOW_FLUSH);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return false;
  }
}
