package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.api.gax.rpc.UnavailableException;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With its retries off, Google's Java client still says that it returns cookies, but cannot. */
class SingleAttemptTest extends BigtableTestCase {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @ParameterizedTest
  @ValueSource(ints = {0, -1})
  void aClientThatNeverRetriesCanWriteOnAConnectionThatHasOnlyRead(int hoursAhead)
      throws Exception {
    var settings = new WrongClock(Duration.ofHours(hoursAhead)).settingsFor(cluster.address());
    settings.stubSettings().mutateRowSettings().setSimpleTimeoutNoRetriesDuration(TIMEOUT);
    var refusals = new ArrayList<String>();
    try (BigtableDataClient client = BigtableDataClient.create(settings.build())) {
      assertThat(client.readRow(table, "r")).isNull();
      // Only a connection older than half of the timeout can put an attempt in doubt.
      Thread.sleep(TIMEOUT.dividedBy(2));

      for (int i = 0; i < 5; i++) {
        try {
          client.mutateRow(RowMutation.create(table, "r", set("f", "q" + i, 1_000, "v")));
        } catch (UnavailableException e) {
          refusals.add(e.toString());
        }
      }
    }

    assertThat(refusals).isEmpty();
    assertThat(read("r")).hasSize(5);
  }
}
