package io.refloat.drill.simulated;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.ShardInfo;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.LostFile;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server dies as its log goes out of reach, and an operator gives the log up amid the usual
 * faults. It is back once a salvage has looked for it, so every promise must still hold.
 */
record AbandonedLog(SimulatedRun run, LoggedBugs bugs) {
  private static final Logger log = LoggerFactory.getLogger(AbandonedLog.class);
  private static final Duration BEFORE = Duration.ofSeconds(2);
  private static final Duration FAULTS_FOR = Duration.ofSeconds(10);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(3);
  private static final int WRITES_PER_SECOND = 40;

  LoadReport perform() throws InterruptedException {
    SimulatedStore store = run.store;
    SimulatedNode driver = store.simulation.driver();
    LoadPlan plan =
        LoadPlan.of(store.simulation.random().nextLong(), run.knobs.shards(), WRITES_PER_SECOND)
            .withWritesPerRead(2)
            .withTable("abandoned");
    RefloatClient client = store.connect(DrillClients.OPTIONS.timeout());
    try (Load load = Load.create(driver, client, plan)) {
      load.startTraffic();
      load.startOperations(run.knobs.betweenOperations());
      driver.sleep(BEFORE);
      long from = load.now();
      load.shards().stream()
          .map(ShardInfo::server)
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresent(this::loseWithItsLog);
      Thread operator = driver.start("operator", () -> giveUpWhatIsListed(client.admin(), driver));
      new Mischief(store, run.knobs, new Temptation(load, driver)).run(FAULTS_FOR);
      load.excuseOutages(new Window(from, load.now()));
      run.awaitStatus("every shard is back once the log is given up", run::serves);
      operator.interrupt();
      return load.verify();
    }
  }

  private void loseWithItsLog(ServerLocation server) {
    var path = new StoragePath(StorageLayout.serverLog(server.getIncarnation()));
    log.info("At {}: {} is lost with {}", run.store.simulation.elapsed(), server.getName(), path);
    bugs.expect("The log " + path + " is missing");
    run.store.server(server.getName()).kill();
    run.store.storage.loseUntilSalvaged(path);
  }

  private static void giveUpWhatIsListed(Admin admin, SimulatedNode driver) {
    try {
      while (true) {
        driver.sleep(Duration.ofNanos(driver.random().nextLong(LONGEST_PAUSE.toNanos())));
        try {
          List<String> paths =
              admin.losses(true).getFirstList().stream().map(LostFile::getPath).toList();
          if (!paths.isEmpty()) {
            log.info("Giving up {}", paths);
            admin.submit(OperationRequest.abandonLost(paths));
          }
        } catch (RefloatException e) {
          log.debug("The operator will try again", e);
        }
      }
    } catch (InterruptedException _) {
      // That is how it is stopped.
    }
  }
}
