package io.refloat.gateway;

import static io.refloat.protocol.security.AccessRole.ADMIN;
import static io.refloat.protocol.security.AccessRole.MONITOR;
import static io.refloat.protocol.security.AccessRole.NODE;
import static io.refloat.protocol.security.AccessRole.READ_ONLY;
import static io.refloat.protocol.security.AccessRole.READ_WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.ListTablesRequest;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Metrics;
import io.refloat.knownbug.KnownBug;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CheckReceiptsRequest;
import io.refloat.protocol.clock.ClientClocksGrpc;
import io.refloat.protocol.clock.CompareRequest;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.TlsCredentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** What the lowest roles cannot do with the calls that they may make. The cluster has one rack. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LowRolesTest {
  private static final Duration LONG = Duration.ofSeconds(40);
  private static final long NEVER_ISSUED = 1_000_000;

  @TempDir static Path folder;
  private static Layout layout;
  private static RefloatClient admin;

  @BeforeAll
  static void start() throws Exception {
    SecureGatewayTest.refloat(
        folder, "cluster up --tls --gateway --racks 1 --servers 1 --file-nodes 3 --coordinators 1");
    layout = LocalCluster.open(folder).layout();
    admin = clientOf(ADMIN);
  }

  @AfterAll
  static void stop() throws InterruptedException {
    LocalCluster.killStrays(folder);
    admin.close();
  }

  @Test
  void aMonitorsStoppedClockKeepsNoCellAliveNorDoesAReadersPassingWord() {
    var family = Family.named("f").withMaxAge(Duration.ofSeconds(5));
    admin.admin().run(OperationRequest.createTable("ageing", List.of(family), List.of()));
    Table table = admin.table("ageing");
    try (var monitor = networkOf(MONITOR);
        var reader = networkOf(READ_ONLY)) {
      var read =
          ReadRowsRequest.newBuilder().setTableName(GatewayCluster.INSTANCE + "/tables/ageing");
      var micros = new AtomicLong(System.currentTimeMillis() * 1_000);
      table.write(RowChange.of("r").put("f", "q", "v"));

      await()
          .atMost(LONG)
          .until(
              () -> {
                // By a read the gateway learns that its nodes ask for clocks.
                BigtableGrpc.newBlockingStub(reader.channel(addressOf(Role.GATEWAY)))
                    .readRows(read.build())
                    .forEachRemaining(_ -> {});
                listTablesAt(monitor, micros.incrementAndGet());
                var clock = CompareRequest.newBuilder().setMachine(7).setWallMicros(micros.get());
                var _ =
                    reader.call(
                        addressOf(Role.SERVER),
                        ClientClocksGrpc.getCompareMethod(),
                        clock.build(),
                        LONG);
                return table.get("r").isEmpty();
              });
    }
  }

  /**
   * To the server, this reader is a sound one beside its own clock, which is ten times too fast.
   */
  @Test
  void aConnectedReaderKeepsAFastClockFromExpiringACellEarly() {
    assertThat(outlastsItsLimitBesideASlowReader("watched")).isTrue();
  }

  /** The same messages, from a reader whose own clock is slow. Last, since it slows all expiry. */
  @Test
  @Order(Integer.MAX_VALUE)
  @KnownBug(id = "GU3", failsWith = "a cell past its limit")
  void aConnectedReaderWithASlowClockKeepsNoCellAlive() {
    assertThat(outlastsItsLimitBesideASlowReader("slowed")).as("a cell past its limit").isFalse();
  }

  private static boolean outlastsItsLimitBesideASlowReader(String name) {
    var family = Family.named("f").withMaxAge(Duration.ofSeconds(15));
    admin.admin().run(OperationRequest.createTable(name, List.of(family), List.of()));
    Table table = admin.table(name);
    try (var reader = networkOf(READ_ONLY)) {
      table.write(RowChange.of("r").put("f", "q", "v"));
      var clock = CompareRequest.newBuilder().setMachine(8).setClient(8);
      long end = System.nanoTime() + Duration.ofSeconds(17).toNanos();
      while (System.nanoTime() - end < 0) {
        clock.setMonotonicMicros(System.nanoTime() / 10_000);
        clock.setLast(
            reader
                .call(
                    addressOf(Role.SERVER),
                    ClientClocksGrpc.getCompareMethod(),
                    clock.build(),
                    LONG)
                .join());
      }
      return table.get("r").isPresent();
    }
  }

  @Test
  void aReceiptThatItsCallerCouldNotHaveEarnedIsOnlyAClaim() throws Exception {
    assertThat(lostOf(READ_ONLY, NEVER_ISSUED, 300)).hasSize(300);
    assertThat(lostOf(READ_WRITE, 2 * NEVER_ISSUED, 1)).hasSize(1);

    assertThat(admin.admin().losses(true).getTotal()).isZero();
    assertThat(admin.admin().check().getViolationsList()).isEmpty();
    var claims = SecureGatewayTest.refloat(folder, "lost list").get("claims");
    assertThat(claims.findValuesAsText("reporter"))
        .containsOnly("read-only", "read-write")
        .hasSize(65);

    admin
        .admin()
        .run(OperationRequest.abandonLost(List.of(claims.findValuesAsText("path").getLast())));

    assertThat(lostOf(READ_WRITE, 2 * NEVER_ISSUED, 1)).as("its caller goes on").isEmpty();
    assertThat(lostOf(NODE, 2 * NEVER_ISSUED, 1)).as("a true loss of that id").hasSize(1);
    assertThat(admin.admin().losses(false).getTotal()).isOne();

    SecureGatewayTest.refloat(folder, "lost abandon --all --yes");
    assertThat(lostOf(READ_ONLY, NEVER_ISSUED, 1)).as("a reader goes on too").isEmpty();
  }

  /** A true report would be the same call. After that test, which counts the claims. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void aReadersReportFailsTheCheck() throws Exception {
    assertThat(lostOf(READ_ONLY, 3 * NEVER_ISSUED, 1)).hasSize(1);

    var report = SecureGatewayTest.refloat(folder, "check", 3);

    assertThat(report.get("ok").asBoolean()).isFalse();
    assertThat(report.get("verdict").asText()).isEqualTo("in_doubt");
    assertThat(report.get("lost").findValuesAsText("reporter")).contains("read-only");
    assertThat(folder.resolve("errors")).content().contains("claimed by read-only");

    SecureGatewayTest.refloat(folder, "lost abandon --all --yes");
    assertThat(SecureGatewayTest.refloat(folder, "check").get("ok").asBoolean()).isTrue();
  }

  @Test
  void aMonitorIsShownNoRowKey() {
    ByteString key = ByteString.copyFromUtf8("o'customer");
    admin.admin().run(OperationRequest.createTable("keys", List.of(Family.named("f")), List.of()));
    admin.admin().run(OperationRequest.deletePrefix("keys", key));
    admin.admin().run(OperationRequest.splitShard("keys", key));

    try (var monitor = clientOf(MONITOR);
        var reader = clientOf(READ_ONLY)) {
      assertThat(monitor.admin().operations(false).toString())
          .contains("split keys at")
          .doesNotContain("customer");
      assertThat(monitor.admin().snapshots().toString()).doesNotContain("customer");
      assertThat(reader.admin().operations(false).toString()).contains("customer");
      assertThat(reader.admin().snapshots().toString()).contains("customer");
    }
  }

  private static List<Long> lostOf(AccessRole role, long firstId, int count) {
    var request = CheckReceiptsRequest.newBuilder();
    for (int i = 0; i < count; i++) {
      request.addOperationsBuilder().setId(firstId + i).setSubmittedMicros(1);
    }
    try (var network = networkOf(role)) {
      return network
          .call(
              addressOf(Role.COORDINATOR),
              AdminGrpc.getCheckReceiptsMethod(),
              request.build(),
              LONG)
          .join()
          .getLostOperationsList();
    }
  }

  private static void listTablesAt(GrpcNetwork network, long micros) {
    var headers = new Metadata();
    headers.put(
        Metadata.Key.of("bigtable-client-attempt-epoch-usec", Metadata.ASCII_STRING_MARSHALLER),
        Long.toString(micros));
    var _ =
        BigtableTableAdminGrpc.newBlockingStub(network.channel(addressOf(Role.GATEWAY)))
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
            .listTables(ListTablesRequest.newBuilder().setParent(GatewayCluster.INSTANCE).build());
  }

  private static Address addressOf(Role role) {
    return layout.withRole(role).getFirst().address();
  }

  private static RefloatClient clientOf(AccessRole role) {
    return RefloatClient.connect(layout.coordinators(), DrillClients.OPTIONS, credentialsOf(role));
  }

  private static GrpcNetwork networkOf(AccessRole role) {
    return new GrpcNetwork(Optional.of(credentialsOf(role)), Metrics.NONE);
  }

  private static TlsCredentials credentialsOf(AccessRole role) {
    return TlsCredentials.read(LocalCluster.credentials(folder, role).orElseThrow());
  }
}
