package io.refloat.drill.simulated;

import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts one coordinator, or up to half of the servers, off from the file service's catalog alone,
 * for much longer than a shard may be offline. Such nodes look healthy: they answer calls and
 * append to their logs. Meanwhile servers are killed and operations run, and since enough is left
 * to serve with, no outage is excused.
 */
final class CatalogCut {
  private static final Logger log = LoggerFactory.getLogger(CatalogCut.class);

  private static final Duration BEFORE = Duration.ofSeconds(3);
  private static final Duration LASTS = Duration.ofSeconds(100);
  private static final Duration LONGEST_DEATH = Duration.ofSeconds(3);

  /** Longer than the limit on an outage, so that no request gives up before that is passed. */
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(70);

  private static final int WRITES_PER_SECOND = 40;

  private final SimulatedStore store;
  private final Knobs knobs;
  private final SimulatedNode driver;
  private final RandomGenerator random;

  CatalogCut(SimulatedStore store, Knobs knobs) {
    this.store = store;
    this.knobs = knobs;
    driver = store.simulation.driver();
    random = store.simulation.random();
  }

  /** Begins on a whole cluster, with a table of its own, and returns the check of its record. */
  LoadReport run() throws InterruptedException {
    LoadPlan plan =
        LoadPlan.of(random.nextLong(), knobs.shards(), WRITES_PER_SECOND)
            .withWritesPerRead(2)
            .withTable("cut");
    try (Load load = Load.create(driver, store.connect(CLIENT_TIMEOUT), plan)) {
      load.startTraffic();
      load.startOperations(knobs.betweenOperations().multipliedBy(4));
      driver.sleep(BEFORE.plus(upTo(BEFORE)));
      List<? extends Member<?>> victims = victims();
      log.info("At {}: {} cannot reach the catalog", store.simulation.elapsed(), victims);
      victims.forEach(victim -> victim.catalogCut = true);
      for (int deaths = random.nextInt(3); deaths > 0; deaths--) {
        driver.after(upTo(random.nextBoolean() ? BEFORE : LASTS.dividedBy(4)), this::killAServer);
      }
      driver.sleep(LASTS);
      log.info("At {}: the catalog can be reached again", store.simulation.elapsed());
      store.all().forEach(Member::heal);
      return load.verify();
    }
  }

  private List<? extends Member<?>> victims() {
    if (store.coordinators.size() > 1 && random.nextInt(3) == 0) {
      return random.nextInt(4) == 0 ? someOf(store.coordinators, 1) : store.active();
    }
    return someOf(store.servers, 1 + random.nextInt(store.servers.size() / 2));
  }

  private void killAServer() {
    Member<?> server = someOf(store.servers, 1).getFirst();
    log.info("At {}: {} is killed", store.simulation.elapsed(), server);
    server.kill();
    driver.after(upTo(LONGEST_DEATH), server::revive);
  }

  private <T> List<T> someOf(List<T> all, int count) {
    var shuffled = new ArrayList<>(all);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }

  private Duration upTo(Duration longest) {
    return Duration.ofNanos(random.nextLong(longest.toNanos()));
  }
}
