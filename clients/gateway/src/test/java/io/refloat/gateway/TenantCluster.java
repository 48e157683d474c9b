package io.refloat.gateway;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Metrics;
import io.refloat.localcluster.CertificateAuthority;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A small real cluster with TLS and a gateway, which gives certificates to callers as asked. */
final class TenantCluster {
  static final Duration LONG = Duration.ofSeconds(40);

  final Path folder;
  final LocalCluster local;
  final RefloatClient admin;
  private final Map<String, Path> certificates = new HashMap<>();
  private final List<Runnable> closing = new ArrayList<>();

  TenantCluster(Path folder, int coordinators) throws Exception {
    this.folder = folder;
    refloat(
        "cluster up --tls --gateway --racks 1 --servers 2 --file-nodes 3 --catalog-members 3 --coordinators "
            + coordinators);
    local = LocalCluster.open(folder);
    admin = client("root", AccessRole.ADMIN);
  }

  JsonNode refloat(String words) throws Exception {
    return SecureGatewayTest.refloat(folder, words);
  }

  Path certificate(String name, AccessRole role) throws IOException {
    if (!certificates.containsKey(name)) {
      var authority = new CertificateAuthority(folder.resolve("tls"));
      certificates.put(
          name, authority.issue(new CertificateHolder(name, role), List.of(), Duration.ofDays(1)));
    }
    return Objects.requireNonNull(certificates.get(name));
  }

  RefloatClient client(String name, AccessRole role) throws IOException {
    var client =
        RefloatClient.connect(
            local.layout().coordinators(),
            DrillClients.OPTIONS,
            TlsCredentials.read(certificate(name, role)));
    closing.add(client::close);
    return client;
  }

  GrpcNetwork network(String name, AccessRole role) throws IOException {
    var network =
        new GrpcNetwork(Optional.of(TlsCredentials.read(certificate(name, role))), Metrics.NONE);
    closing.add(network::close);
    return network;
  }

  Address addressOf(Role role) {
    return local.layout().withRole(role).getFirst().address();
  }

  /** Returns once every server goes by it. */
  void change(OperationRequest edit) {
    admin.admin().run(edit);
    await().atMost(LONG).until(() -> admin.admin().rules().getServersBehindCount() == 0);
  }

  static OperationRequest creation(String table, String... splits) {
    return OperationRequest.createTable(
        table,
        List.of(Family.named("f")),
        Stream.of(splits).map(ByteString::copyFromUtf8).toList());
  }

  void stop() throws InterruptedException {
    closing.forEach(Runnable::run);
    LocalCluster.killStrays(folder);
  }
}
