package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CheckReceiptsReply;
import io.refloat.protocol.admin.CheckReceiptsRequest;
import io.refloat.protocol.admin.LogEnds;
import io.refloat.protocol.admin.LossClaim;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A caller says that it saw more of a log acknowledged than its fence found. */
class MadeUpLossTest extends SnapshotTestCase {
  @Test
  void aWritersWordThatALogIsLostIsOnlyAClaim() {
    run(
        session -> {
          PlainCluster cluster = session.cluster();
          cluster.restartAll(cluster.storage);
          assertThat(session.rows("t")).isEqualTo(ROWS);
          var receipts = CheckReceiptsRequest.newBuilder();
          LogEnds fenced = askAsWriter(cluster, receipts).getLogEnds();
          receipts.putSeenEnds(fenced.getIncarnations(0), fenced.getEnds(0) + 1);

          assertThat(askAsWriter(cluster, receipts).getLostLogsList()).hasSize(1);

          assertThat(session.admin().losses(true).getTotal()).as("losses").isZero();
          assertThat(session.admin().losses(true).getClaimsList())
              .map(LossClaim::getReporter)
              .containsExactly("writer");
        });
  }

  private static CheckReceiptsReply askAsWriter(
      PlainCluster cluster, CheckReceiptsRequest.Builder receipts) {
    return cluster
        .simulation
        .node(cluster.simulation.driver().host())
        .holding(new CertificateHolder("writer", AccessRole.READ_WRITE))
        .network()
        .call(
            PlainCluster.COORDINATOR,
            AdminGrpc.getCheckReceiptsMethod(),
            receipts.build(),
            Duration.ofSeconds(10))
        .join();
  }
}
