package io.refloat.gateway;

import static io.refloat.client.OperationRequest.cloneTable;
import static io.refloat.client.OperationRequest.createBackup;
import static io.refloat.client.OperationRequest.createSnapshot;
import static io.refloat.client.OperationRequest.restoreBackup;
import static io.refloat.gateway.TenantCluster.LONG;
import static io.refloat.gateway.TenantCluster.creation;
import static io.refloat.protocol.security.AccessRole.READ_ONLY;
import static io.refloat.protocol.security.AccessRole.READ_WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.refloat.client.Admin;
import io.refloat.client.BulkLoad;
import io.refloat.client.Family;
import io.refloat.client.GrantChange;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.client.TableInfo;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Proxies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * A running cluster adopts grants, and its teams then live with them. Each test has its own
 * callers.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GrantsTest {
  @TempDir static Path folder;
  private static TenantCluster cluster;
  private static Admin admin;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TenantCluster(folder, 2);
    admin = cluster.admin.admin();
  }

  @AfterAll
  static void stop() throws InterruptedException {
    cluster.stop();
  }

  @Test
  @Order(1)
  void whatWouldBeRefusedIsServedAndShownUntilGrantsAreEnforced() throws Exception {
    admin.run(creation("old.own"));
    admin.run(creation("old.other"));
    RefloatClient old = cluster.client("old", READ_WRITE);
    old.table("old.own").write(put("r"));
    old.table("old.other").write(put("r"));
    assertDenied(() -> old.admin().run(creation("old.new")));

    assertThat(cluster.refloat("grant old write old.own").get("servers_behind")).isEmpty();
    JsonNode status = cluster.refloat("access status");
    assertThat(status.get("enforced").asBoolean()).isFalse();
    assertThat(status.get("denials"))
        .map(
            it ->
                it.get("caller").asText()
                    + " "
                    + it.get("needs").asText()
                    + " "
                    + it.get("table").asText())
        .containsExactlyInAnyOrder("old read old.other", "old write old.other");

    cluster.refloat("access enforce --yes");
    old.table("old.own").write(put("s"));
    assertDenied(() -> old.table("old.other").write(put("s")));
    assertThat(cluster.admin.table("old.other").get("s")).isEmpty();
    assertThat(cluster.refloat("grant list").findValuesAsText("pattern"))
        .containsExactly("old.own");
    JsonNode told =
        SecureGatewayTest.refloat(
            folder, "get old.other r --tls-dir " + cluster.certificate("old", READ_WRITE), 1);
    assertThat(told.get("code").asText()).isEqualTo("permission_denied");
    assertThat(told.get("error").asText()).contains("has no grant to read table 'old.other'");
    await()
        .atMost(LONG)
        .untilAsserted(
            () ->
                assertThat(logs())
                    .contains("grant old write on old.own", "Refused old, who has no grant to"));
  }

  @Test
  void anOwnerDoesAllWithItsTablesAndNothingWithTheCluster(@TempDir Path place) throws IOException {
    cluster.change(GrantChange.ownWithBackups("a", "a.*", place.toString()));
    RefloatClient a = cluster.client("a", READ_WRITE);
    Admin own = a.admin();

    own.run(creation("a.t"));
    own.run(OperationRequest.alterTable("a.t", List.of(Family.named("g")), List.of()));
    try (BulkLoad load = a.beginBulkLoad("a.t")) {
      load.put("r", "f", "q", "v").commit();
    }
    own.run(OperationRequest.splitShard("a.t", ByteString.copyFromUtf8("m")));
    own.run(createSnapshot("a.t", "nightly"));
    own.run(cloneTable("nightly", "a.clone"));
    own.run(OperationRequest.truncateTable("a.t"));
    own.run(OperationRequest.restoreSnapshot("nightly"));
    own.run(OperationRequest.deleteSnapshot("nightly"));
    own.run(createBackup("a.t", "monday", place.resolve("below").toString()));
    own.run(restoreBackup("monday", place.resolve("below").toString(), "a.restored"));
    own.run(OperationRequest.dropTable("a.t"));
    own.run(OperationRequest.undropTable("a.t"));

    assertThat(own.tables())
        .map(TableInfo::name)
        .containsExactlyInAnyOrder("a.t", "a.clone", "a.restored")
        .allMatch(table -> a.table(table).get("r").isPresent());
    assertThat(own.operations(false)).map(Operation::getSubmitter).containsOnly("a (owner)");
    assertDenied(() -> own.run(OperationRequest.holdTable("a.t")));
    assertDenied(() -> own.run(GrantChange.grant("a", Level.OWN, "*")));
    assertDenied(() -> own.run(GrantChange.enforce(false)));
    for (String where :
        List.of(place + "-beside", place + "/../up", place + "/x/../..", "s3://bucket" + place)) {
      assertDenied(() -> own.run(createBackup("a.t", "astray", where)));
    }
  }

  @Test
  void aCopyNeedsAGrantOnItsSource(@TempDir Path shared) throws IOException {
    admin.run(creation("source"));
    admin.run(createSnapshot("source", "of-source"));
    admin.run(createBackup("source", "of-source", shared.toString()));
    cluster.change(GrantChange.ownWithBackups("c", "c.*", shared.toString()));
    Admin c = cluster.client("c", READ_WRITE).admin();

    assertDenied(() -> c.run(cloneTable("of-source", "c.clone")));
    assertThatThrownBy(() -> c.run(restoreBackup("of-source", shared.toString(), "c.restored")))
        .hasMessageContaining("no grant to read table 'source'");
    assertThat(c.tables()).isEmpty();
    assertThat(c.snapshots()).isEmpty();

    cluster.change(GrantChange.grant("c", Level.READ, "source"));
    c.run(cloneTable("of-source", "c.clone"));
    c.run(restoreBackup("of-source", shared.toString(), "c.restored"));
    assertDenied(() -> c.run(OperationRequest.restoreSnapshot("of-source")));
    assertDenied(() -> c.run(OperationRequest.deleteSnapshot("of-source")));
  }

  @Test
  void anOwnerThatRestoresASharedScheduleIsToldWhichTablesCameBack(@TempDir Path place)
      throws Exception {
    List<String> tables = List.of("r.own", "rival");
    tables.forEach(it -> admin.run(creation(it)));
    cluster.refloat(
        "backup schedule set site --table r.own --table rival --every 1h --keep 1d --to " + place);
    await()
        .atMost(LONG)
        .until(
            () ->
                admin.operations(false).stream()
                        .filter(
                            it ->
                                it.getKind().equals("create_backup")
                                    && it.getState() == Operation.State.COMPLETED
                                    && it.getDescription().contains(place.toString()))
                        .count()
                    == 2);
    cluster.refloat("backup schedule remove site");
    tables.forEach(it -> admin.run(OperationRequest.dropTable(it)));
    cluster.change(GrantChange.ownWithBackups("r", "r.*", place.toString()));

    JsonNode told =
        SecureGatewayTest.refloat(
            folder,
            "backup schedule restore site --from %s --tls-dir %s"
                .formatted(place, cluster.certificate("r", READ_WRITE)),
            1);

    assertThat(told.findValuesAsText("outcome")).containsExactlyInAnyOrder("restored", "failed");
    assertThat(admin.tables()).map(TableInfo::name).contains("r.own").doesNotContain("rival");
  }

  @Test
  void aSnapshotsNameThatIsAboutToPassToAnotherTableGivesNothing() throws IOException {
    cluster.change(GrantChange.grant("n", Level.OWN, "n.*"));
    Admin n = cluster.client("n", READ_WRITE).admin();
    n.run(creation("n.t"));
    admin.run(creation("heir"));
    n.run(createSnapshot("n.t", "contested"));
    long hold = admin.submit(OperationRequest.holdTable("n.t"));
    n.submit(OperationRequest.restoreSnapshot("contested"));
    long deletion = admin.submit(OperationRequest.deleteSnapshot("contested"));

    assertThatThrownBy(() -> n.submit(cloneTable("contested", "n.clone")))
        .hasMessageContaining("other operations wait for snapshot");

    assertDenied(() -> n.cancel(hold));
    admin.cancel(hold);
    admin.await(deletion);
    admin.run(createSnapshot("heir", "contested"));
    assertDenied(() -> n.run(cloneTable("contested", "n.clone")));
  }

  @Test
  void anOwnerUsesUpNobodyElsesToken() throws IOException {
    cluster.change(GrantChange.grant("k", Level.OWN, "k.*"));
    Admin k = cluster.client("k", READ_WRITE).admin();

    long first = k.run(creation("k.t").withToken("tonight")).getId();

    assertThat(k.submit(creation("k.t").withToken("tonight"))).isEqualTo(first);
    assertThat(admin.run(creation("not-of-k").withToken("tonight")).getId()).isNotEqualTo(first);
  }

  @Test
  void aRoleIsACeilingAndAGrantToReadAllowsNoChangeThatOnlyTests() throws IOException {
    admin.run(creation("ceiling"));
    cluster.change(GrantChange.grant("low-role", Level.OWN, "ceiling"));
    cluster.change(GrantChange.grant("low-grant", Level.READ, "ceiling"));

    for (RefloatClient reader :
        List.of(cluster.client("low-role", READ_ONLY), cluster.client("low-grant", READ_WRITE))) {
      Table table = reader.table("ceiling");
      assertThat(table.get("r")).isEmpty();
      assertDenied(() -> table.write(put("r")));
      assertDenied(() -> table.increment(ByteString.copyFromUtf8("r"), "f", ByteString.EMPTY, 0));
      assertDenied(() -> reader.admin().run(OperationRequest.flushTable("ceiling")));
      assertDenied(() -> reader.beginBulkLoad("ceiling"));
    }
  }

  @Test
  void throughAGatewayAnOwnerMakesFillsAndDropsItsTable() throws IOException {
    cluster.change(GrantChange.grant("g", Level.OWN, "g.*"));
    Channel channel = cluster.network("g", READ_WRITE).channel(cluster.addressOf(Role.GATEWAY));
    var tables = BigtableTableAdminGrpc.newBlockingStub(channel);
    var create =
        CreateTableRequest.newBuilder().setParent(GatewayCluster.INSTANCE).setTableId("g.t");
    create.getTableBuilder().putColumnFamilies("f", ColumnFamily.getDefaultInstance());
    var write =
        MutateRowRequest.newBuilder()
            .setTableName(GatewayCluster.resource("g.t"))
            .setRowKey(ByteString.copyFromUtf8("r"));
    write.addMutationsBuilder().getSetCellBuilder().setFamilyName("f");

    var _ = tables.createTable(create.build());
    var _ = BigtableGrpc.newBlockingStub(channel).mutateRow(write.build());

    assertThat(cluster.admin.table("g.t").get("r")).isPresent();
    var _ =
        tables.deleteTable(
            DeleteTableRequest.newBuilder().setName(GatewayCluster.resource("g.t")).build());
    assertThat(admin.operations(false))
        .filteredOn(it -> it.getDescription().contains("g.t"))
        .map(Operation::getSubmitter)
        .containsExactly("g (owner)", "g (owner)");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aWithdrawalEndsAnOpenScanAndOutlivesATakeoverAndARestart() throws Exception {
    admin.run(creation("long"));
    String value = "v".repeat(100_000);
    cluster
        .admin
        .table("long")
        .writeAll(
            IntStream.range(0, 200)
                .mapToObj(i -> RowChange.of("r" + i).put("f", "q", value))
                .toList());
    cluster.change(GrantChange.grant("w", Level.READ, "long"));
    cluster.change(GrantChange.grant("stays", Level.READ, "long"));
    Table table = cluster.client("w", READ_WRITE).table("long");
    Iterator<Row> rows = table.scan(Scan.all()).iterator();
    var _ = rows.next();

    assertThat(cluster.refloat("revoke w long").get("servers_behind")).isEmpty();

    assertDenied(() -> rows.forEachRemaining(_ -> {}));
    List<Node> restarted = new ArrayList<>(cluster.local.layout().withRole(Role.SERVER));
    for (JsonNode node : cluster.refloat("status").get("nodes")) {
      if (node.path("active").asBoolean()) {
        restarted.add(cluster.local.layout().node(node.get("name").asText()));
      }
    }
    cluster.local.kill(restarted);
    cluster.local.start(restarted);
    assertThat(cluster.client("stays", READ_ONLY).table("long").get("r0")).isPresent();
    assertDenied(() -> table.get("r0"));
    RefloatClient proxied =
        cluster
            .client("a-node", AccessRole.NODE)
            .onBehalfOf(Proxies.naming(new CertificateHolder("w", READ_WRITE)));
    assertDenied(() -> proxied.table("long").get("r0"));

    cluster.refloat("access relax --yes");
    assertThat(table.get("r0")).isPresent();
  }

  private static RowChange put(String row) {
    return RowChange.of(row).put("f", "q", "v");
  }

  private static void assertDenied(ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            RefloatException.class,
            it -> {
              assertThat(it.code())
                  .as(it.getMessage())
                  .isEqualTo(RefloatException.Code.PERMISSION_DENIED);
              assertThat(it.effect()).isEqualTo(RefloatException.Effect.NONE);
            });
  }

  private static String logs() throws IOException {
    var all = new StringBuilder();
    for (Node node : cluster.local.layout().nodes()) {
      all.append(Files.readString(cluster.local.logs().resolve(node.name() + ".log")));
    }
    return all.toString();
  }
}
