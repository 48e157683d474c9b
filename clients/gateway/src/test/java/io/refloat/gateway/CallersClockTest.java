package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.api.gax.grpc.InstantiatingGrpcChannelProvider;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.BigtableDataSettings;
import com.google.cloud.bigtable.data.v2.models.ReadModifyWriteRow;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Google's Java client, on a machine whose clock keeps being set back. */
class CallersClockTest extends BigtableTestCase {
  private static final Metadata.Key<String> BEGAN =
      Metadata.Key.of("bigtable-client-attempt-epoch-usec", Metadata.ASCII_STRING_MARSHALLER);

  private final AtomicInteger hoursBehind = new AtomicInteger();
  private final AtomicInteger attempts = new AtomicInteger();

  /** An attempt is doubted once its connection is older than half of its timeout. */
  @Test
  void everyIncrementSucceedsOnceThoughTheGatewayAsksForSomeAgain() throws Exception {
    long giveUp = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    try (BigtableDataClient client = BigtableDataClient.create(settings())) {
      for (long count = 1; attempts.get() < count + 3; count++) {
        hoursBehind.incrementAndGet();
        var row =
            client.readModifyWriteRow(ReadModifyWriteRow.create(table, "r").increment("f", "n", 1));

        assertThat(row.getCells().getFirst().getValue().asReadOnlyByteBuffer().getLong())
            .isEqualTo(count);
        assertThat(System.nanoTime() - giveUp).as("no attempt was doubted").isNegative();
      }
    }
  }

  private BigtableDataSettings settings() {
    var settings = GatewayCluster.settingsFor(cluster.address());
    var channels =
        (InstantiatingGrpcChannelProvider) settings.stubSettings().getTransportChannelProvider();
    settings
        .stubSettings()
        .setTransportChannelProvider(
            channels.toBuilder()
                .setChannelConfigurator(
                    channel -> channel.usePlaintext().intercept(new SlowClock()))
                .build());
    var increments = settings.stubSettings().readModifyWriteRowSettings();
    Duration timeout = Duration.ofSeconds(8);
    increments.setRetrySettings(
        increments.getRetrySettings().toBuilder()
            .setInitialRpcTimeoutDuration(timeout)
            .setMaxRpcTimeoutDuration(timeout)
            .build());
    return settings.build();
  }

  private final class SlowClock implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
        @Override
        public void start(Listener<R> listener, Metadata headers) {
          long micros = Long.parseLong(Objects.requireNonNull(headers.get(BEGAN)));
          headers.discardAll(BEGAN);
          headers.put(BEGAN, Long.toString(micros - hoursBehind.get() * 3_600_000_000L));
          attempts.incrementAndGet();
          super.start(listener, headers);
        }
      };
    }
  }
}
