package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.createTable;
import static io.refloat.client.OperationRequest.splitShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RowChange;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an operation reports must be what happened. */
class OperationOutcomesTest extends SnapshotTestCase {
  @Test
  void aSplitIsCompleteOnlyOnceItsShardsServe() {
    PlainCluster.run(
        cluster -> {
          cluster.create("t", 1).write(RowChange.of("row").put("f", "q", "v"));
          Admin admin = cluster.client.admin();
          cluster.coordinatorFaults =
              Faults.on(
                  Faults.Call.APPEND,
                  "",
                  new Faults.Fate.Succeed(Duration.ofMillis(50), Duration.ZERO));
          List<String> servers = cluster.liveServers();
          servers.forEach(
              server -> cluster.simulation.links().delay(server, Duration.ofMillis(150)));
          long split = admin.submit(splitShard("t", copyFromUtf8("m")));
          cluster.await("it has committed", () -> admin.operation(split).getCommitted());
          servers.forEach(cluster::kill);
          cluster.sleep(PlainCluster.PATIENCE);

          if (Admin.hasEnded(admin.operation(split))) {
            assertThat(cluster.status().getOfflineShards())
                .as("offline after a complete split")
                .isZero();
          }
        });
  }

  /** A client whose answer is lost sends the same request with the same token. */
  @Test
  void everyCopyOfARefusedRequestGetsTheSameCode() {
    run(
        it -> {
          var again = createTable("t", List.of(Family.named("f")), List.of()).withToken("once");

          it.assertRefused(again, Code.ALREADY_EXISTS, "'t'");
          it.assertRefused(again, Code.ALREADY_EXISTS, "'t'");
        });
  }
}
