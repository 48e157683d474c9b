package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import io.grpc.Status;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A real client's delete arrives after its deadline, and well before the reset that follows it. */
class HeldUpOnTheWireTest extends BigtableTestCase {
  @Test
  void theDeleteOfNodesClientIsNotApplied() throws Exception {
    try (var link = new HoldingLink(cluster.address());
        var client = ForeignClient.node(link.address(), "held-up", name)) {
      client.awaitLine("connected");
      link.hold();
      client.tellToGoOn();
      client.awaitLine("gave up");

      assertThatALaterWriteSurvives(link);

      client.tellToGoOn();
      client.awaitSuccess();
    }
  }

  @Test
  void theFirstDeleteOfAJavaClientWhoseClockIsAheadIsNotApplied() throws Exception {
    try (var link = new HoldingLink(cluster.address())) {
      var settings = new WrongClock(Duration.ofHours(1)).settingsFor(link.address());
      var writes = settings.stubSettings().mutateRowSettings();
      writes.setSimpleTimeoutNoRetriesDuration(Duration.ofSeconds(2));
      try (var client = BigtableDataClient.create(settings.build())) {
        assertThat(client.readRow(table, "r")).isNull();
        link.hold();
        var delete = RowMutation.create(table, "r", Mutation.create().deleteRow());
        assertFails(Status.Code.DEADLINE_EXCEEDED, "", () -> client.mutateRow(delete));

        assertThatALaterWriteSurvives(link);

        assertThat(client.readRow(table, "r")).isNotNull();
      }
    }
  }

  private void assertThatALaterWriteSurvives(HoldingLink link) throws Exception {
    write("r", set("f", "q", 1_000, "later"));
    assertThat(link.deliverAllBeforeTheResets()).isPositive();
    // Time for a gateway that does not wait for its caller to do the harm.
    Thread.sleep(500);
    link.release();
    assertThat(read("r")).containsExactly("f:q@1000=later");
  }
}
