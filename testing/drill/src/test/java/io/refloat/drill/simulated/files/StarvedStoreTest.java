package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Timeouts;
import io.refloat.simulation.Links;
import io.refloat.simulation.Simulation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node is short of processors, and so is late to look at each message. */
class StarvedStoreTest {
  private static final int STARVED = 10;
  private static final Duration A_WHILE = Duration.ofSeconds(20);

  @TempDir Path scratch;

  @Test
  void nodesThatKnowWhyAllAreLateMakeFewerCalls() {
    assertThat(callsAt(STARVED)).isLessThan(callsAt(1) * 8 / 10);
  }

  /** Of several seeds, since the gain of one ranges from 14 to 25%. */
  private long callsAt(int slowdown) {
    return LongStream.rangeClosed(1, 12).map(seed -> callsAt(slowdown, seed)).sum();
  }

  private long callsAt(int slowdown, long seed) {
    var calls = new AtomicLong();
    run(
        seed,
        slowdown,
        (simulation, _, _) -> {
          simulation.links().set(lateByUpTo(400));
          long before = simulation.links().calls();
          simulation.driver().sleep(A_WHILE);
          calls.set(simulation.links().calls() - before);
        });
    return calls.get();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSilentServerAndEachCoordinatorAreStillReplaced(long seed) {
    run(
        seed,
        STARVED,
        (simulation, store, client) -> {
          for (String coordinator : StoreOnFileService.COORDINATOR_RACKS) {
            String owner =
                Objects.requireNonNull(client.admin().shards("t").getFirst().server()).getName();
            store.host(owner).process().pause();
            store.host(coordinator).process().pause();
            Duration start = simulation.elapsed();

            assertThat(client.table("t").get("row")).isPresent();
            assertThat(simulation.elapsed().minus(start)).isLessThan(A_WHILE);

            store.host(coordinator).process().resume();
            simulation.driver().sleep(A_WHILE);
          }
        });
  }

  private static Links.Weather lateByUpTo(int millis) {
    return new Links.Weather(0, 0, 1, Duration.ofMillis(millis));
  }

  private interface Script {
    void run(Simulation simulation, StoreOnFileService store, RefloatClient client)
        throws Exception;
  }

  private void run(long seed, int slowdown, Script script) {
    Simulation.run(
        seed,
        simulation -> {
          simulation.showSlowdown(slowdown);
          simulation.links().set(lateByUpTo(200));
          Path folder = Files.createDirectory(scratch.resolve(seed + "-at-" + slowdown));
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 100_000, folder)) {
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            client
                .admin()
                .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            client.table("t").write(RowChange.of("row").put("f", "q", "x"));
            script.run(simulation, store, client);
          }
        });
  }
}
