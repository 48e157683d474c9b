package io.refloat.drill.simulated;

import io.refloat.procedure.log.ProcedureLogPaths;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loses for good, several times over, every copy of the coordinators' logs, or else of their twins.
 * The active coordinator often goes in the same instant, while one of the two is ahead. A snapshot
 * is lost too, once.
 */
record StateLosses(SimulatedStore store, Mischief mischief, RandomGenerator random) {
  private static final Logger log = LoggerFactory.getLogger(StateLosses.class);
  private static final ProcedureLogPaths PATHS = ProcedureLogPaths.DEFAULT;
  private static final int LOSSES = 3;

  /** Returns at once. */
  void strikeWithin(Duration time) {
    boolean ofTwins = random.nextBoolean();
    for (int i = 0; i < LOSSES; i++) {
      within(time, () -> loseLogs(ofTwins));
    }
    within(time, this::loseASnapshot);
  }

  private void within(Duration time, Runnable fault) {
    store.simulation.driver().after(Duration.ofNanos(random.nextLong(time.toNanos())), fault);
  }

  private void loseLogs(boolean ofTwins) {
    List<Long> logs = PATHS.logs(store.storage);
    for (long generation : PATHS.twins(store.storage)) {
      if (logs.contains(generation)) {
        lose(ofTwins ? PATHS.twin(generation) : PATHS.log(generation));
      }
    }
    if (random.nextBoolean() && !mischief.isOver()) {
      store.active().forEach(mischief::fell);
    }
  }

  private void loseASnapshot() {
    List<Long> snapshots = PATHS.snapshots(store.storage);
    if (!snapshots.isEmpty()) {
      lose(PATHS.snapshot(snapshots.get(random.nextInt(snapshots.size()))));
    }
  }

  private void lose(StoragePath path) {
    log.info("At {}: every copy of {} is lost", store.simulation.elapsed(), path);
    store.storage.loseCopies(path, random.nextBoolean());
  }
}
