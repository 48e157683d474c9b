package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.load.LoadReport;
import org.junit.jupiter.api.Test;

/** The main seeds say nothing of shedding unless their flood reaches it. */
class StrainedStoreTest {
  private static final long WITH_SMALL_MEMTABLES = 8;

  @Test
  void aFloodIsShedAndBreaksNoPromise() {
    SimulatedRun.simulate(
        WITH_SMALL_MEMTABLES,
        SimulatedStore.HEAP_BYTES,
        run -> {
          run.awaitStart();
          var strained = new StrainedStore(run.store, run.knobs);
          var metrics = run.store.servers.stream().map(it -> it.process().metrics()).toList();
          assertThat(strained.canBeFlooded()).isTrue();

          LoadReport report = strained.withAFlood();

          assertThat(report.violations()).isEmpty();
          assertThat(metrics)
              .anyMatch(it -> it.value("refloat_requests_refused_total", "reason", "shed") > 0);
          return report;
        });
  }
}
