package io.refloat.localcluster;

import static io.refloat.protocol.security.AccessRole.MONITOR;
import static io.refloat.protocol.security.AccessRole.NODE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NettyRuntime;
import io.refloat.environment.Metrics;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.control.HeartbeatReply;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With TLS, nothing that a client asks of a port is done on a thread that a heartbeat needs. */
class ClientThreadsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientsAndNodesOfOnePortShareNoThread(boolean ownLoops, @TempDir Path folder)
      throws IOException {
    var authority = CertificateAuthority.create(folder, List.of(), Duration.ofDays(1));
    var ofNode = Optional.of(TlsCredentials.read(authority.folderOf(NODE)));
    var ofClient = Optional.of(TlsCredentials.read(authority.folderOf(MONITOR)));
    Set<Thread> forNodes = ConcurrentHashMap.newKeySet();
    Set<Thread> forClients = ConcurrentHashMap.newKeySet();
    var routes =
        new Routes()
            .add(
                MembershipGrpc.getHeartbeatMethod(),
                _ -> {
                  forNodes.add(Thread.currentThread());
                  return completedFuture(HeartbeatReply.getDefaultInstance());
                })
            .add(
                AdminGrpc.getLocateMethod(),
                _ -> {
                  forClients.add(Thread.currentThread());
                  return completedFuture(LocateReply.getDefaultInstance());
                });
    try (var node = new GrpcNetwork(ofNode, Metrics.NONE)) {
      if (ownLoops) {
        node.usePortLoops();
      }
      try (var port = node.listen(new Address("127.0.0.1", 0), routes)) {
        // Connections are dealt to threads in turn, so that each kind goes once round them all.
        int threads = 2 * NettyRuntime.availableProcessors();
        for (int i = 0; i < threads; i++) {
          try (var client = new GrpcNetwork(ofClient, Metrics.NONE)) {
            var request = LocateRequest.getDefaultInstance();
            client.call(port.address(), AdminGrpc.getLocateMethod(), request, PATIENCE).join();
          }
        }
        for (int i = 0; i < threads; i++) {
          try (var server = new GrpcNetwork(ofNode, Metrics.NONE)) {
            var beat = HeartbeatRequest.getDefaultInstance();
            server.call(port.address(), MembershipGrpc.getHeartbeatMethod(), beat, PATIENCE).join();
          }
        }
      }
    }

    assertThat(forClients).isNotEmpty().doesNotContainAnyElementsOf(forNodes);
  }
}
