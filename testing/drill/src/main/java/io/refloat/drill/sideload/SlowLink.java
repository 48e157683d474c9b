package io.refloat.drill.sideload;

import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.refloat.environment.VersionGate;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A client's real network, on which replies take their turns at a limited rate. */
final class SlowLink implements Network {
  private final Network network = new GrpcNetwork();
  private final AtomicLong busyUntilNanos = new AtomicLong(System.nanoTime());
  private final double nanosPerByte;

  SlowLink(long bytesPerSecond) {
    nanosPerByte = 1e9 / bytesPerSecond;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return network.call(to, method, request, timeout).thenCompose(this::carry);
  }

  private <R> CompletableFuture<R> carry(R reply) {
    long now = System.nanoTime();
    long nanos = Math.round(((MessageLite) reply).getSerializedSize() * nanosPerByte);
    long done = busyUntilNanos.updateAndGet(busy -> Math.max(busy, now) + nanos);
    return new CompletableFuture<R>().completeOnTimeout(reply, done - now, TimeUnit.NANOSECONDS);
  }

  @Override
  public VersionGate version() {
    return network.version();
  }

  @Override
  public void bindTo(long clusterId) {
    network.bindTo(clusterId);
  }

  @Override
  public long cluster() {
    return network.cluster();
  }

  @Override
  public Listener listen(Address address, Routes routes) {
    return network.listen(address, routes);
  }

  @Override
  public void close() {
    network.close();
  }
}
