package io.refloat.drill.simulated;

import io.refloat.protocol.StorageLayout;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Each append to the coordinator's log takes longer than one try at a call. */
class SlowRecordsTest {
  private static final Faults SLOW =
      Faults.on(
          Faults.Call.APPEND, "", new Faults.Fate.Succeed(Duration.ofMillis(3_500), Duration.ZERO));

  @Test
  void aServerJoins() {
    PlainCluster.run(
        cluster -> {
          cluster.coordinatorFaults = SLOW;
          cluster.startServer("late", cluster.storage);
          cluster.await(
              "it has joined",
              () -> cluster.storage.list(StorageLayout.SERVER_LOGS, "", 9).size() == 4);
        });
  }
}
