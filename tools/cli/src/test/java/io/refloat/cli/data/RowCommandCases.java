package io.refloat.cli.data;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.refloat.cli.Invocation;
import io.refloat.cli.TestClients;
import io.refloat.client.Cells;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reading and writing rows, by commands and by programs. */
interface RowCommandCases extends StoreCases {
  @Test
  default void aScriptIsToldWhyARequestFailedAndThatItChangedNothing() throws IOException {
    succeed("table create coded --family m");

    assertThat(verdictOf("put absent row m:q v")).isEqualTo("not_found none");
    assertThat(verdictOf("table create coded --family m")).isEqualTo("already_exists none");
    assertThat(verdictOf("put coded row m:q v --if-value w")).isEqualTo("condition_not_met none");
    assertThat(verdictOf("table drop coded")).isEqualTo("invalid none");
  }

  @Test
  default void cellsArePutReadCountedAndDeleted() throws IOException {
    succeed("table create cells --family m,versions=2 --family t");
    for (String value : List.of("one", "two", "three")) {
      succeed("put cells row m:q " + value);
    }
    assertThat(succeed("get cells row --versions 9 --json").json().findValuesAsText("value"))
        .containsExactly("three", "two");
    fail("put cells row m:q four --if-value two", "condition was not met");
    succeed("put cells row m:q four --if-value three");
    assertThat(succeed("increment cells row t:n 5").out()).isEqualToIgnoringNewLines("5");
    assertThat(succeed("increment cells row t:n -7").out()).isEqualToIgnoringNewLines("-2");

    succeed("delete cells row t");
    assertThat(succeed("get cells row --tsv").out()).isEqualTo("row\tm:q\tfour\n");
    succeed("delete cells row");
    assertThat(succeed("get cells row --json").json()).isEmpty();
  }

  @Test
  default void aTableOfMillisecondsIsListedAsSuchAndScannedInReverse() throws IOException {
    succeed("table create series --family m --millis --shards 2");
    List.of("1", "2", "9").forEach(row -> succeed("put series " + row + " m:q v"));

    assertThat(succeed("table list --json").json().findValuesAsText("granularity"))
        .contains("millis");
    assertThat(succeed("scan series --reverse --limit 2 --tsv").out())
        .isEqualTo("9\tm:q\tv\n2\tm:q\tv\n");
  }

  @Test
  default void theKeyAndColumnThatScanPrintsNameThatCell() {
    succeed("table create pasted --family m");
    String cell = "é\\\\\tm:\\xff\tv\n";
    assertThat(importInto("pasted", cell).exitCode()).isZero();

    assertThat(succeed("get pasted é\\\\ --column m:\\xff --tsv").out()).isEqualTo(cell);
    assertThat(succeed("scan pasted --prefix é\\\\ --tsv").out()).isEqualTo(cell);
    assertThat(succeed("scan pasted --start é\\\\ --end \\xff --tsv").out()).isEqualTo(cell);
    succeed("delete pasted é\\\\ m:\\xff");
    assertThat(succeed("scan pasted --tsv").out()).isEmpty();
  }

  @Test
  default void keysAndValuesThatLookLikeOptionsAreStoredAsTheyAreOrRefused() {
    succeed("table create dashes --family m");
    for (String word : List.of("-hQ3xZk9", "-h", "--help", "-h=true")) {
      fail("put dashes " + word + " m:q v", "--help");
      fail("put dashes row m:q " + word, "--help");
      fail("delete dashes " + word, "--help");
    }
    assertThat(succeed("scan dashes --tsv").out()).isEmpty();

    for (String word : List.of("-h", "-hQ", "--", "@pom.xml", "${user.home}", "\"a\"", "_NULL_")) {
      var put =
          Invocation.inProcess("put", "--cluster=" + folder(), "--", "dashes", "row", "m:q", word);
      assertThat(put.exitCode()).as(put.err()).isZero();
      assertThat(succeed("get dashes row --tsv").out()).isEqualTo("row\tm:q\t" + word + "\n");
      assertThat(refloat("put dashes other m:q v --if-value=" + word).exitCode())
          .as(word)
          .isNotZero();
    }
  }

  @Test
  default void theAddressThatIsPrintedNamesTheClusterAndNoOtherIdReachesIt() throws IOException {
    long id = succeed("status --json").json().get("cluster_id").asLong();
    String plain = LocalCluster.open(folder()).layout().coordinators().getFirst().toString();
    String named = id + "@" + plain;
    assertThat(succeed("cluster up").out()).contains("Clients connect to " + named);
    assertThat(Invocation.inProcess("table", "list", "--cluster=" + named).exitCode()).isZero();

    assertThat(Invocation.inProcess("table", "list", "--timeout=2s", "--cluster=5@" + plain).err())
        .contains("belongs to cluster " + id);
    assertThat(Invocation.inProcess("status", "--cluster=5@" + plain).err())
        .contains("belongs to cluster " + id);
    assertThat(Invocation.inProcess("table", "list", "--cluster=@" + plain).err())
        .contains("is not a cluster's id");
    var brief = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(2));
    try (var client = RefloatClient.connect("5@" + plain, brief)) {
      assertThatThrownBy(client.admin()::tables).hasMessageContaining("belongs to cluster " + id);
    }
  }

  /** It takes real sockets, whose event loop the callback must not hold up. */
  @Test
  default void aCallbackThatWaitsForAllOfItsReadsGetsThem() {
    succeed("table create awaited --family m");
    try (var client = RefloatClient.connect(LocalCluster.open(folder()).address().toString())) {
      Table table = client.table("awaited");
      ByteString row = copyFromUtf8("row");
      Runnable callback =
          () ->
              CompletableFuture.allOf(table.getAsync(row, Cells.NEWEST))
                  .orTimeout(1, TimeUnit.SECONDS)
                  .join();

      // A callback that is added after the answer has come runs on this thread, and shows nothing.
      for (int i = 0; i < 200; i++) {
        table.getAsync(row, Cells.NEWEST).thenRun(callback).join();
      }
    }
  }

  @Test
  default void anyMemberOfTheCatalogLeadsStatusToItsLeader() {
    var layout = LocalCluster.open(folder()).layout();
    for (var member : layout.catalog()) {
      var status =
          Invocation.inProcess(
              "status", "--cluster=" + layout.coordinators().getFirst(), "--catalog=" + member);
      assertThat(status.out()).contains("file-node-1").doesNotContain("No leader");
    }
  }

  @Test
  default void aColumnThatTakesSeveralRepliesIsPrintedAsItWasImported() {
    succeed("table create deep --family m,versions=6");
    String cells =
        IntStream.of(5, 4, 3, 2, 1, 0)
                .mapToObj(i -> "row\tm:q\t%s\t@%d\n".formatted("v".repeat(600_000), i))
                .collect(joining())
            + "row\tm:z\tv\t@7\n";
    assertThat(importInto("deep", cells).exitCode()).isZero();

    for (String how : List.of("scan deep", "scan deep --in-pieces", "get deep row")) {
      assertThat(cellsIn(succeed(how + " --tsv --versions 6").out()).equals(cells))
          .as(how)
          .isTrue();
    }
  }

  @Test
  default void aRowFarLargerThanOneReplyIsScannedWhole() {
    succeed("table create wide --family m");
    String cells =
        IntStream.range(0, 80_000)
            .mapToObj(i -> "row\tm:%08d\t%s\n".formatted(i, "v".repeat(1_000)))
            .collect(joining());
    assertThat(importInto("wide", cells).exitCode()).isZero();
    assertThat(succeed("scan wide --tsv").out().equals(cells)).isTrue();
    assertThat(succeed("get wide row --column m:00054321").out()).hasLineCount(1);
    assertThat(succeed("get wide row --qualifier-from 0005432 --qualifier-to 0005433").out())
        .hasLineCount(10);
  }

  @Test
  default void scansAreFilteredAcrossShardsInEitherDirection() {
    succeed("table create hosts --family m --shards 4");
    String cells =
        IntStream.range(0, 16 * 30)
            .mapToObj(i -> "%x/h%d\tm:q%d\tv%d\n".formatted(i / 30, i / 3 % 10, i % 3, i))
            .collect(joining());
    assertThat(importInto("hosts", cells).exitCode()).isZero();
    List<String> seventh = IntStream.range(0, 16).mapToObj("%x/h7"::formatted).toList();

    for (String keys : List.of("--key-regex h7", "--key-regex ^./h7$", "--key-mask ?/h7")) {
      assertThat(succeed("scan hosts --keys-only " + keys).out().lines()).isEqualTo(seventh);
      assertThat(succeed("scan hosts --keys-only --reverse " + keys).out().lines())
          .isEqualTo(seventh.reversed());
    }
    assertThat(
            succeed("scan hosts --keys-only --prefix e/h1 --prefix 1/h2 --prefix e/h1")
                .out()
                .lines())
        .containsExactly("1/h2", "e/h1");
    assertThat(
            succeed(
                    "scan hosts --tsv --value-regex ^v47[5-9] --qualifier-regex [12] --cells-per-row 1")
                .out()
                .lines())
        .containsExactly("f/h8\tm:q1\tv475", "f/h9\tm:q1\tv478");
  }

  @Test
  default void aWideRowThatChangesWhileItIsPrintedIsOfOneInstant() {
    succeed("table create torn --family m");
    var coordinators = LocalCluster.open(folder()).layout().coordinators();
    try (var client = RefloatClient.connect(coordinators, TestClients.OPTIONS)) {
      Consumer<String> setBoth =
          letter ->
              client
                  .table("torn")
                  .write(
                      RowChange.of("row")
                          .put("m", "1", letter.repeat(1_100_000))
                          .put("m", "2", letter));
      setBoth.accept("A");

      var get =
          Invocation.interruptedBy(
              () -> setBoth.accept("B"), "get", "torn", "row", "--tsv", "--cluster=" + folder());

      assertThat(get.exitCode()).isZero();
      assertThat(get.out().lines().map(line -> line.charAt(line.length() - 1)))
          .containsExactly('A', 'A');
    }
  }

  @Test
  default void aBadRequestGetsOneClearLineAndChangesNothing() throws IOException {
    succeed("table create strict --family m --shards 2");
    succeed("put strict row m:text hello");
    // A refused increment logs its outcome, and the coordinator hears of bytes only by heartbeats.
    JsonNode written = shardsOnceGrown("strict", 0);
    fail("increment strict row m:text 1", "counter");
    JsonNode before = shardsOnceGrown("strict", written.get(1).get("unflushed_bytes").asLong());

    fail("put nowhere row m:q v", "no table 'nowhere'");
    fail("put strict row x:q v", "family");
    fail("put strict row m v", "FAMILY:QUALIFIER");
    fail("put strict " + "k".repeat(5_000) + " m:q v", "at most 4096 bytes");
    fail("table create strict --family m", "already exists");
    fail("table create ../up --family m", "name");
    fail("table drop strict", "--yes");
    fail("shard split strict 80000000", "already starts");
    fail("shard merge strict ff", "last");
    fail("shard move strict 0 server-9", "server-9");
    fail("op show 987654321", "987654321");
    for (String bad : List.of("b\tm:q", "b\tx:q\tv", "b\tm\tv", "\tm:q\tv", "b\tm:q\t\\z")) {
      assertThat(importInto("strict", "a\tm:q\tv\n" + bad + "\n").err())
          .hasLineCount(1)
          .contains("line 2", "nothing was imported");
    }

    assertThat(succeed("scan strict --tsv").out()).isEqualTo("row\tm:text\thello\n");
    assertThat(shards("strict")).isEqualTo(before);
  }

  @Test
  default void theExampleInTheReadmeRuns() throws Exception {
    assertThat(runExample("Hello.java", "README.md"))
        .contains("host-1 0.93", "host-2 0.12", "run number 1")
        .doesNotContain("DEBUG");
  }

  @Test
  default void theTourOfTheClientRuns() throws Exception {
    assertThat(runExample("Tour.java", "docs/using/java-client.md"))
        .contains("claimed: true", "versions: 2", "last: host-2")
        .endsWith("refused: INVALID, with the effect NONE\n");
  }

  /** Gives what it prints, once it is found whole in the page. */
  private String runExample(String name, String page) throws IOException {
    Path example = Path.of("../../examples", name);
    assertThat(Files.readString(Path.of("../..", page))).contains(Files.readString(example));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String address = LocalCluster.open(folder()).layout().coordinators().getFirst().toString();
    Process process =
        new ProcessBuilder(
                java, "-cp", System.getProperty("java.class.path"), example.toString(), address)
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  private JsonNode shardsOnceGrown(String table, long unflushedBytes) throws IOException {
    JsonNode shards = shards(table);
    while (shards.get(1).get("unflushed_bytes").asLong() <= unflushedBytes) {
      shards = shards(table);
    }
    return shards;
  }

  @Test
  default void anEmptyVariableIsRefusedWhereItWouldMeanSomethingElse() {
    succeed("table create spared --family m");
    succeed("put spared row m:q v");

    fail("table truncate spared --yes --purge --token=", "token is empty");
    fail("snapshot export none --to=", "empty");
    assertThat(Invocation.inProcess("table", "drop", "spared", "--yes", "--cluster", "").err())
        .contains("--cluster is empty");
    assertThat(Invocation.inProcess("machine", "down", "--dir", "").err())
        .contains("path is empty");

    assertThat(succeed("scan spared --tsv").out()).isEqualTo("row\tm:q\tv\n");
  }

  @Test
  default void versionsAreDeletedByTheirTimestamps() {
    succeed("table create dated --family m,versions=9");
    for (int second = 1; second <= 6; second++) {
      succeed("put dated r m:q v%d --at %d000ms".formatted(second, second));
    }
    succeed("put dated r m:later v --at 2999-01-01T00:00:00Z");

    succeed("delete dated r m:q --newest");
    succeed("delete dated r m --at 1970-01-01T00:00:04Z");
    succeed("delete dated r --from 1000001 --through 2000000");

    assertThat(succeed("get dated r --column m:q --versions 9 --tsv").out())
        .contains("v5\t@5000000\n", "v3\t@3000000\n", "v1\t@1000000\n")
        .doesNotContain("v6", "v4", "v2");
    succeed("delete dated r --through now");
    assertThat(succeed("get dated r").out()).hasLineCount(1).contains("m:later  2999-01-01");
    fail("delete dated r --at yesterday", "no timestamp");
    fail("delete dated r --from 5 --through 4", "not a range of time");
    fail("delete dated r m --newest", "FAMILY:QUALIFIER");
    fail("delete dated r m:q --newest --at 5", "only one of");
  }

  @Test
  default void rowsAreChosenAndChangedByATestOfAColumn() {
    succeed("table create tested --family m");
    importInto("tested", "a\tm:n\t3\nb\tm:n\t5\nc\tm:n\t7\nd\tm:other\tv\n");

    assertThat(succeed("scan tested --keys-only --where m:n > 3 --where m:n != 7").out())
        .isEqualTo("b\n");
    assertThat(succeed("scan tested --keys-only --where m:n <= 3 --or-missing").out())
        .isEqualTo("a\nd\n");
    assertThat(succeed("append tested a m:n x --print --if m:n < 4").out()).isEqualTo("3x\n");
    fail("delete tested b --if m:n >= 6", "was not met");
    fail("scan tested --where m:n ~ 3", "OP is one of");
    fail("scan tested --where typo:n = 3", "no family 'typo'");
  }
}
