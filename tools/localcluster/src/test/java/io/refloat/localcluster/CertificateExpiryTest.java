package io.refloat.localcluster;

import static io.refloat.protocol.security.AccessRole.ADMIN;
import static io.refloat.protocol.security.AccessRole.MONITOR;
import static io.refloat.protocol.security.AccessRole.NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.refloat.environment.Metrics;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.relay.RelayGrpc;
import io.refloat.protocol.relay.TunnelChunk;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** In each test one end, the caller or the node, has a certificate that expires in seconds. */
@Execution(ExecutionMode.CONCURRENT)
class CertificateExpiryTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration BRIEF = Duration.ofSeconds(12);
  private static final LocateRequest ANSWERED = LocateRequest.getDefaultInstance();
  private static final LocateRequest SLOW = LocateRequest.newBuilder().setWaitMillis(50).build();
  private static final LocateRequest HELD =
      LocateRequest.newBuilder().setWaitMillis(600_000).build();

  @TempDir Path folder;
  private CertificateAuthority authority;

  @BeforeEach
  void makeAuthority() throws IOException {
    authority = CertificateAuthority.create(folder, List.of(), DAY);
  }

  @ParameterizedTest
  @EnumSource(names = {"ADMIN", "NODE"})
  void expiryEndsAnOpenCallAndNoSessionIsResumedAfterIt(AccessRole expiring) throws IOException {
    Instant expiry = TlsCredentials.read(issue(expiring, BRIEF)).expiry();
    TlsCredentials ofCaller = read(ADMIN);
    try (var node = network(read(NODE));
        var port = listen(node);
        var caller = network(ofCaller);
        var later = network(ofCaller)) {
      assertThat(ask(caller, port, ANSWERED)).isEqualTo(Status.Code.OK);

      assertThat(ask(caller, port, HELD)).isEqualTo(Status.Code.UNAVAILABLE);

      assertThat(Instant.now()).isAfter(expiry.minusSeconds(1));
      await().until(() -> Instant.now().isAfter(expiry));
      assertThat(ask(later, port, ANSWERED)).isNotEqualTo(Status.Code.OK);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ADMIN", "NODE"})
  void aRenewedCertificateTakesOverWithoutAFailedCall(AccessRole expiring) throws IOException {
    Instant expiry = TlsCredentials.read(issue(expiring, BRIEF)).expiry();
    TlsCredentials ofNode = read(NODE);
    try (var node = network(ofNode);
        var port = listen(node);
        var caller = network(read(ADMIN))) {
      assertThat(ask(caller, port, ANSWERED)).isEqualTo(Status.Code.OK);

      issue(expiring, DAY);
      ofNode.renew();

      // One call is open at every moment, so a connection that was cut would fail it.
      while (Instant.now().isBefore(expiry.plusSeconds(1))) {
        // gRPC itself turns back, unsent, a call that begins in the instant that notice arrives.
        assertThat(statusOf(caller, port, SLOW))
            .matches(it -> it.isOk() || String.valueOf(it.getDescription()).contains("GOAWAY"));
      }
    }
  }

  /** The tunnel lasts for a day, and its caller never hangs up, so only the target can end it. */
  @Test
  void expiryEndsAConnectionInsideARelaysTunnel() throws Exception {
    try (var node = network(read(NODE));
        var target = listen(node);
        var other = network(read(NODE));
        var relay = listen(other);
        var caller = network(read(MONITOR));
        var door = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      TlsCredentials brief = TlsCredentials.read(issue(ADMIN, BRIEF));
      ManagedChannel inner =
          NettyChannelBuilder.forAddress(
                  door.getInetAddress().getHostAddress(), door.getLocalPort())
              .sslContext(brief.forCalling())
              .overrideAuthority(TlsCredentials.NODE_HOST_NAME)
              .build();
      var options = CallOptions.DEFAULT.withDeadlineAfter(BRIEF.multipliedBy(3));
      var held =
          ClientCalls.futureUnaryCall(inner.newCall(AdminGrpc.getLocateMethod(), options), HELD);
      try (Socket socket = door.accept()) {
        socket.setSoTimeout((int) BRIEF.multipliedBy(3).toMillis());
        carry(socket, caller.stream(relay.address(), RelayGrpc.getTunnelMethod()), target);

        assertThat(Status.fromThrowable(catchThrowable(held::get)).getCode())
            .isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(Instant.now()).isAfter(brief.expiry().minusSeconds(1));
      } finally {
        inner.shutdownNow();
      }
    }
  }

  /** Passes the socket's bytes through the tunnel, both ways, until the tunnel ends. */
  private static void carry(
      Socket socket, ClientCall<TunnelChunk, TunnelChunk> tunnel, Network.Listener to) {
    var headers = new Metadata();
    headers.put(
        Metadata.Key.of("refloat-tunnel-to", Metadata.ASCII_STRING_MARSHALLER),
        to.address().toString());
    var greeted = new CompletableFuture<Boolean>();
    tunnel.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(TunnelChunk chunk) {
            greeted.complete(true);
            untilClosed(() -> chunk.getData().writeTo(socket.getOutputStream()));
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            greeted.complete(false);
            untilClosed(socket::close);
          }
        },
        headers);
    tunnel.request(Integer.MAX_VALUE);
    assertThat(greeted.join()).isTrue();
    untilClosed(
        () -> {
          var bytes = new byte[4 << 10];
          for (int read; (read = socket.getInputStream().read(bytes)) > 0; ) {
            tunnel.sendMessage(
                TunnelChunk.newBuilder().setData(ByteString.copyFrom(bytes, 0, read)).build());
          }
        });
  }

  private static void untilClosed(SocketWork work) {
    try {
      work.run();
    } catch (IOException e) {
      // The other way has ended first.
    }
  }

  private interface SocketWork {
    void run() throws IOException;
  }

  private Path issue(AccessRole role, Duration validity) throws IOException {
    return authority.issue(new CertificateHolder(role.label(), role), List.of(), validity);
  }

  private TlsCredentials read(AccessRole role) {
    return TlsCredentials.read(authority.folderOf(role));
  }

  private static GrpcNetwork network(TlsCredentials credentials) {
    return new GrpcNetwork(Optional.of(credentials), Metrics.NONE);
  }

  private static Network.Listener listen(GrpcNetwork node) {
    var routes = new Routes();
    routes.add(
        AdminGrpc.getLocateMethod(),
        request ->
            new CompletableFuture<LocateReply>()
                .completeOnTimeout(
                    LocateReply.getDefaultInstance(),
                    request.getWaitMillis(),
                    TimeUnit.MILLISECONDS));
    return node.listen(new Address("127.0.0.1", 0), routes);
  }

  private static Status.Code ask(GrpcNetwork from, Network.Listener to, LocateRequest request) {
    return statusOf(from, to, request).getCode();
  }

  private static Status statusOf(GrpcNetwork from, Network.Listener to, LocateRequest request) {
    return from.call(to.address(), AdminGrpc.getLocateMethod(), request, BRIEF.multipliedBy(3))
        .handle((_, failure) -> failure == null ? Status.OK : Status.fromThrowable(failure))
        .join();
  }
}
