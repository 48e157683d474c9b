package io.refloat.drill.simulated;

import io.refloat.client.RefloatClient;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.load.FullDiskSpell;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;

/**
 * A {@link FullDiskSpell} in the simulation, with the usual random faults while storage is full.
 */
record FullStorage(SimulatedStore store, Knobs knobs) implements FullDiskSpell.Disks {
  private static final long CAPACITY = 1 << 30;

  /** The reserve is whole; too short for large files; or gone. */
  private static final List<Long> LEFT_FREE = List.of(CAPACITY / 5, CAPACITY / 10, 0L);

  private static final Duration FAULTS_FOR = Duration.ofSeconds(10);
  private static final int WRITES_PER_SECOND = 40;

  LoadReport run() throws InterruptedException {
    LoadPlan plan =
        LoadPlan.of(store.simulation.random().nextLong(), knobs.shards(), WRITES_PER_SECOND)
            .withWritesPerRead(2)
            .withTable("full");
    RefloatClient client = store.connect(DrillClients.OPTIONS.timeout());
    try {
      return new FullDiskSpell(store.simulation.driver(), client, this).run(plan);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void fill() {
    store.storage.setCapacity(CAPACITY);
    store.storage.leaveFree(LEFT_FREE.get(store.simulation.random().nextInt(LEFT_FREE.size())));
  }

  @Override
  public void disturb(Load load) throws InterruptedException {
    new Mischief(store, knobs, new Temptation(load, store.simulation.driver())).run(FAULTS_FOR);
  }

  @Override
  public void free() {
    store.storage.setCapacity(Long.MAX_VALUE);
  }
}
