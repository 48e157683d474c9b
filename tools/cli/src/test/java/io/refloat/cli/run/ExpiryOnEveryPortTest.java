package io.refloat.cli.run;

import static io.refloat.protocol.security.AccessRole.ADMIN;
import static io.refloat.protocol.security.AccessRole.NODE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.refloat.environment.Metrics;
import io.refloat.localcluster.CertificateAuthority;
import io.refloat.monitoring.HttpPort;
import io.refloat.monitoring.PrometheusMetrics;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.relay.RelayGrpc;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.TlsCredentials;
import io.refloat.protocol.security.TlsFiles;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Our own client hangs up when its certificate expires. This caller does not, so the node must. It
 * is in this module because only here do ports have the native TLS that nodes use.
 */
class ExpiryOnEveryPortTest {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final Duration BRIEF = Duration.ofSeconds(12);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final List<ManagedChannel> channels = new ArrayList<>();

  @AfterEach
  void hangUp() {
    channels.forEach(ManagedChannel::shutdownNow);
  }

  @Test
  void aNodeEndsAnOpenStreamAndAnHttpConnectionAtExpiryAndResumesNoSession(@TempDir Path folder)
      throws IOException {
    var authority = CertificateAuthority.create(folder, List.of(), Duration.ofDays(1));
    var tls = Optional.of(TlsCredentials.read(authority.folderOf(NODE)));
    try (var node = new GrpcNetwork(tls, Metrics.NONE);
        var gateway = holdingEveryCall(node);
        var http = new HttpPort(ANY_PORT, tls, new PrometheusMetrics(), Optional.empty())) {
      // So that loading the code of TLS is not counted against the brief certificate.
      assertThat(health(jdkContext(authority.folderOf(NODE)), http)).contains("200 OK");
      Path brief = authority.issue(new CertificateHolder("alice", ADMIN), List.of(), BRIEF);
      TlsCredentials caller = TlsCredentials.read(brief);
      SSLContext resuming = jdkContext(brief);
      CompletableFuture<Instant> callEnded = hold(caller, gateway);
      assertThat(health(resuming, http)).contains("200 OK");

      try (Socket open = connect(resuming, http)) {
        assertThat(open.getInputStream().read()).isEqualTo(-1);
      }

      Instant earliest = caller.expiry().minusSeconds(1);
      assertThat(Instant.now()).isAfter(earliest);
      assertThat(callEnded).succeedsWithin(PATIENCE).matches(earliest::isBefore);
      await().until(() -> Instant.now().isAfter(caller.expiry()));
      assertThat(health(resuming, http)).doesNotContain("200 OK");
    }
  }

  private static Network.Listener holdingEveryCall(GrpcNetwork node) {
    var service =
        ServerServiceDefinition.builder(RelayGrpc.SERVICE_NAME)
            .addMethod(RelayGrpc.getTunnelMethod(), (_, _) -> new ServerCall.Listener<>() {});
    var tracers =
        new ServerStreamTracer.Factory() {
          @Override
          public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
            return new ServerStreamTracer() {};
          }
        };
    return node.listenForForeignCallers(ANY_PORT, List.of(service.build()), tracers);
  }

  /** Opens a call to {@code port} that only the port can end, and tells when it has. */
  private CompletableFuture<Instant> hold(TlsCredentials caller, Network.Listener port) {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(port.address().host(), port.address().port())
            .sslContext(caller.forCalling())
            .overrideAuthority(TlsCredentials.NODE_HOST_NAME)
            .build();
    channels.add(channel);
    var ended = new CompletableFuture<Instant>();
    channel
        .newCall(RelayGrpc.getTunnelMethod(), CallOptions.DEFAULT)
        .start(
            new ClientCall.Listener<>() {
              @Override
              public void onClose(Status status, Metadata trailers) {
                ended.complete(Instant.now());
              }
            },
            new Metadata());
    return ended;
  }

  private static SSLContext jdkContext(Path folder) throws IOException {
    TlsFiles files = TlsFiles.read(folder);
    var builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .keyManager(files.key(), files.chain())
            .trustManager(files.authorities())
            .endpointIdentificationAlgorithm(null);
    return ((JdkSslContext) builder.build()).context();
  }

  private static Socket connect(SSLContext context, HttpPort port) throws IOException {
    Address to = port.address();
    var socket = (SSLSocket) context.getSocketFactory().createSocket(to.host(), to.port());
    socket.setSoTimeout((int) PATIENCE.toMillis());
    socket.startHandshake();
    return socket;
  }

  private static String health(SSLContext context, HttpPort port) {
    try (Socket socket = connect(context, port)) {
      socket.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException e) {
      return e.toString();
    }
  }
}
