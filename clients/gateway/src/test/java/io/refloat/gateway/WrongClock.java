package io.refloat.gateway;

import com.google.api.gax.grpc.InstantiatingGrpcChannelProvider;
import com.google.cloud.bigtable.data.v2.BigtableDataSettings;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Gives Google's Java client a wrong clock, by which its attempts say when they began. */
final class WrongClock implements ClientInterceptor {
  private static final Metadata.Key<String> BEGAN =
      Metadata.Key.of("bigtable-client-attempt-epoch-usec", Metadata.ASCII_STRING_MARSHALLER);

  final AtomicInteger attempts = new AtomicInteger();
  volatile Duration ahead;

  WrongClock(Duration ahead) {
    this.ahead = ahead;
  }

  BigtableDataSettings.Builder settingsFor(Address gateway, ClientInterceptor... others) {
    var settings = GatewayCluster.settingsFor(gateway);
    var channels =
        (InstantiatingGrpcChannelProvider) settings.stubSettings().getTransportChannelProvider();
    settings
        .stubSettings()
        .setTransportChannelProvider(
            channels.toBuilder()
                .setChannelConfigurator(it -> it.usePlaintext().intercept(this).intercept(others))
                .build());
    return settings;
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        long micros = Long.parseLong(Objects.requireNonNull(headers.get(BEGAN)));
        headers.discardAll(BEGAN);
        headers.put(BEGAN, Long.toString(micros + TimeUnit.MICROSECONDS.convert(ahead)));
        attempts.incrementAndGet();
        super.start(listener, headers);
      }
    };
  }
}
