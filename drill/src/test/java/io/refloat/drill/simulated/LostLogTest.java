package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Storage has failed beyond the fault model. That may stop a shard, but must not pass unseen. */
class LostLogTest {
  @Test
  void theShardsOfAMissingLogStayOfflineAndTheirTableCanBeDropped() {
    afterLosing(MemoryStorage::delete);
  }

  @Test
  void soDoThoseOfALogWhoseEndIsMissing() {
    afterLosing((storage, log) -> storage.loseEnd(log, 1));
  }

  private static void afterLosing(BiConsumer<MemoryStorage, StoragePath> loss) {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          table.write(RowChange.of("row").put("f", "q", "acknowledged"));
          cluster.sleep(Duration.ofMillis(500));
          ServerLocation owner = cluster.ownerOf("t");

          cluster.kill(owner.getName());
          loss.accept(
              cluster.storage, new StoragePath(StorageLayout.serverLog(owner.getIncarnation())));

          assertThatThrownBy(() -> table.get("row")).isInstanceOf(RefloatException.class);
          assertThat(cluster.status().getOfflineShards()).isEqualTo(1);
          cluster.client.admin().run(OperationRequest.dropTable("t"));
          cluster.await("the recovery ends", () -> cluster.status().getRunningOperations() == 0);
        });
  }
}
