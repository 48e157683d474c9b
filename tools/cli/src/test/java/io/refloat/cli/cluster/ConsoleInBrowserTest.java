package io.refloat.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import io.refloat.cli.Invocation;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The console of one real cluster, in Chromium. The tests that damage the cluster come last. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleInBrowserTest {
  private static final String ATTACK =
      "\"'><img src=x onerror=\"window.pwned=1\"><script>window.pwned=1</script>";

  @TempDir static Path folder;
  private Browser browser;
  private String console;

  @BeforeAll
  void start() throws IOException {
    Invocation up = refloat("cluster", "up", "--racks=4", "--servers=5", "--catalog-members=5");
    refloat("table", "create", "metrics", "--family=m", "--shards=120");
    console = refloat("status", "--json").json().get("console").asText();
    assertThat(up.out()).contains(console);
    browser = new Browser(folder.resolve("browser"));
  }

  @AfterEach
  void thePageThrewNothing() {
    browser.emulateWidth(0);
    assertThat(browser.errors()).isEmpty();
  }

  @AfterAll
  void stop() throws InterruptedException {
    try {
      browser.close();
    } finally {
      LocalCluster.killStrays(folder);
    }
  }

  @Test
  void tablesAndShardsCanBeSearched() {
    browser.open(console + "/#tables");
    browser.type("#search", "nothing");
    browser.awaitText("main", "No table has that");

    browser.open(console + "/#shards?table=metrics");
    browser.type("#key", "f0000001");
    browser.awaitText("tbody tr:first-child", "eeeeeeee", "f1111111", "open");
    assertThat(browser.text("tbody").lines().filter(it -> it.contains("metrics"))).hasSize(8);
    assertThat(browser.run("return document.activeElement.id").asText()).isEqualTo("key");
    assertThat(browser.text("tbody tr:first-child")).contains("holds that row");
    assertThat(browser.text("tbody")).containsOnlyOnce("holds that row");

    browser.run("location.hash = 'shards?table=metrics'");
    browser.awaitText("tbody tr:first-child", "the start");
    assertThat(browser.run("return document.getElementById('key').value").asText()).isEmpty();

    browser.open(console + "/#shards?table=metric&offline=1");
    browser.awaitText("main", "No table is called “metric”");
  }

  @Test
  void limitsAndWhatAnAlterationChangedAreShownExactly() {
    refloat("table", "create", "aged", "--family=a,age=71h", "--family=b,age=150m", "--shards=40");
    refloat("table", "alter", "aged", "--family=c,versions=3");
    String flush = refloat("table", "flush", "aged", "--no-wait").out().strip();

    browser.open(console + "/#tables");
    browser.awaitText("tbody", "a,versions=1,age=71h", "b,versions=1,age=150m");
    browser.open(console + "/#operation?id=" + flush);
    browser.awaitText("main header", "completed");
    assertThat(browser.text("main h2")).isEqualTo("#" + flush + " flush aged");
    browser.open(console + "/#operations?ended=1");
    browser.awaitText("tbody", "alter aged: set c,versions=3");
  }

  @Test
  void aPhoneShowsDeadlinesButtonsAndWholeKeys() throws IOException {
    refloat("table", "create", "long", "--family=f");
    String key = "tenant-0001/datacentre-west/host-0001/processor/load/";
    refloat("shard", "split", "long", key + "a");
    refloat("shard", "split", "long", key + "b");
    String hold = refloat("table", "hold", "long", "--deadline=20m", "--no-wait").out().strip();
    browser.emulateWidth(375);

    browser.open(console + "/#shards?table=long");
    browser.awaitText("tbody", key + "a", key + "b");
    assertNothingIsCutOff("phone-shards");
    browser.open(console + "/#operations?search=long");
    browser.awaitText("tbody", "Deadline: ", " min");
    assertNothingIsCutOff("phone-operations");

    browser.click("tbody button");
    browser.run("location.hash = 'tables'");
    browser.awaitText("main h2", "Tables");
    assertThat(browser.text("dialog[open]")).isEmpty();
    refloat("op", "cancel", hold);
  }

  @Test
  void aWaitingOperationShowsItsStepsAndItsHolderWhichCanBeCancelled() throws IOException {
    String hold = holdNewTable("orders");
    String split = refloat("shard", "split", "orders", "k", "--no-wait").out().strip();

    browser.open(console);
    browser.awaitText("#blocked", "1 operation waits for #" + hold + " hold orders");
    browser.open(console + "/#operation?id=" + split);
    browser.awaitText(".steps", "close the parent", "commit point");
    browser.awaitText(".chain", "table orders, held by", "#" + hold + " hold orders");
    browser.screenshot("waiting-operation");
    browser.click(".chain button");
    browser.click("#confirm-cancel");

    browser.awaitText("main header", "completed");
    assertThat(operation(hold).get("reason").asText())
        .isEqualTo("cancelled by console (unverified)");
  }

  @Test
  void aDrainedServerAndASwitchThatIsOffAreShown() {
    browser.open(console);

    refloat("auto", "off", "merge");
    refloat("server", "drain", "server-4");

    browser.awaitText("[data-rack=rack-4]", "drained", "0 shards");
    browser.awaitText(".figures", "Off by an operator");
    refloat("server", "undrain", "server-4");
  }

  /** The engine has child procedures, but none of the coordinator's spawns any yet. */
  @Test
  void childrenAreDrawnUnderTheirParent() {
    browser.open(console);

    browser.run(
        """
        const tree = (id, child_count, ...children) =>
            ({operation: {id, description: 'part ' + id, state: 'running', blockers: []}, child_count, children});
        const page = {rows: [tree(1, 30, tree(2, 1, tree(3, 0)))], matching: 1, holders: []};
        const real = fetch;
        fetch = (url, options) =>
            url.startsWith('api/operations') ? Promise.resolve(Response.json(page)) : real(url, options);
        location.hash = 'operations?search=part';
        """);

    browser.awaitText("tbody .child", "#2 part 2", "#3 part 3", "and 29 more");
    browser.open("about:blank");
  }

  @Test
  void hostileKeysAndSearchesStayText() {
    refloat("table", "create", "hostile", "--family=f");
    refloat("shard", "split", "hostile", ATTACK + "\u202e");

    browser.open(console + "/#shards?table=hostile");
    browser.awaitText("tbody", ATTACK + "\\xe2\\x80\\xae");
    assertUnharmed();
    browser.open(console + "/#operations?ended=1");
    browser.awaitText("tbody", "<img src=x onerror=");
    assertUnharmed();
    // No table can have such a name, but a link can claim that one has.
    for (String page : List.of("shards?table=", "tables?search=", "operation?id=")) {
      browser.run("location.hash = arguments[0] + encodeURIComponent(arguments[1])", page, ATTACK);
      browser.awaitText("main", page.startsWith("operation") ? "malformed" : "No ");
      assertUnharmed();
    }
  }

  @Test
  void theHeaviestCallerTableAndRowAreNamedAsTextHereAndByTop() throws Exception {
    refloat("table", "create", "hammered", "--family=f");
    String caller = "<img src=x onerror=pwned=1>\u202e";
    var key = ByteString.copyFromUtf8(ATTACK).concat(ByteString.fromHex("ff001b"));
    String shownCaller = "<img src=x onerror=pwned=1><U+202E>";

    try (var _ = Hammer.on(folder, caller, "hammered", key)) {
      browser.open(console + "/#top");
      browser.awaitText("#callers tbody tr:first-child", shownCaller, "hammered", " ms");
      browser.awaitText("#tables tbody tr:first-child", "hammered", shownCaller);
      browser.awaitText("#rows tbody tr:first-child", ATTACK + "\\xff\\x00\\x1b", shownCaller);
      assertUnharmed();
      browser.screenshot("top");
      browser.emulateWidth(375);
      assertNothingIsCutOff("phone-top");

      JsonNode row = refloat("top", "--by=row", "--json").json().get(0);
      assertThat(row.get("name").asText()).isEqualTo(ATTACK + "\\xff\\x00\\x1b");
      assertThat(row.get("caller").asText()).isEqualTo(caller);
      assertThat(refloat("top").out().lines().toList().get(1)).startsWith(shownCaller);
      assertThat(refloat("top", "--by=table", "--json").json().get(0).get("name").asText())
          .isEqualTo("hammered");
    }
  }

  @Test
  void whileRequestsAreSlowTheHeadlineSaysSoAndNamesTheHeaviestThere() throws Exception {
    refloat("table", "create", "sluggish", "--family=f");
    LocalCluster cluster = LocalCluster.open(folder);
    cluster.refresh();
    var fileNodes = cluster.layout().withRole(Role.FILE_NODE);
    browser.open(console);

    try (var _ = Hammer.on(folder, "batch", "sluggish", ByteString.copyFromUtf8("row"))) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                cluster.pause(fileNodes);
                try {
                  Thread.sleep(150);
                } finally {
                  cluster.resume(fileNodes);
                }
                return browser.text("#verdict").contains("“batch” on sluggish");
              });
      assertThat(browser.text(".summary.warning h1")).contains("requests are slow");
      browser.awaitText("#slow tbody", "batch", "sluggish");
      browser.screenshot("slow");
    }
  }

  @Test
  void markupWouldBeRefusedEvenIfThePageTriedToInsertIt() {
    browser.open(console);

    String attempt = "try { document.body.innerHTML = arguments[0]; } catch (e) { return e.name; }";

    assertThat(browser.run(attempt, ATTACK).asText()).isEqualTo("TypeError");
    assertThat(browser.errors()).singleElement().asString().contains("TrustedHTML");
  }

  @Test
  void aForeignPageCanNeitherCancelNorFrameNorRebind() throws IOException {
    String hold = holdNewTable("coveted");
    String cancel = "/api/cancel?id=" + hold;
    HttpServer attacker = serveEmptyPage();
    try {
      for (String host : List.of(Browser.FOREIGN_HOST, "127.0.0.1")) {
        browser.open("http://" + host + ":" + attacker.getAddress().getPort());
        browser.run(
            """
            const send = options => fetch(arguments[0], {method: 'POST', ...options}).catch(() => {});
            return Promise.all([send({mode: 'no-cors'}), send({headers: {'X-Refloat-Console': '1'}})]);
            """,
            console + cancel);
        assertThat(framedTitle()).as("framed by " + host).doesNotContain("Refloat");
        browser.run(
            "Object.assign(document.forms[0], {action: arguments[0]}).submit()", console + cancel);
        browser.awaitText("body", "page may");
      }
    } finally {
      attacker.stop(0);
    }
    // After rebinding, the attacker's origin leads to the console, and its script is of that
    // origin.
    browser.open(console.replace("127.0.0.1", Browser.FOREIGN_HOST) + "/health");
    String own =
        "return fetch(arguments[0], {method: 'POST', headers: {'X-Refloat-Console': '1'}}).then(it => it.status)";
    assertThat(browser.run(own, cancel).asInt()).isEqualTo(403);

    assertThat(operation(hold).get("state").asText()).isEqualTo("running");
    var _ = browser.errors(); // the attacker's
    browser.open(console);
    assertThat(browser.run(own, cancel).asInt()).as("the same from our own page").isEqualTo(200);
  }

  @Test
  @Order(Integer.MAX_VALUE - 2)
  void withEveryServerFrozenNoShardIsSaidToServe() throws Exception {
    LocalCluster cluster = LocalCluster.open(folder);
    browser.open(console);
    cluster.refresh();

    cluster.pause(cluster.layout().withRole(Role.SERVER));
    try {
      browser.awaitText("#verdict", "shards are offline: no server answers");
      browser.screenshot("all-frozen");
      JsonNode shards = refloat("status", "--json").json().get("shards");
      assertThat(shards.get("offline")).isEqualTo(shards.get("total"));
    } finally {
      cluster.resume(cluster.layout().withRole(Role.SERVER));
    }

    browser.awaitText("#verdict", "Every shard is serving");
    browser.awaitText("#coming-back", "answer again", "of silence");
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void anOpenPageFollowsTheLossOfTheRackThatServesIt() throws Exception {
    LocalCluster cluster = LocalCluster.open(folder);
    JsonNode active = nodeAt(console);
    String rack = active.get("rack").asText();
    browser.open(console);
    browser.awaitText("#verdict", "Every shard is serving");
    browser.awaitText("#down", "Every node is up");
    browser.awaitText(".racks", "standby");

    cluster.refresh();
    cluster.pause(cluster.layout().inRack(rack));

    browser.awaitText("#verdict", "Every shard is serving, but " + rack + " is lost");
    browser.awaitText("#down", rack, "coordinator", "file node", "server", "Fell silent");
    browser.awaitText("#coming-back", "shards came back");
    browser.awaitText(".timeline", "fell silent", "back in");
    assertThat(browser.run("return document.querySelectorAll('.track .phase').length").asInt())
        .isGreaterThanOrEqualTo(3);
    assertThat(browser.text("#peak")).containsPattern("At most [1-9]\\d+ shards");
    assertThat(browser.text("#source")).doesNotContain(active.get("name").asText());
    browser.screenshot("rack-lost");
    browser.emulateWidth(375);
    assertNothingIsCutOff("phone-overview");
    browser.run("location.hash = 'recoveries'");
    browser.awaitText(".detail.facts", "Fence its log");
    assertNothingIsCutOff("phone-recoveries");
    browser.emulateWidth(0);
    browser.run("location.hash = ''");

    cluster.kill(cluster.layout().inRack(rack));
    refloat("cluster", "up");
    browser.awaitText("#down", "Every node is up");
    browser.open(console);
    browser.awaitText("#source", "Served by standby " + active.get("name").asText());
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aRecoveryThatCannotEndAndThenALostClusterAreNotHidden() throws Exception {
    LocalCluster cluster = LocalCluster.open(folder);
    browser.open(console);
    cluster.refresh();

    cluster.kill(cluster.layout().withRole(Role.SERVER));
    browser.awaitText("#verdict", "shards are offline: no server is alive");
    browser.awaitText("#coming-back", "Waiting for a live server");
    browser.screenshot("no-servers");

    cluster.kill(cluster.layout().nodes());
    browser.awaitText("#no-contact", "does not answer", " old.");
    browser.screenshot("no-contact");
  }

  private void assertNothingIsCutOff(String screenshot) throws IOException {
    browser.screenshot(screenshot);
    String overflowing =
        "return [...document.querySelectorAll(arguments[0])].filter(it => it.scrollWidth > it.clientWidth).map(it => it.tagName)";
    assertThat(browser.run(overflowing, "html, nav, .scroll, .key")).isEmpty();
  }

  private void assertUnharmed() {
    assertThat(
            browser
                .run("return window.pwned ?? document.querySelector('main img, main script')")
                .isNull())
        .isTrue();
  }

  /** The title of the console in a frame, which the driver can see though the page cannot. */
  private String framedTitle() {
    browser.run(
        """
        const frame = document.body.appendChild(document.createElement('iframe'));
        return new Promise(loaded => Object.assign(frame, {onload: () => loaded(), src: arguments[0]}));
        """,
        console);
    return browser.titleOfFirstFrame();
  }

  private static HttpServer serveEmptyPage() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "text/html");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("<form method=post></form>".getBytes(UTF_8));
          }
        });
    server.start();
    return server;
  }

  private static JsonNode nodeAt(String url) throws IOException {
    return refloat("status", "--json")
        .json()
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("http").asText().equals(url))
        .findAny()
        .orElseThrow();
  }

  private static String holdNewTable(String name) {
    refloat("table", "create", name, "--family=f");
    return refloat("table", "hold", name, "--no-wait").out().strip();
  }

  private static JsonNode operation(String id) throws IOException {
    return refloat("op", "show", "--json", id).json();
  }

  private static Invocation refloat(String... words) {
    Invocation invocation = Invocation.inProcess(ObjectArrays.concat(words, "--cluster=" + folder));
    assertThat(invocation.exitCode()).as(invocation.err()).isZero();
    return invocation;
  }
}
