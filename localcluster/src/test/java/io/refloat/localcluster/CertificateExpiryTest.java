package io.refloat.localcluster;

import static io.refloat.protocol.security.AccessRole.ADMIN;
import static io.refloat.protocol.security.AccessRole.NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Status;
import io.refloat.environment.Metrics;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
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
