package io.refloat.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.refloat.cli.Invocation;
import io.refloat.cli.TestClients;
import io.refloat.cli.cluster.Stranger.Protocol;
import io.refloat.client.BulkLoad;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.localcluster.CertificateAuthority;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CancelRequest;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.group.CatalogPeerGrpc;
import io.refloat.protocol.inspection.GetOverviewRequest;
import io.refloat.protocol.inspection.InspectionGrpc;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One real cluster with TLS. Isolated, since a command sets its whole process's credentials. */
@Isolated
class SecureClusterTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Pattern METRIC = Pattern.compile("refloat_[a-z0-9_]+");

  @TempDir static Path folder;

  @BeforeAll
  static void start() {
    succeed(
        "cluster up --tls --racks 3 --servers 2 --file-nodes 3 --coordinators 1 --catalog-members 5");
    succeed("table create t --family f --shards 2");
    succeed("put t row f:q secret");
  }

  @AfterAll
  static void stop() throws InterruptedException {
    LocalCluster.killStrays(folder);
  }

  @ParameterizedTest
  @EnumSource
  void everyPortAnswersOurCertificateAndNoStrangers(Protocol protocol) throws Exception {
    var theirs = CertificateAuthority.create(folder.resolve("" + protocol), List.of(), LONG);
    var old = new CertificateHolder("expired", AccessRole.NODE);
    Path expired = authority().issue(old, List.of(), Duration.ofHours(-1));
    Path trusted = of(AccessRole.NODE);
    for (Node node : cluster().layout().nodes()) {
      Address port = protocol.portOf(node);

      assertThat(Stranger.holding(trusted, trusted).hears(port, protocol)).as("ours").isTrue();
      assertThat(Stranger.withoutTls().hears(port, protocol)).as("no TLS").isFalse();
      assertThat(Stranger.withoutCertificate(trusted).hears(port, protocol)).as("none").isFalse();
      assertThat(Stranger.holding(expired, trusted).hears(port, protocol)).as("expired").isFalse();
      assertThat(Stranger.holding(theirs.folderOf(AccessRole.NODE), trusted).hears(port, protocol))
          .as("of another authority")
          .isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "NODE", mode = EnumSource.Mode.EXCLUDE)
  void onlyNodesTouchStorageJoinOrCommandServers(AccessRole role) {
    try (var network = new GrpcNetwork(Optional.of(TlsCredentials.read(of(role))), Metrics.NONE)) {
      for (Node node : cluster().layout().nodes()) {
        for (MethodDescriptor<?, ?> method : methodsForNodes(node.role()).toList()) {
          assertThat(call(network, node, method))
              .as("%s on %s", method.getFullMethodName(), node)
              .isEqualTo(Status.Code.PERMISSION_DENIED);
        }
      }
    }
  }

  @Test
  void topAndTheConsoleShowABusyRowsKeyOnlyToThoseWhoMayRead() throws IOException {
    var console =
        Address.parse(
            succeed("status --json").json().get("console").asText().replace("https://", ""));
    String inHex = HexFormat.of().formatHex("private-key".getBytes(UTF_8));
    await()
        .atMost(LONG)
        .untilAsserted(
            () -> {
              succeed("put t private-key f:q x");
              assertThat(as("read-only", "top --by row --last 1m").out()).contains("private-key");
              var reader = Stranger.holding(of(AccessRole.READ_ONLY), of(AccessRole.READ_ONLY));
              assertThat(reader.get(console, "/api/top?seconds=60")).contains(inHex);

              assertThat(as("monitor", "top --by row --last 1m").out())
                  .contains("(hidden)")
                  .doesNotContain("private-key");
              var monitor = Stranger.holding(of(AccessRole.MONITOR), of(AccessRole.MONITOR));
              assertThat(monitor.get(console, "/api/top?seconds=60"))
                  .contains("\"key_is_hidden\":true")
                  .doesNotContain(inHex);
            });
  }

  @Test
  void eachRoleOfTheCommandLineCanDoWhatItIsNamedFor() {
    assertThat(as("monitor", "op list").exitCode()).isZero();
    assertThat(as("monitor", "catalog status").exitCode()).isZero();
    assertThat(as("monitor", "get t row").err()).contains("permission denied");
    assertThat(as("read-only", "get t row").out()).contains("secret");
    assertThat(as("read-only", "put t other f:q x").err()).contains("permission denied");
    assertThat(as("read-write", "put t another f:q x").exitCode()).isZero();
    assertThat(as("read-write", "table drop t --yes").err()).contains("needs the role admin");
    assertThat(as("read-write", "op cancel 1").err()).contains("needs the role admin");
    assertThat(succeed("scan t --tsv").out()).contains("another\t").doesNotContain("\nother\t");
  }

  @Test
  void whatIsLoadedInBulkComesBackFromASnapshotAndFromABackup() {
    var credentials = TlsCredentials.read(of(AccessRole.ADMIN));
    var coordinators = cluster().layout().coordinators();
    String place = folder.resolve("backups").toString();
    succeed("table create loaded --family f --shards 2");
    try (var client = RefloatClient.connect(coordinators, TestClients.OPTIONS, credentials);
        BulkLoad load = client.beginBulkLoad("loaded")) {
      load.put("1", "f", "q", "low").put("e", "f", "q", "high").commit();
      client.table("loaded").write(RowChange.of("7").put("f", "q", "unflushed"));
      client.admin().run(OperationRequest.createSnapshot("loaded", "monday"));
      client.admin().run(OperationRequest.cloneTable("monday", "cloned"));
    }
    succeed("backup create loaded tuesday --to " + place);
    succeed("backup restore tuesday --as restored --from " + place);

    assertThat(succeed("scan loaded --tsv").out())
        .contains("low", "unflushed", "high")
        .isEqualTo(succeed("scan cloned --tsv").out())
        .isEqualTo(succeed("scan restored --tsv").out());
  }

  @Test
  void anOwnerExportsItsOwnSnapshot() {
    Path to = folder.resolve("exported");
    succeed("certs issue team --role read-write --dir " + authority().root());
    succeed("table create team.t --family f");
    succeed("put team.t row f:q own");
    succeed("snapshot create team.t of-team");
    succeed("grant team own team.*");
    try {
      Invocation export = as("team", "snapshot export of-team --to " + to);

      assertThat(export.out()).as(export.err()).contains("Exported 1 cell");
      assertThat(succeed("table list").out()).doesNotContain("export-");
    } finally {
      succeed("revoke team team.*");
    }
  }

  @Test
  void aDeniedWriteFailsAtOnceAndIsKnownToHaveDoneNothing() {
    var credentials = TlsCredentials.read(of(AccessRole.READ_ONLY));
    var coordinators = cluster().layout().coordinators();
    try (var client = RefloatClient.connect(coordinators, TestClients.OPTIONS, credentials)) {
      assertThatThrownBy(() -> client.table("t").write(RowChange.of("row").deleteRow()))
          .isInstanceOfSatisfying(
              RefloatException.class,
              denial -> {
                assertThat(denial.code()).isEqualTo(RefloatException.Code.PERMISSION_DENIED);
                assertThat(denial.effect()).isEqualTo(RefloatException.Effect.NONE);
              });
    }
  }

  @Test
  void aClientWithoutTlsIsToldWhatToTry() {
    String where = "--cluster=" + cluster().layout().coordinators().getFirst();

    assertThat(Invocation.inProcess("op", "list", where, "--timeout=300ms").err())
        .contains("--tls-dir");
  }

  @Test
  void aMonitorElsewhereLearnsEveryNodesHttpAddress() throws IOException {
    var layout = cluster().layout();
    Invocation status =
        Invocation.inProcess(
            "status",
            "--json",
            "--cluster=" + layout.coordinators().getFirst(),
            "--catalog=" + layout.catalog().stream().map(Address::toString).collect(joining(",")),
            "--tls-dir=" + of(AccessRole.MONITOR));

    assertThat(status.json().findValuesAsText("http"))
        .hasSameElementsAs(
            layout.nodes().stream().map(node -> "https://" + Protocol.HTTP.portOf(node)).toList());
  }

  @Test
  void anOperationShowsWhoSubmittedItAndWhoCancelledItAndIsLogged() throws IOException {
    succeed("certs issue alice --role admin --dir " + authority().root());
    succeed("table create held --family f");
    String id = as("alice", "table hold held --no-wait").out().strip();
    String alter = succeed("table alter held --family g --no-wait").out().strip();
    String split = succeed("shard split held 8 --no-wait").out().strip();

    assertThat(succeed("op show " + id).out()).contains("[x] check", "[>] hold until cancelled");
    assertThat(succeed("op show " + split).out())
        .containsPattern(
            "In its way:\n  Operation " + id + " .* by alice; 'refloat op cancel " + id);
    assertThat(succeed("op show --json " + alter).json().at("/chain/0/id").asText()).isEqualTo(id);
    assertThat(succeed("check").out()).contains("all is well");
    succeed("op cancel " + id);

    JsonNode operation = succeed("op show --json " + id).json();
    assertThat(operation.get("submitter").asText()).isEqualTo("alice");
    assertThat(operation.get("reason").asText()).isEqualTo("cancelled by admin");
    assertThat(succeed("op list").out()).contains("alice");
    Path log = cluster().logs().resolve("coordinator-1.log");
    await().atMost(LONG).until(() -> Files.readString(log).contains("by alice rolled back"));
  }

  @ParameterizedTest
  @CsvSource({
    "MONITOR, 403, 403",
    "READ_ONLY, 200, 403",
    "READ_WRITE, 200, 403",
    "ADMIN, 200, 200"
  })
  void theConsoleShowsKeysOnlyToReadersAndCancelsOnlyForAnAdmin(
      AccessRole role, int shards, int cancel) throws Exception {
    Address port = cluster().layout().coordinators().getFirst().http().orElseThrow();
    var caller = Stranger.holding(of(role), of(role));
    succeed("table create console-" + role.label() + " --family f");
    String id = succeed("table hold console-" + role.label() + " --no-wait").out().strip();

    assertThat(caller.get(port, "/api/overview")).startsWith("HTTP/1.1 200");
    assertThat(caller.get(port, "/api/shards")).startsWith("HTTP/1.1 " + shards);
    assertThat(caller.post(port, "/api/cancel?id=" + id)).startsWith("HTTP/1.1 " + cancel);
    assertThat(succeed("op show --json " + id).json().get("reason").isNull())
        .isEqualTo(cancel != 200);
  }

  @Test
  void theConsoleShowsAMonitorNoKeyOfAnOperationAndFindsNoneByIt() throws Exception {
    Address port = cluster().layout().coordinators().getFirst().http().orElseThrow();
    succeed("table create keyed --family f");
    try (var admin =
        RefloatClient.connect(
            cluster().layout().coordinators(),
            TestClients.OPTIONS,
            TlsCredentials.read(of(AccessRole.ADMIN)))) {
      admin.admin().run(OperationRequest.splitShard("keyed", ByteString.copyFromUtf8("customer")));
    }
    var reader = Stranger.holding(of(AccessRole.READ_ONLY), of(AccessRole.READ_ONLY));
    var monitor = Stranger.holding(of(AccessRole.MONITOR), of(AccessRole.MONITOR));
    String search = "/api/operations?ended=1&search=";

    assertThat(reader.get(port, search + "keyed")).contains("customer");
    assertThat(monitor.get(port, search + "keyed")).contains("keyed").doesNotContain("customer");
    assertThat(monitor.get(port, search + "customer")).doesNotContain("keyed");
  }

  @Test
  void theConsoleShowsKeysOnlyToOneWhoMayReadEveryTableAndTakesNoChangeFromAnOwner()
      throws Exception {
    Address port = cluster().layout().coordinators().getFirst().http().orElseThrow();
    var owner = Stranger.holding(of(AccessRole.READ_WRITE), of(AccessRole.READ_WRITE));
    var reader = Stranger.holding(of(AccessRole.READ_ONLY), of(AccessRole.READ_ONLY));
    succeed("table create unowned --family f");
    succeed("shard split unowned private-key");
    String search = "/api/operations?ended=1&search=unowned";
    succeed("grant read-write own owned");
    succeed("grant read-only read *");
    succeed("access enforce --yes");
    try {
      await().atMost(LONG).until(() -> owner.get(port, "/api/shards").startsWith("HTTP/1.1 403"));
      assertThat(owner.get(port, search)).contains("unowned").doesNotContain("private-key");
      assertThat(reader.get(port, search)).contains("private-key");
      assertThat(owner.post(port, "/api/snapshot?action=create&token=k&table=unowned&snapshot=s"))
          .startsWith("HTTP/1.1 403");
    } finally {
      succeed("access relax --yes");
      succeed("revoke read-write owned");
      succeed("revoke read-only *");
      await().atMost(LONG).until(() -> owner.get(port, "/api/shards").startsWith("HTTP/1.1 200"));
    }
  }

  @Test
  void aCommandThatTheCatalogForbidsIsNotBlamedOnAMissingLeader() {
    var credentials = Optional.of(TlsCredentials.read(of(AccessRole.MONITOR)));
    try (var network = new GrpcNetwork(credentials, Metrics.NONE)) {
      var catalog = new CatalogClient(network, Environment.system(), cluster().layout().catalog());

      assertThatThrownBy(() -> catalog.retire(List.of("none"), true, Duration.ofSeconds(20)))
          .hasMessageContaining("permission denied")
          .hasMessageNotContaining("no leader");
    }
  }

  @Test
  void aBrowserWithAPersonsCertificateCancelsInThatPersonsName() throws Exception {
    succeed("certs issue bob --role admin --dir " + authority().root());
    succeed("table create browsed --family f");
    String id = succeed("table hold browsed --no-wait").out().strip();
    Path home = folder.resolve("browser");
    Browser.importCertificate(
        home, succeed("certs browser --json " + authority().root().resolve("bob")).json());

    try (var browser = new Browser(home)) {
      browser.open(
          succeed("status --json").json().get("console").asText() + "/#operation?id=" + id);
      browser.awaitText(".masthead", "bob (admin)");
      browser.click("main button:enabled");
      browser.click("#confirm-cancel");
      browser.awaitText("main", "rolled back", "cancelled by bob");
    }
    Path log = cluster().logs().resolve("coordinator-1.log");
    await().atMost(LONG).until(() -> Files.readString(log).contains("cancelled by bob"));
  }

  @Test
  void onlyANodeIsBelievedAboutWhoCancelsAndWhereAStandbyIs() throws IOException {
    succeed("table create claimed --family f");
    long id = Long.parseLong(succeed("table hold claimed --no-wait").out().strip());
    Address to = cluster().layout().coordinators().getFirst();
    var standby = LocateRequest.newBuilder();
    standby.getStandbyBuilder().setName("impostor").setAddress("attacker.test:1");
    var cancel = CancelRequest.newBuilder().setId(id).setClaimedCaller("alice").build();

    try (var admin =
        new GrpcNetwork(Optional.of(TlsCredentials.read(of(AccessRole.ADMIN))), Metrics.NONE)) {
      admin.call(to, AdminGrpc.getCancelMethod(), cancel, LONG).join();
      admin.call(to, AdminGrpc.getLocateMethod(), standby.build(), LONG).join();
      var overview =
          admin.call(
              to,
              InspectionGrpc.getGetOverviewMethod(),
              GetOverviewRequest.getDefaultInstance(),
              LONG);
      assertThat(overview.join().getCoordinatorsList()).hasSize(1);
    }
    assertThat(succeed("op show " + id).out()).contains("cancelled by admin");
  }

  @ParameterizedTest
  @ValueSource(strings = {"..", "../x", "a/b", "/etc", ".x", "a\\b", "a\0b", "a\nb", "<b>", "a%2f"})
  void aHostileTableNameIsRefused(String name) {
    Invocation create = Invocation.inProcess("table", "create", name, "--family=f", where());

    assertThat(create.exitCode()).isOne();
    assertThat(create.err()).contains("name").hasLineCount(1);
  }

  @Test
  void noNameOrKeyEverBecomesPartOfAPath() throws IOException {
    succeed("table create zebra..x --family zebra");
    succeed("put zebra..x ../../zebra zebra:../zebra v");
    succeed("shard split zebra..x ../../zebra/a");

    assertThat(succeed("scan zebra..x --tsv").out()).contains("../../zebra");
    try (Stream<Path> everything = Files.walk(folder)) {
      assertThat(everything.map(Path::toString)).noneMatch(path -> path.contains("zebra"));
    }
  }

  @Test
  void everyNodeIsReadyAndEveryMetricThatWeShipARuleOrAPanelForExists() {
    succeed(
        "backup schedule set site --table t --every 1d --keep 1d --to "
            + folder.resolve("backups"));
    succeed("limit set --table t --space 1TB");
    // A shard has a series only once a heartbeat has reported it as busy.
    await().atMost(LONG).untilAsserted(this::assertThatEveryMetricExistsUnderLoad);
  }

  private void assertThatEveryMetricExistsUnderLoad() throws Exception {
    for (int put = 0; put < 20; put++) {
      succeed("put t counted f:q x");
    }
    var monitor = Stranger.holding(of(AccessRole.MONITOR), of(AccessRole.MONITOR));
    var exported = new TreeSet<String>();
    for (JsonNode node : succeed("status --json").json().get("nodes")) {
      var port = Address.parse(node.get("http").asText().replace("https://", ""));
      await().atMost(LONG).until(() -> monitor.get(port, "/ready").startsWith("HTTP/1.1 200"));
      String page = monitor.get(port, "/metrics");
      assertThat(page).contains("name=\"" + node.get("name").asText() + "\"");
      page.lines()
          .filter(line -> !line.startsWith("#"))
          .flatMap(SecureClusterTest::metricsIn)
          .forEach(exported::add);
    }

    for (String file :
        List.of(
            "deploy/alerts.yml",
            "deploy/grafana-dashboard.json",
            "docs/operating/alerts.md",
            "docs/operating/monitoring.md",
            "docs/operating/operations.md")) {
      List<String> named = metricsIn(Files.readString(Path.of("../..", file), UTF_8)).toList();
      assertThat(named).as(file).isNotEmpty().isSubsetOf(exported);
    }
  }

  @Test
  void everyAlertHasInstructions() throws IOException {
    List<String> alerts =
        Pattern.compile("alert: (\\w+)")
            .matcher(Files.readString(Path.of("../../deploy/alerts.yml")))
            .results()
            .map(alert -> "### " + alert.group(1) + "\n")
            .toList();

    assertThat(Files.readString(Path.of("../../docs/operating/alerts.md"))).contains(alerts);
  }

  /** One election may raise the term by a thousand. */
  @Test
  void electionsAreCountedByHowOftenTheTermChangesAndNotByHowMuch() throws IOException {
    assertThat(Files.readAllLines(Path.of("../../deploy/alerts.yml")))
        .filteredOn(line -> line.contains("refloat_catalog_term"))
        .isNotEmpty()
        .allMatch(line -> line.contains("changes(refloat_catalog_term["));
  }

  private static Stream<String> metricsIn(String text) {
    return METRIC.matcher(text).results().map(MatchResult::group);
  }

  private static Stream<MethodDescriptor<?, ?>> methodsForNodes(Role role) {
    var services =
        switch (role) {
          case CATALOG ->
              List.of(CatalogGrpc.getServiceDescriptor(), CatalogPeerGrpc.getServiceDescriptor());
          case FILE_NODE -> List.of(CopiesGrpc.getServiceDescriptor());
          case COORDINATOR -> List.of(MembershipGrpc.getServiceDescriptor());
          case SERVER -> List.of(HostingGrpc.getServiceDescriptor());
          case GATEWAY -> List.<ServiceDescriptor>of();
        };
    return services.stream().flatMap(service -> service.getMethods().stream());
  }

  private static <Q, R> Status.Code call(GrpcNetwork from, Node to, MethodDescriptor<Q, R> method) {
    return from.call(to.address(), method, method.parseRequest(InputStream.nullInputStream()), LONG)
        .handle((_, failure) -> failure == null ? Status.OK : Status.fromThrowable(failure))
        .join()
        .getCode();
  }

  private static LocalCluster cluster() {
    return LocalCluster.open(folder);
  }

  private static CertificateAuthority authority() {
    return new CertificateAuthority(folder.resolve("tls"));
  }

  private static Path of(AccessRole role) {
    return authority().folderOf(role);
  }

  private static String where() {
    return "--cluster=" + folder;
  }

  private static Invocation as(String holder, String command) {
    return refloat(command + " --tls-dir=" + authority().root().resolve(holder));
  }

  private static Invocation succeed(String command) {
    Invocation invocation = refloat(command);
    assertThat(invocation.exitCode()).as(invocation.err()).isZero();
    return invocation;
  }

  private static Invocation refloat(String command) {
    var words = new ArrayList<>(List.of(command.split(" ", -1)));
    words.add(where());
    return Invocation.inProcess(words.toArray(String[]::new));
  }
}
