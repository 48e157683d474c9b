package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.InternalProtocolNegotiators;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.relay.RelayGrpc;
import io.refloat.protocol.relay.TunnelChunk;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * The port has room for two connections, three streams and 100 KB unread, and holds every call for
 * ever.
 */
class ConnectionLimitTest {
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final Semaphore begun = new Semaphore(0);
  private Server server = serve(new ConnectionLimit(2, 3, 100 << 10));

  ConnectionLimitTest() throws IOException {}

  @AfterEach
  void close() {
    channels.forEach(ManagedChannel::shutdownNow);
    server.shutdownNow();
  }

  @Test
  void aMachineWithManyConnectionsPushesOutOnlyItsOwn() throws Exception {
    server.shutdownNow();
    server = serve(new ConnectionLimit(4, 100));
    CompletableFuture<Status> oldest = call(connectFrom("127.0.0.2"));
    begun.acquire();

    for (int i = 0; i < 10; i++) {
      var unused = call(connect());
      begun.acquire();
    }

    assertThat(oldest).isNotDone();
  }

  @Test
  void soDoesOneThatSpreadsItsStreamsOverThem() throws Exception {
    server.shutdownNow();
    server = serve(new ConnectionLimit(100, 8));
    ManagedChannel busy = connectFrom("127.0.0.2");
    var held = List.of(call(busy), call(busy));
    begun.acquire(2);

    var calls = new ArrayList<>(held);
    for (int i = 0; i < 7; i++) {
      calls.add(call(connect()));
    }
    CompletableFuture.anyOf(calls.toArray(CompletableFuture<?>[]::new)).join();

    assertThat(held).noneMatch(CompletableFuture::isDone);
  }

  @Test
  @KnownBug(id = "N43", failsWith = "the neighbour's one call")
  void aProgramWithManyConnectionsDoesNotPushOutAnotherOnItsMachine() throws Exception {
    server.shutdownNow();
    server = serve(new ConnectionLimit(4, 100));
    var calls = new ArrayList<CompletableFuture<Status>>();
    for (int i = 0; i < 5; i++) {
      calls.add(call(connectFrom("127.0.0.1", i == 0 ? "neighbour" : "greedy")));
      begun.acquire();
    }
    CompletableFuture.anyOf(calls.toArray(CompletableFuture<?>[]::new)).join();

    assertThat(calls.get(0)).as("the neighbour's one call").isNotDone();
  }

  @Test
  void oneConnectionTooManyClosesTheLongestIdleAndNotOneInUse() throws Exception {
    CompletableFuture<Status> inUse = call(connect());
    begun.acquire();
    try (var idle = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      assertThat(idle.getInputStream().read()).isNotNegative(); // the server's greeting

      CompletableFuture<Status> newcomer = call(connect());

      begun.acquire();
      idle.getInputStream().readAllBytes(); // returns once the server has closed it
      assertThat(inUse).isNotDone();
      assertThat(newcomer).isNotDone();
    }
  }

  @Test
  void connectionsThatEachHoldAStreamCannotKeepANewcomerOut() throws InterruptedException {
    CompletableFuture<Status> oldest = call(connect());
    begun.acquire();
    CompletableFuture<Status> younger = call(connect());
    begun.acquire();

    CompletableFuture<Status> newcomer = call(connect());

    assertThat(CompletableFuture.anyOf(oldest, newcomer).join()).isSameAs(oldest.getNow(null));
    begun.acquire();
    assertThat(younger).isNotDone();
  }

  @Test
  void oneStreamTooManyClosesTheConnectionThatHasTheMost() throws InterruptedException {
    ManagedChannel greedy = connect();
    var held = List.of(call(greedy), call(greedy), call(greedy));
    begun.acquire(3);

    CompletableFuture<Status> modest = call(connect());

    begun.acquire();
    assertThat(held).allMatch(it -> it.join().getCode() == Status.Code.UNAVAILABLE);
    assertThat(modest).isNotDone();
  }

  @Test
  void tooManyUnreadBytesCloseTheConnectionThatHasTheMost() throws InterruptedException {
    CompletableFuture<Status> modest = call(connect(), 10 << 10);
    begun.acquire();

    CompletableFuture<Status> greedy = call(connect(), 200 << 10);

    assertThat(greedy).succeedsWithin(Duration.ofSeconds(30));
    assertThat(modest).isNotDone();
  }

  private ServerCall.Listener<TunnelChunk> hold() {
    begun.release();
    return new ServerCall.Listener<>() {};
  }

  private Server serve(ConnectionLimit limit) throws IOException {
    return NettyServerBuilder.forAddress(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            limit.around(InternalProtocolNegotiators.serverPlaintext()))
        .addService(
            ServerServiceDefinition.builder(RelayGrpc.SERVICE_NAME)
                .addMethod(RelayGrpc.getTunnelMethod(), (call, headers) -> hold())
                .build())
        .build()
        .start();
  }

  private ManagedChannel connect() {
    return connectFrom("127.0.0.1");
  }

  private ManagedChannel connectFrom(String machine) {
    return connectFrom(machine, "any");
  }

  private ManagedChannel connectFrom(String machine, String program) {
    channels.add(
        NettyChannelBuilder.forAddress(
                "127.0.0.1", server.getPort(), InsecureChannelCredentials.create())
            .localSocketPicker(
                new NettyChannelBuilder.LocalSocketPicker() {
                  @Override
                  public SocketAddress createSocketAddress(SocketAddress to, Attributes unused) {
                    return new InetSocketAddress(machine, 0);
                  }
                })
            .userAgent(program)
            .disableRetry()
            .build());
    return channels.get(channels.size() - 1);
  }

  private static CompletableFuture<Status> call(ManagedChannel channel) {
    return call(channel, 0);
  }

  private static CompletableFuture<Status> call(ManagedChannel channel, int bytes) {
    var ended = new CompletableFuture<Status>();
    var call = channel.newCall(RelayGrpc.getTunnelMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            ended.complete(status);
          }
        },
        new Metadata());
    call.sendMessage(
        TunnelChunk.newBuilder().setData(ByteString.copyFrom(new byte[bytes])).build());
    return ended;
  }
}
