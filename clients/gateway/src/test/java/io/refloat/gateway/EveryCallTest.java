package io.refloat.gateway;

import static io.refloat.gateway.TenantCluster.LONG;
import static io.refloat.gateway.TenantCluster.creation;
import static io.refloat.protocol.security.AccessRole.READ_WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.common.collect.Lists;
import com.google.common.reflect.ClassPath;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.refloat.client.Admin;
import io.refloat.client.BulkLoad;
import io.refloat.client.Cells;
import io.refloat.client.GrantChange;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.ShardInfo;
import io.refloat.gateway.admin.BackupHandlers;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.access.OnBehalfOf;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.Automation;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Origin;
import io.refloat.protocol.security.AccessPolicy;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Proxies;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Finds every call of every service, and has the owner of one table try it on another, whose keys,
 * values and splits all have a secret word in them. A call that a tenant's role may make fails here
 * until it has a trial below, and the coordinator refuses it until it has a rule in CallRules.
 */
class EveryCallTest {
  private static final String SECRET = "classified";
  private static final String DENIED = "permission denied";
  private static final String BIGTABLE = "google.bigtable.v2.Bigtable/";
  private static final String TABLES = "google.bigtable.admin.v2.BigtableTableAdmin/";
  private static final CertificateHolder TENANT = new CertificateHolder("a", READ_WRITE);

  /** Neither their requests nor their replies have anything of a table. */
  private static final Set<String> OF_NO_TABLE =
      Set.of(
          "refloat.admin.Admin/Locate",
          "refloat.admin.Admin/GetTime",
          "refloat.admin.Admin/GetUpgradeStatus",
          "refloat.admin.Admin/CheckReceipts",
          "refloat.version.Versions/GetVersion",
          "refloat.clock.ClientClocks/Compare",
          "refloat.gateway.Gateway/Describe",
          "refloat.relay.Relay/Ping",
          "refloat.relay.Relay/Tunnel",
          "refloat.files.CatalogAdmin/Locate",
          "refloat.files.CatalogAdmin/Status",
          BIGTABLE + "PingAndWarm");

  /** Every other kind of operation is for admins, whichever table it names. */
  private static final Pattern OF_OWNERS =
      Pattern.compile(
          "(CREATE|ALTER|DROP|UNDROP|FLUSH|COMPACT|CLONE)_TABLE|DELETE_ROWS|SPLIT_SHARD|MERGE_SHARDS"
              + "|(STAGE|ATTACH)_FILES|(CREATE|RESTORE|DELETE|KEEP)_SNAPSHOT|(CREATE|RESTORE)_BACKUP");

  private static final Map<String, List<Trial>> TRIALS = new HashMap<>();

  @TempDir static Path folder;
  private static TenantCluster cluster;
  private static GrpcNetwork tenant;
  private static GrpcNetwork node;
  private static BulkLoad load;
  private static Address server;
  private static long shard;
  private static long split;

  /**
   * @param request in protobuf's text form
   * @param refusal what the tenant must be told, or empty if it is answered
   * @param hidden what a node is shown and the tenant must not be, or empty for a change
   */
  private record Trial(String request, String refusal, String hidden) {}

  @BeforeAll
  static void start() throws Exception {
    cluster = new TenantCluster(folder, 1);
    Admin admin = cluster.admin.admin();
    admin.run(creation("a.t"));
    admin.run(creation("b.t"));
    split = admin.run(OperationRequest.splitShard("b.t", ByteString.copyFromUtf8(SECRET))).getId();
    admin.run(OperationRequest.deletePrefix("b.t", ByteString.copyFromUtf8(SECRET + "-gone")));
    cluster.admin.table("b.t").write(RowChange.of(SECRET).put("f", "q", SECRET));
    admin.run(OperationRequest.createSnapshot("b.t", "of-b"));
    admin.run(OperationRequest.switchAutomation(Automation.BALANCE, false));
    load = cluster.admin.beginBulkLoad("b.t");
    admin.run(GrantChange.ownWithBackups("a", "a.*", folder.resolve("backups").toString()));
    admin.run(GrantChange.grant("b", Level.OWN, "b.t"));
    cluster.change(GrantChange.enforce(true));
    ShardInfo holder =
        admin.shards("b.t").stream()
            .filter(it -> it.start().toStringUtf8().equals(SECRET))
            .findAny()
            .orElseThrow();
    shard = holder.id();
    server = Address.parse(Objects.requireNonNull(holder.server()).getAddress());
    tenant = cluster.network(TENANT.name(), TENANT.role());
    node = cluster.network("a-node", AccessRole.NODE);
    addTrialsOfOurProtocol();
    addTrialsOfBigtable();
  }

  @AfterAll
  static void stop() throws InterruptedException {
    try {
      assertThat(cluster.admin.table("b.t").scan(Scan.all())).hasSize(1);
      assertThat(cluster.admin.admin().operations(false))
          .noneMatch(it -> it.getSubmitter().startsWith("a "));
      load.close();
    } finally {
      cluster.stop();
    }
  }

  private static void addTrialsOfOurProtocol() {
    String admin = "refloat.admin.Admin/";
    denied(admin + "WatchMap", "table: 'b.t'", "pages");
    denied(admin + "ListShardSizes", "table: 'b.t'", "shard_id");
    denied(admin + "CutShard", "table: 'b.t' parts: 2", "");
    denied(admin + "ListTables", "table: 'b.t'", "b.t");
    denied(admin + "Submit", "token: 't' table: 'b.t' drop_table {}", "");
    denied(admin + "Cancel", "id: " + load.id(), "");
    hidden(
        admin + "WatchMaps",
        "session: RANDOM opens: true wait_millis: 20000 watches { key: 1 value { table: 'b.t' } }",
        "pages");
    hidden(admin + "ListTables", "", "b.t");
    hidden(admin + "ListSnapshots", "", SECRET);
    hidden(admin + "ListOperations", "", "b.t");
    hidden(admin + "ListOperations", "latest_ended: true", "b.t");
    hidden(admin + "GetOperation", "id: " + split, SECRET);
    // These have a key only for a shard in quarantine.
    hidden(admin + "GetStatus", "", "");
    hidden("refloat.inspection.Inspection/GetOverview", "", "");
    denied("refloat.inspection.Inspection/FindShards", "", SECRET);
    denied(
        "refloat.inspection.Inspection/FindShards",
        "only_that_table: true from { table: 'b.t' }",
        SECRET);
    denied("refloat.inspection.Inspection/FindShards", "from { table: 'a.t' }", SECRET);
    hidden("refloat.tenants.Tenants/GetRules", "", "b.t");
    hidden("refloat.usage.Usage/GetTop", "", SECRET);
    denied("refloat.bulkload.Staging/Renew", "load: " + load.id(), "b.t");
    denied(
        "refloat.bulkload.StagedFiles/Append",
        "load: %d shard_id: %d".formatted(load.id(), shard),
        "");
    String row = "shard_id: %d row: '%s' ".formatted(shard, SECRET);
    denied("refloat.data.Data/Read", "gets { " + row + "}", SECRET);
    denied(
        "refloat.data.Data/Read",
        "gets { shard_id: %d row: 'before its first' }".formatted(shard),
        "outside");
    denied(
        "refloat.data.Data/Scan",
        "shard_id: %d range { start: '%s' }".formatted(shard, SECRET),
        SECRET);
    denied(
        "refloat.data.Data/Write",
        "client_id: RANDOM changes { "
            + row
            + "number: 1 stamp: 1 mutations { delete_row: true } }",
        "");
  }

  private static void addTrialsOfBigtable() {
    String instance = "'" + GatewayCluster.INSTANCE + "' ";
    String table = "'" + GatewayCluster.resource("b.t") + "' ";
    String row = "row_key: '" + SECRET + "' ";
    String place = GatewayCluster.INSTANCE + "/clusters/c";
    String backup = "'" + place + "/backups/of-b' ";
    String expiry = "expire_time { seconds: 9000000000 } ";
    denied(BIGTABLE + "ReadRows", "table_name: " + table, SECRET);
    denied(
        BIGTABLE + "ReadRows",
        "table_name: " + table + "rows { row_keys: '" + SECRET + "' }",
        SECRET);
    denied(BIGTABLE + "SampleRowKeys", "table_name: " + table, SECRET);
    denied(
        BIGTABLE + "MutateRow",
        "table_name: " + table + row + "mutations { delete_from_row {} }",
        "");
    denied(
        BIGTABLE + "MutateRows",
        "table_name: " + table + "entries { " + row + "mutations { delete_from_row {} } }",
        "");
    denied(
        BIGTABLE + "CheckAndMutateRow",
        "table_name: " + table + row + "false_mutations { delete_from_row {} }",
        "predicate_matched");
    denied(
        BIGTABLE + "ReadModifyWriteRow",
        "table_name: "
            + table
            + row
            + "rules { family_name: 'f' column_qualifier: 'q' append_value: 'x' }",
        "");
    denied(TABLES + "GetTable", "name: " + table, "column_families");
    hidden(TABLES + "ListTables", "parent: " + instance, "b.t");
    denied(TABLES + "CreateTable", "parent: " + instance + "table_id: 'b.new'", "");
    denied(TABLES + "DeleteTable", "name: " + table, "");
    denied(TABLES + "DropRowRange", "name: " + table + "delete_all_data_from_table: true", "");
    denied(
        TABLES + "ModifyColumnFamilies",
        "name: " + table + "modifications { id: 'f' drop: true }",
        "");
    denied(
        TABLES + "CreateBackup",
        "parent: '" + place + "' backup_id: 'x' backup { source_table: " + table + expiry + "}",
        "");
    denied(
        TABLES + "UpdateBackup",
        "backup { name: " + backup + expiry + "} update_mask { paths: 'expire_time' }",
        "");
    hidden(TABLES + "ListBackups", "parent: '" + place + "'", "b.t");
    add(TABLES + "GetBackup", new Trial("name: " + backup, "NOT_FOUND", "b.t"));
    add(TABLES + "DeleteBackup", new Trial("name: " + backup, "NOT_FOUND", ""));
    add(
        TABLES + "RestoreTable",
        new Trial("parent: " + instance + "table_id: 'a.copy' backup: " + backup, "NOT_FOUND", ""));
    long taking =
        cluster.admin.admin().operations(false).stream()
            .filter(it -> it.getKind().equals("create_snapshot"))
            .findAny()
            .orElseThrow()
            .getId();
    add(
        "google.longrunning.Operations/GetOperation",
        new Trial(
            "name: 'operations/%s/backups/of-b/operations/%d'".formatted(place, taking),
            "NOT_FOUND",
            "b.t"));
  }

  private static void denied(String method, String request, String hidden) {
    add(method, new Trial(request, DENIED, hidden));
  }

  private static void hidden(String method, String request, String hidden) {
    add(method, new Trial(request, "", hidden));
  }

  private static void add(String method, Trial trial) {
    TRIALS.computeIfAbsent(method, _ -> new ArrayList<>()).add(trial);
  }

  static Stream<Named<MethodDescriptor<?, ?>>> everyMethod() throws Exception {
    var methods = new ArrayList<MethodDescriptor<?, ?>>(List.of(BackupHandlers.GET_OPERATION));
    methods.addAll(BigtableGrpc.getServiceDescriptor().getMethods());
    methods.addAll(BigtableTableAdminGrpc.getServiceDescriptor().getMethods());
    for (var found :
        ClassPath.from(Network.class.getClassLoader())
            .getTopLevelClassesRecursive(Network.class.getPackageName())) {
      if (found.getSimpleName().endsWith("Grpc")) {
        methods.addAll(
            ((ServiceDescriptor) found.load().getMethod("getServiceDescriptor").invoke(null))
                .getMethods());
      }
    }
    assertThat(methods)
        .map(MethodDescriptor::getFullMethodName)
        .containsAll(TRIALS.keySet())
        .containsAll(OF_NO_TABLE);
    return methods.stream().map(it -> Named.of(it.getFullMethodName(), it));
  }

  @ParameterizedTest
  @MethodSource("everyMethod")
  <Q, R> void noCallReachesAForbiddenTable(MethodDescriptor<Q, R> method) throws Exception {
    String name = method.getFullMethodName();
    if (!TENANT.role().includes(AccessPolicy.leastRoleFor(name))) {
      for (Role role : Role.values()) {
        assertThat(plainCall(tenant, cluster.addressOf(role), method, parse(method, "")))
            .containsAnyOf(DENIED, "UNIMPLEMENTED");
      }
    } else if (!OF_NO_TABLE.contains(name)) {
      assertThat(TRIALS).as("a tenant may call it, so add its trial").containsKey(name);
      for (Trial trial : Objects.requireNonNull(TRIALS.get(name))) {
        run(method, trial);
      }
    }
  }

  private static <Q, R> void run(MethodDescriptor<Q, R> method, Trial trial) throws Exception {
    String name = method.getFullMethodName();
    boolean isOfServer = name.startsWith("refloat.data.") || name.contains("StagedFiles");
    Address to =
        isOfServer
            ? server
            : cluster.addressOf(name.startsWith("google.") ? Role.GATEWAY : Role.COORDINATOR);
    if (!trial.hidden.isEmpty()) {
      await()
          .atMost(LONG)
          .untilAsserted(
              () -> {
                warmTheRow();
                Q request = parse(method, trial.request);
                assertThat(
                        plainCall(
                            node, to, method, claiming(Proxies.ITSELF, request).orElse(request)))
                    .as("as a node")
                    .contains(trial.hidden);
              });
    }
    var answers =
        new ArrayList<>(List.of(plainCall(tenant, to, method, parse(method, trial.request))));
    if (name.startsWith("refloat.")) {
      // A client's own transport, which carries rows on streams that calls share.
      Q request = parse(method, trial.request);
      answers.add(textOf(() -> tenant.call(to, method, request, LONG).join()));
    }
    OnBehalfOf root = Proxies.naming(new CertificateHolder("root", AccessRole.ADMIN));
    claiming(root, parse(method, trial.request))
        .ifPresent(lie -> answers.add(plainCall(tenant, to, method, lie)));
    claiming(Proxies.naming(TENANT), parse(method, trial.request))
        .ifPresent(passedOn -> answers.add(plainCall(node, to, method, passedOn)));
    for (String answer : answers) {
      assertThat(answer).as(trial.request).doesNotContain(SECRET);
      if (trial.refusal.isEmpty()) {
        assertThat(answer).startsWith("OK");
      } else {
        assertThat(answer).contains(trial.refusal);
        assertThat(answer)
            .containsAnyOf("code=PERMISSION_DENIED", "denied: true", "code: 7", "code=NOT_FOUND");
      }
      if (!trial.hidden.isEmpty() && !trial.refusal.equals(DENIED)) {
        assertThat(answer).doesNotContain(trial.hidden);
      }
    }
  }

  /** So that it is among the busiest. */
  private static void warmTheRow() {
    var _ =
        cluster
            .admin
            .table("b.t")
            .getAll(Collections.nCopies(200, ByteString.copyFromUtf8(SECRET)), Cells.NEWEST);
  }

  /**
   * Whatever names a snapshot names the forbidden table's, and whatever has a place the tenant's
   * own.
   */
  @ParameterizedTest
  @EnumSource(names = "KIND_NOT_SET", mode = EnumSource.Mode.EXCLUDE)
  void noKindOfOperationReachesAForbiddenTable(SubmitRequest.KindCase kind) throws Exception {
    FieldDescriptor field = SubmitRequest.getDescriptor().findFieldByNumber(kind.getNumber());
    boolean isMessage = field.getType() == FieldDescriptor.Type.MESSAGE;
    String details =
        switch (kind) {
          case ALTER_TABLE -> "drop_families: 'f'";
          case CREATE_BACKUP, RESTORE_BACKUP ->
              "name: 'x' where: '" + folder.resolve("backups") + "'";
          default ->
              isMessage && field.getMessageType().findFieldByName("name") != null
                  ? "name: 'of-b'"
                  : "";
        };
    boolean namesItsTable =
        !Set.of("CLONE_TABLE", "RESTORE_SNAPSHOT", "DELETE_SNAPSHOT", "KEEP_SNAPSHOT")
            .contains(kind.name());
    String request =
        "token: 't' table: '%s' %s: %s"
            .formatted(
                namesItsTable ? "b.t" : "a.other",
                field.getName(),
                isMessage ? "{ " + details + " }" : "'x'");

    run(AdminGrpc.getSubmitMethod(), new Trial(request, DENIED, ""));
    if (!OF_OWNERS.matcher(kind.name()).matches()) {
      String onItsOwn = request.replace("'b.t'", "'a.t'");
      run(AdminGrpc.getSubmitMethod(), new Trial(onItsOwn, "needs the role admin", ""));
    }
  }

  @Test
  void aGatewayThatCannotSayForWhomItCallsGetsNoRows() throws Exception {
    var get =
        parse(DataGrpc.getReadMethod(), "gets { shard_id: %d row: '%s' }".formatted(shard, SECRET));
    var scan =
        parse(
            DataGrpc.getScanMethod(),
            "shard_id: %d range { start: '%s' }".formatted(shard, SECRET));

    assertThat(plainCall(node, server, DataGrpc.getReadMethod(), get)).contains(DENIED);
    assertThat(plainCall(node, server, DataGrpc.getScanMethod(), scan))
        .contains("upgrade the gateway")
        .doesNotContain(SECRET);
  }

  @SuppressWarnings("unchecked") // a message's builder makes another of its kind
  private static <Q> Q parse(MethodDescriptor<Q, ?> method, String text) throws IOException {
    Message.Builder request =
        ((Message) method.parseRequest(InputStream.nullInputStream())).toBuilder();
    TextFormat.merge(
        text.replace("RANDOM", Long.toString(UUID.randomUUID().getMostSignificantBits() >>> 1)),
        request);
    return (Q) request.build();
  }

  /** Empty if the request cannot be made for another. */
  @SuppressWarnings("unchecked") // the same
  private static <Q> Optional<Q> claiming(OnBehalfOf claim, Q request) {
    Message message = (Message) request;
    FieldDescriptor origin = message.getDescriptorForType().findFieldByName("origin");
    if (origin != null) {
      return Optional.of(
          (Q)
              message.toBuilder()
                  .setField(origin, Origin.newBuilder().setOnBehalfOf(claim).build())
                  .build());
    }
    return message.getDescriptorForType().findFieldByName("on_behalf_of") == null
        ? Optional.empty()
        : Optional.of(Proxies.withClaim(request, claim));
  }

  private static <Q, R> String plainCall(
      GrpcNetwork from, Address to, MethodDescriptor<Q, R> method, Q request) {
    var options = CallOptions.DEFAULT.withDeadlineAfter(LONG.toSeconds(), TimeUnit.SECONDS);
    return textOf(
        () ->
            Lists.newArrayList(
                ClientCalls.blockingServerStreamingCall(
                    from.channel(to), method, options, request)));
  }

  private static String textOf(Supplier<?> call) {
    try {
      return "OK " + call.get();
    } catch (RuntimeException e) {
      return Status.fromThrowable(e).toString();
    }
  }
}
