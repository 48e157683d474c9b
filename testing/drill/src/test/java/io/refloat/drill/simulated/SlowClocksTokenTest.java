package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.clients.DrillClients;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotency token with no start time comes through a gateway whose clock is an hour slow. */
class SlowClocksTokenTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsRetryHasNoSecondEffect(boolean shardIsReopened) {
    PlainCluster.run(
        cluster -> {
          var admin = cluster.client.admin();
          admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
          SimulatedNode node = cluster.simulation.node("gateway");
          node.jumpClock(Duration.ofHours(-1));
          var coordinators = List.of(PlainCluster.COORDINATOR);
          Table slow =
              node.call(
                      () ->
                          RefloatClient.connect(
                              coordinators, DrillClients.OPTIONS, node.network(), node))
                  .table("t");
          Table table = cluster.client.table("t");
          if (shardIsReopened) {
            table.write(RowChange.of("r").put("f", "q", "earlier"));
          }
          node.call(() -> slow.write(delete()));
          if (shardIsReopened) {
            admin.run(OperationRequest.splitShard("t", ByteString.copyFromUtf8("m")));
          }
          table.write(RowChange.of("r").put("f", "q", "later"));
          admin.run(OperationRequest.flushTable("t"));

          node.call(() -> slow.write(delete()));

          assertThat(table.get("r")).isPresent();
        });
  }

  private static RowChange delete() {
    return RowChange.of("r")
        .deleteRow()
        .withIdempotencyToken(ByteString.copyFromUtf8("the token"), 0, 0);
  }
}
