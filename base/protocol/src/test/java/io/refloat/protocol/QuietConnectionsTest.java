package io.refloat.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.RetryPatience;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.paths.PeerPaths;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Which silences bring a ping. The time to wait for none is measured by another connection, whose
 * call is never answered.
 */
class QuietConnectionsTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final RetryPatience PATIENT = new RetryPatience(LONG, LONG);
  private static final ScanRequest UNANSWERED = ScanRequest.newBuilder().setShardId(1).build();

  @AutoClose private final GrpcNetwork network = new GrpcNetwork();

  @AutoClose
  private final Network.Listener port =
      network.listen(
          new Address("127.0.0.1", 0),
          new Routes()
              .add(
                  DataGrpc.getScanMethod(),
                  it -> answer(it.getShardId() == 0, ScanReply.getDefaultInstance()))
              .add(
                  AdminGrpc.getWatchMapMethod(),
                  it -> answer(it.getWaitMillis() == 0, WatchMapReply.getDefaultInstance())));

  @Test
  void onlyACallThatSomebodyExpectsAnAnswerToBringsPings() {
    try (var idle = new Caller();
        var held = new Caller();
        var disregarded = new Caller();
        var overdue = new Caller();
        var waiting = new Caller()) {
      idle.scan(ScanRequest.getDefaultInstance()).join();
      held.watch(0).join();
      var unusedHeld = held.watch((int) LONG.toMillis());
      overdue.watch(0).join();
      var unusedOverdue = overdue.watch(1);
      disregarded.scan(ScanRequest.getDefaultInstance()).join();
      var unusedDisregarded = disregarded.scan(UNANSWERED);
      disregarded.calls.disregardSharedCalls();
      int before = idle.pings.get() + held.pings.get() + disregarded.pings.get();

      var unusedWaiting = waiting.scan(UNANSWERED);
      await().atMost(LONG).until(() -> waiting.pings.get() >= 2 && overdue.pings.get() >= 2);

      assertThat(idle.pings.get() + held.pings.get() + disregarded.pings.get()).isEqualTo(before);
    }
  }

  @Test
  void aHeldCallBringsPingsWhileAnotherPeerIsSilent() throws IOException {
    try (var caller = new Caller();
        var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      caller.watch(0).join();
      var unusedHeld = caller.watch((int) LONG.toMillis());
      var other =
          new PeerCalls(
              caller.paths.to(new Address("127.0.0.1", silent.getLocalPort())),
              new StandingStreams(Environment.system()),
              () -> {});

      var unusedWaiting = other.ask(DataGrpc.getScanMethod(), UNANSWERED.toByteString(), PATIENT);

      await().atMost(LONG.dividedBy(2)).until(() -> caller.pings.get() > 0);
    }
  }

  private static <R> CompletableFuture<R> answer(boolean atOnce, R reply) {
    return atOnce ? completedFuture(reply) : new CompletableFuture<>();
  }

  private final class Caller implements ClientInterceptor, AutoCloseable {
    final AtomicInteger pings = new AtomicInteger();
    final PeerPaths paths =
        new PeerPaths(
            (to, peer) ->
                NettyChannelBuilder.forAddress(to.host(), to.port())
                    .usePlaintext()
                    .intercept(this)
                    .build(),
            () -> {},
            Timeouts.DEFAULT,
            Metrics.NONE);
    final PeerCalls calls =
        new PeerCalls(
            paths.to(port.address()), new StandingStreams(Environment.system()), () -> {});

    CompletableFuture<?> scan(ScanRequest request) {
      return calls.ask(DataGrpc.getScanMethod(), request.toByteString(), PATIENT);
    }

    CompletableFuture<?> watch(int waitMillis) {
      var request = WatchMapRequest.newBuilder().setWaitMillis(waitMillis).build();
      return calls.callAlone(AdminGrpc.getWatchMapMethod(), request, PATIENT);
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      boolean isPing = method.getFullMethodName().endsWith("/Ping");
      pings.addAndGet(isPing && next.authority().equals(port.address().toString()) ? 1 : 0);
      return next.newCall(method, options);
    }

    @Override
    public void close() {
      paths.close();
    }
  }
}
