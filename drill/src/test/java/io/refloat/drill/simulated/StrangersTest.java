package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A slip with an address must end in an error, never in a write that lands in another cluster. */
class StrangersTest {
  @Test
  void aServerOnAnotherClustersStorageCannotJoin() {
    PlainCluster.run(
        cluster -> {
          cluster.startServer("stray", new MemoryStorage(cluster.simulation.driver(), 2));
          cluster.sleep(Duration.ofSeconds(10));

          assertThat(cluster.status().getServersList())
              .extracting(ServerStatus::getName)
              .doesNotContain("stray");
        });
  }

  /**
   * The new cluster has the same addresses, the same table, and the same numbers for its shards.
   */
  @Test
  void aClientThatOutlivesItsClusterIsRefusedByTheNext() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          table.write(RowChange.of("row").put("f", "q", "first"));

          cluster.restartAll(new MemoryStorage(cluster.simulation.driver(), 2));
          cluster.sleep(Duration.ofSeconds(5));

          assertThatThrownBy(() -> table.write(RowChange.of("row").put("f", "q", "second")))
              .hasMessageContaining("it belongs to cluster 2 and this process belongs to cluster 1")
              .isInstanceOfSatisfying(
                  RefloatException.class,
                  failure -> assertThat(failure.effect()).isEqualTo(RefloatException.Effect.NONE));
          assertThatThrownBy(cluster::status).hasMessageContaining("it belongs to cluster 2");
        });
  }
}
