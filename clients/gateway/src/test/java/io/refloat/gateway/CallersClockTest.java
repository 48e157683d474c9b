package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.cloud.bigtable.admin.v2.models.GCRules;
import com.google.cloud.bigtable.admin.v2.models.ModifyColumnFamiliesRequest;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.BigtableDataSettings;
import com.google.cloud.bigtable.data.v2.models.Range.TimestampRange;
import com.google.cloud.bigtable.data.v2.models.ReadModifyWriteRow;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Google's Java client behind a proxy, on a machine whose clock keeps being set back. */
class CallersClockTest extends BigtableTestCase {
  private final WrongClock clock = new WrongClock(Duration.ZERO);

  /** An attempt is doubted once its connection is older than half of its timeout. */
  @Test
  void everyIncrementSucceedsOnceThoughTheGatewayAsksForSomeAgain() throws Exception {
    long giveUp = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    try (BigtableDataClient client = BigtableDataClient.create(settings())) {
      for (long count = 1; clock.attempts.get() < count + 3; count++) {
        clock.ahead = Duration.ofHours(-count);
        var row =
            client.readModifyWriteRow(ReadModifyWriteRow.create(table, "r").increment("f", "n", 1));

        assertThat(row.getCells().getFirst().getValue().asReadOnlyByteBuffer().getLong())
            .isEqualTo(count);
        assertThat(System.nanoTime() - giveUp).as("no attempt was doubted").isNegative();
      }
    }
  }

  /** The gateway's own clock agrees with the cluster's, as it does when both are wrong alike. */
  @Test
  void aPutThatWouldExpireSoonerThanItsCallerExpectsIsRefused() throws Exception {
    cluster.admin.modifyFamilies(
        ModifyColumnFamiliesRequest.of(name)
            .addFamily("aged", GCRules.GCRULES.maxAge(3, TimeUnit.HOURS)));
    clock.ahead = Duration.ofHours(-2);
    long micros = Instant.now().plus(clock.ahead).toEpochMilli() * 1_000;
    var settings = clock.settingsFor(cluster.address());
    settings.stubSettings().mutateRowSettings().setRetryableCodes();
    try (BigtableDataClient client = BigtableDataClient.create(settings.build())) {
      assertFails(
          Status.Code.UNAVAILABLE,
          "s behind the cluster's time",
          () -> client.mutateRow(RowMutation.create(table, "r", set("aged", "q", micros, "v"))));
      client.mutateRow(RowMutation.create(table, "r", set("f", "q", micros, "v")));
    }
    assertThat(read("r")).containsExactly("f:q@" + micros + "=v");
  }

  @Test
  void aRangeOfTimeCanBeDeletedUnderALimitOnAge() throws Exception {
    cluster.admin.modifyFamilies(
        ModifyColumnFamiliesRequest.of(name)
            .addFamily("aged", GCRules.GCRULES.maxAge(3, TimeUnit.HOURS)));
    long now = Instant.now().toEpochMilli() * 1_000;
    write("r", set("aged", "q", now - 1_000, "old").setCell("aged", "q", now, "kept"));
    clock.ahead = Duration.ofHours(-2);
    var settings = clock.settingsFor(cluster.address());
    settings.stubSettings().mutateRowSettings().setRetryableCodes();
    var change =
        set("f", "q", 0, "v").deleteCells("aged", bytes("q"), TimestampRange.create(0L, now));

    try (BigtableDataClient client = BigtableDataClient.create(settings.build())) {
      client.mutateRow(RowMutation.create(table, "r", change));
    }

    assertThat(read("r")).containsExactly("aged:q@" + now + "=kept", "f:q@0=v");
  }

  private BigtableDataSettings settings() {
    var ofProxy = new Metadata();
    ofProxy.put(Metadata.Key.of("via", Metadata.ASCII_STRING_MARSHALLER), "2 proxy");
    var settings =
        clock.settingsFor(cluster.address(), MetadataUtils.newAttachHeadersInterceptor(ofProxy));
    var increments = settings.stubSettings().readModifyWriteRowSettings();
    Duration timeout = Duration.ofSeconds(8);
    increments.setRetrySettings(
        increments.getRetrySettings().toBuilder()
            .setInitialRpcTimeoutDuration(timeout)
            .setMaxRpcTimeoutDuration(timeout)
            .build());
    return settings.build();
  }
}
