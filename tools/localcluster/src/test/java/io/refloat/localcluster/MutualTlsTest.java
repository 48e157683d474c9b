package io.refloat.localcluster;

import static io.refloat.protocol.security.AccessRole.ADMIN;
import static io.refloat.protocol.security.AccessRole.MONITOR;
import static io.refloat.protocol.security.AccessRole.NODE;
import static io.refloat.protocol.security.AccessRole.READ_ONLY;
import static io.refloat.protocol.security.AccessRole.READ_WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.refloat.environment.Metrics;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.group.CatalogPeerGrpc;
import io.refloat.protocol.inspection.InspectionGrpc;
import io.refloat.protocol.security.AccessPolicy;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.TlsCredentials;
import io.refloat.protocol.security.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With the JDK's TLS, as a client has it. The cli module tests every port of real nodes. */
class MutualTlsTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final List<ServiceDescriptor> OF_NODES =
      List.of(
          HostingGrpc.getServiceDescriptor(),
          MembershipGrpc.getServiceDescriptor(),
          CatalogGrpc.getServiceDescriptor(),
          CatalogPeerGrpc.getServiceDescriptor(),
          CopiesGrpc.getServiceDescriptor());
  private static final List<ServiceDescriptor> OF_CLIENTS =
      List.of(
          AdminGrpc.getServiceDescriptor(),
          DataGrpc.getServiceDescriptor(),
          InspectionGrpc.getServiceDescriptor(),
          CatalogAdminGrpc.getServiceDescriptor());

  @TempDir Path folder;
  private CertificateAuthority authority;

  @BeforeEach
  void makeAuthority() throws IOException {
    authority = CertificateAuthority.create(folder.resolve("ours"), List.of(), DAY);
  }

  @ParameterizedTest
  @EnumSource
  void eachRoleIsAnsweredWhatItMayAskAndNothingElse(AccessRole role) {
    List<MethodDescriptor<?, ?>> methods =
        Stream.concat(methodsOf(OF_NODES), methodsOf(OF_CLIENTS))
            .filter(method -> method.getType() == MethodDescriptor.MethodType.UNARY)
            .toList();
    var routes = new Routes();
    methods.forEach(method -> answerEmptily(routes, method));
    try (var node = network(authority.folderOf(NODE));
        var port = node.listen(ANY_PORT, routes);
        var caller = network(authority.folderOf(role))) {
      for (var method : methods) {
        assertThat(call(caller, port.address(), method))
            .as(method.getFullMethodName())
            .isEqualTo(
                role.includes(needed(method)) ? Status.Code.OK : Status.Code.PERMISSION_DENIED);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHolderThatOneNodeHasRevokedGetsInAtNoOther(boolean theInformedCalls) throws IOException {
    assertThat(atANodeThatLacksTheList(ADMIN, theInformedCalls)).isEqualTo(Status.Code.UNAVAILABLE);
  }

  @Test
  @KnownBug(id = "N44", failsWith = "a stolen node's key")
  void aNodeThatOneNodeHasRevokedGetsInAtNoOther() throws IOException {
    assertThat(atANodeThatLacksTheList(NODE, true))
        .as("a stolen node's key")
        .isEqualTo(Status.Code.UNAVAILABLE);
  }

  /** What a revoked holder gets there, once another name of that list has been seen to arrive. */
  private Status.Code atANodeThatLacksTheList(AccessRole role, boolean theInformedCalls)
      throws IOException {
    Path stolen = authority.issue(new CertificateHolder("alice", role), List.of(), DAY);
    Path witness = authority.issue(new CertificateHolder("bob", ADMIN), List.of(), DAY);
    Path listed = authority.issue(new CertificateHolder("informed", NODE), List.of(), DAY);
    Files.writeString(listed.resolve(TlsFiles.REVOKED), "alice\nbob\n");
    try (var informed = network(listed);
        var itsPort = informed.listen(ANY_PORT, locating());
        var other = network(authority.folderOf(NODE));
        var port = other.listen(ANY_PORT, locating())) {
      assertThat(locate(port.address(), stolen)).as("at first").isEqualTo(Status.Code.OK);
      GrpcNetwork caller = theInformedCalls ? informed : other;
      Address called = theInformedCalls ? port.address() : itsPort.address();
      assertThat(call(caller, called, AdminGrpc.getLocateMethod())).isEqualTo(Status.Code.OK);
      caller.shareRevocations();

      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> locate(port.address(), witness) != Status.Code.OK);

      assertThat(locate(port.address(), authority.folderOf(ADMIN))).isEqualTo(Status.Code.OK);
      return locate(port.address(), stolen);
    }
  }

  @Test
  void everyMethodForClientsIsInThePolicyAndAnUnknownOneIsForNodesAlone() {
    assertThat(methodsOf(OF_CLIENTS).map(MethodDescriptor::getFullMethodName))
        .as("add the method to AccessPolicy, and to this test's own idea of it")
        .allMatch(name -> AccessPolicy.leastRoleFor(name) != NODE);
    assertThat(AccessPolicy.leastRoleFor("refloat.admin.Admin/AddedLater")).isEqualTo(NODE);
  }

  @Test
  void aCallerSendsNothingToANodeOfAnotherAuthority() throws IOException {
    var other = CertificateAuthority.create(folder.resolve("theirs"), List.of(), DAY);
    // The impostor would accept our caller, so only the caller's own check can end this.
    Files.writeString(
        other.folderOf(NODE).resolve(TlsFiles.AUTHORITIES),
        Files.readString(authority.folderOf(NODE).resolve(TlsFiles.AUTHORITIES)));

    assertThat(locate(read(other.folderOf(NODE)), authority.folderOf(ADMIN)))
        .isEqualTo(Status.Code.UNAVAILABLE);
  }

  @Test
  void aRenewedCertificateIsUsedForNewConnectionsOfAPortThatStaysOpen() throws IOException {
    var next = CertificateAuthority.create(folder.resolve("next"), List.of(), DAY);
    TlsCredentials ofNode = read(authority.folderOf(NODE));
    try (var node = new GrpcNetwork(Optional.of(ofNode), Metrics.NONE);
        var port = node.listen(ANY_PORT, locating())) {
      assertThat(ofNode.renew()).isFalse();
      for (String file : List.of(TlsFiles.KEY, TlsFiles.CERTIFICATE, TlsFiles.AUTHORITIES)) {
        assertThat(locate(port.address(), authority.folderOf(ADMIN))).isEqualTo(Status.Code.OK);
        Files.copy(
            next.folderOf(NODE).resolve(file),
            ofNode.folder().resolve(file),
            StandardCopyOption.REPLACE_EXISTING);
        if (!file.equals(TlsFiles.AUTHORITIES)) {
          assertThatThrownBy(ofNode::renew).as("halfway").hasMessageContaining("cannot use");
        }
      }
      assertThat(ofNode.renew()).isTrue();

      assertThat(locate(port.address(), next.folderOf(ADMIN))).isEqualTo(Status.Code.OK);
      assertThat(locate(port.address(), authority.folderOf(ADMIN))).isNotEqualTo(Status.Code.OK);
    }
  }

  @Test
  void aRunningClientTakesUpANewAuthority() throws IOException {
    var next = CertificateAuthority.create(folder.resolve("next"), List.of(), DAY);
    try (var client = network(authority.folderOf(ADMIN));
        var node = network(next.folderOf(NODE));
        var port = node.listen(ANY_PORT, locating())) {
      for (String file : List.of(TlsFiles.AUTHORITIES, TlsFiles.CERTIFICATE, TlsFiles.KEY)) {
        Files.copy(
            next.folderOf(ADMIN).resolve(file),
            authority.folderOf(ADMIN).resolve(file),
            StandardCopyOption.REPLACE_EXISTING);
      }

      assertThat(call(client, port.address(), AdminGrpc.getLocateMethod()))
          .isEqualTo(Status.Code.OK);
    }
  }

  @Test
  void aRevokedHolderIsShutOutBeforeItsCertificateExpiresAndNobodyElseIs() throws IOException {
    Path stolen = authority.issue(new CertificateHolder("alice", ADMIN), List.of(), DAY);
    TlsCredentials ofNode = read(authority.folderOf(NODE));
    var handled = new AtomicInteger();
    var routes =
        locating()
            .add(
                AdminGrpc.getGetStatusMethod(),
                _ -> {
                  handled.incrementAndGet();
                  return new CompletableFuture<>();
                });
    TlsCredentials ofThief = read(stolen);
    try (var node = new GrpcNetwork(Optional.of(ofNode), Metrics.NONE);
        var port = node.listen(ANY_PORT, routes);
        var thief = new GrpcNetwork(Optional.of(ofThief), Metrics.NONE);
        var resuming = new GrpcNetwork(Optional.of(ofThief), Metrics.NONE)) {
      var held =
          CompletableFuture.supplyAsync(
              () -> call(thief, port.address(), AdminGrpc.getGetStatusMethod()));
      await().until(() -> handled.get() == 1);

      Files.writeString(ofNode.folder().resolve(TlsFiles.REVOKED), "bob\n alice\r\n\n");
      ofNode.renew();

      assertThat(held.join()).isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(call(resuming, port.address(), AdminGrpc.getGetStatusMethod()))
          .isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(handled).hasValue(1);
      assertThat(locate(port.address(), stolen)).isNotEqualTo(Status.Code.OK);
      assertThat(locate(port.address(), authority.folderOf(ADMIN))).isEqualTo(Status.Code.OK);
    }
  }

  @Test
  void aCallerSendsNothingToARevokedNode() throws IOException {
    Files.writeString(authority.folderOf(ADMIN).resolve(TlsFiles.REVOKED), "node\n");

    assertThat(locate(read(authority.folderOf(NODE)), authority.folderOf(ADMIN)))
        .isNotEqualTo(Status.Code.OK);
  }

  @Test
  void aClientEndsTheConnectionThatItHasToANodeThatIsRevokedLater() throws IOException {
    var handled = new AtomicInteger();
    var routes =
        new Routes()
            .add(
                AdminGrpc.getGetStatusMethod(),
                _ -> {
                  handled.incrementAndGet();
                  return new CompletableFuture<>();
                });
    try (var node = network(authority.folderOf(NODE));
        var port = node.listen(ANY_PORT, routes);
        var client = network(authority.folderOf(ADMIN))) {
      var held =
          CompletableFuture.supplyAsync(
              () -> call(client, port.address(), AdminGrpc.getGetStatusMethod()));
      await().until(() -> handled.get() == 1);

      Files.writeString(authority.folderOf(ADMIN).resolve(TlsFiles.REVOKED), "node\n");

      assertThat(held.join()).isEqualTo(Status.Code.UNAVAILABLE);
    }
  }

  @Test
  void aNodeRefusesAListThatWouldShutOutItsOwnName() throws IOException {
    TlsCredentials ofNode = read(authority.folderOf(NODE));

    Files.writeString(ofNode.folder().resolve(TlsFiles.REVOKED), "node\n");

    assertThatThrownBy(ofNode::renew).hasMessageContaining("own holder");
    assertThat(ofNode.revoked()).isEmpty();
  }

  @Test
  void credentialsThatCannotWorkAreRefusedWithTheReason() throws IOException {
    Path expired =
        authority.issue(new CertificateHolder("old", ADMIN), List.of(), Duration.ofHours(-1));

    assertThatThrownBy(() -> read(expired)).hasMessageContaining("expired at");
    assertThatThrownBy(() -> read(folder)).hasMessageContaining("ca.crt", "does not exist");
    assertThatThrownBy(read(authority.folderOf(ADMIN))::requireFitForNode)
        .hasMessageContaining("only a node may listen");
  }

  @Test
  void anAuthorityIsNeverOverwrittenAndKeysAreForTheirOwnerOnly() throws IOException {
    assertThatThrownBy(() -> CertificateAuthority.create(authority.root(), List.of(), DAY))
        .hasMessageContaining("already");
    for (String key : List.of("authority/ca.key", "node/tls.key")) {
      assertThat(Files.getPosixFilePermissions(authority.root().resolve(key)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"eve,OU=refloat-node", "../eve", "authority", "", "a\nb"})
  void aNameCanNeitherClaimARoleNorLeaveTheFolder(String name) {
    var holder = new CertificateHolder(name, READ_ONLY);

    assertThatThrownBy(() -> authority.issue(holder, List.of(), DAY))
        .hasMessageContaining("a name has");
  }

  /** Written apart from the policy, so that a slip in either shows. */
  private static AccessRole needed(MethodDescriptor<?, ?> method) {
    if (methodsOf(OF_NODES).anyMatch(method::equals)) {
      return NODE;
    }
    return switch (String.valueOf(method.getBareMethodName())) {
      case "Locate",
          "GetStatus",
          "GetUpgradeStatus",
          "Status",
          "ListTables",
          "ListSnapshots",
          "GetOperation",
          "ListOperations" ->
          MONITOR;
      case "WatchMap", "WatchMaps", "CheckReceipts", "Read", "Scan" -> READ_ONLY;
      case "Write", "GetTime", "Submit", "Cancel" -> READ_WRITE;
      case "GetOverview" -> MONITOR;
      case "FindShards", "ListShardSizes", "CutShard" -> READ_ONLY;
      default -> ADMIN;
    };
  }

  private static Stream<MethodDescriptor<?, ?>> methodsOf(List<ServiceDescriptor> services) {
    return services.stream().flatMap(service -> service.getMethods().stream());
  }

  private static <Q, R> Routes answerEmptily(Routes routes, MethodDescriptor<Q, R> method) {
    R empty = method.parseResponse(InputStream.nullInputStream());
    return routes.add(method, _ -> CompletableFuture.completedFuture(empty));
  }

  private static Routes locating() {
    return answerEmptily(new Routes(), AdminGrpc.getLocateMethod());
  }

  private static Status.Code locate(TlsCredentials ofNode, Path ofCaller) {
    try (var node = new GrpcNetwork(Optional.of(ofNode), Metrics.NONE);
        var port = node.listen(ANY_PORT, locating())) {
      return locate(port.address(), ofCaller);
    }
  }

  private static Status.Code locate(Address node, Path ofCaller) {
    try (var caller = network(ofCaller)) {
      return call(caller, node, AdminGrpc.getLocateMethod());
    }
  }

  private static <Q, R> Status.Code call(
      GrpcNetwork from, Address to, MethodDescriptor<Q, R> method) {
    Q empty = method.parseRequest(InputStream.nullInputStream());
    return from.call(to, method, empty, Duration.ofMinutes(1))
        .handle((_, failure) -> failure == null ? Status.OK : Status.fromThrowable(failure))
        .join()
        .getCode();
  }

  private static GrpcNetwork network(Path credentials) {
    return new GrpcNetwork(Optional.of(read(credentials)), Metrics.NONE);
  }

  private static TlsCredentials read(Path credentials) {
    return TlsCredentials.read(credentials);
  }
}
