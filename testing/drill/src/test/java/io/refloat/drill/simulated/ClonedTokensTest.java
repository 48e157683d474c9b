package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.environment.ClusterVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An idempotency token that a table has seen does not count in its clone. */
class ClonedTokensTest {
  @Test
  void aCloneTakesAWriteWhoseTokenOnlyItsSourceHasSeen() {
    assertACloneTakesTheWrite(ClusterVersion.NEWEST);
  }

  @Test
  void soDoesOneOfAClusterThatWasStoppedAtVersion9() {
    assertACloneTakesTheWrite(new ClusterVersion(9));
  }

  private static void assertACloneTakesTheWrite(ClusterVersion version) {
    PlainCluster.run(
        cluster -> {
          RefloatClient client = cluster.startAnewAt(version);
          client
              .admin()
              .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
          assertThat(client.admin().status().getClusterVersion())
              .isEqualTo(version.max(ClusterVersion.OLDEST_RUNNING).number());
          client.table("t").write(put("old"));
          client.admin().run(OperationRequest.createSnapshot("t", "s"));
          client.admin().run(OperationRequest.cloneTable("s", "clone"));

          client.table("clone").write(put("new"));

          assertThat(client.table("clone").get("r").orElseThrow().text("f", "q"))
              .as("the clone's value")
              .hasValue("new");
        });
  }

  private static RowChange put(String value) {
    return RowChange.of("r")
        .put("f", "q", value)
        .withIdempotencyToken(copyFromUtf8("token-one"), 0, 0);
  }
}
