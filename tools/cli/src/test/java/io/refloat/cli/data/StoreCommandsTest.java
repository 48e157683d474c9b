package io.refloat.cli.data;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.refloat.cli.Invocation;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Role;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands for data and operations, on one real cluster. Each test has a table of its own. */
class StoreCommandsTest {
  private static final String MARK = Character.toString(0xFEFF);

  @TempDir static Path folder;

  @BeforeAll
  static void up() {
    succeed("cluster up --racks 3 --servers 3 --file-nodes 3 --coordinators 1 --catalog-members 5");
  }

  @AfterAll
  static void down() throws InterruptedException {
    LocalCluster.killStrays(folder);
  }

  @Test
  void theAdviceToConfirmAnAlterationWorksWithTokens() {
    succeed("table create advised --family m");

    fail("table alter advised --family m,age=30d --token first", "a new --token");
    succeed("table alter advised --family m,age=30d --token second --yes --purge");
  }

  @Test
  void aTableIsBackedUpVerifiedRestoredAndItsBackupDeleted(@TempDir Path where) throws IOException {
    succeed("table create precious --family f");
    succeed("put precious row f:q kept");
    succeed("backup create precious monday --to " + where);
    fail("backup create precious monday --to " + where, "already exists");
    fail("backup create precious monday --to s3://key:secret@bucket", "no credentials");
    assertThat(succeed("backup list --json --from " + where).json().findValuesAsText("state"))
        .containsExactly("complete");
    succeed("backup verify monday --from " + where);

    fail("backup restore monday --from " + where, "'precious' already exists");
    succeed("backup restore monday --as returned --from " + where);
    assertThat(succeed("scan returned --tsv").out()).isEqualTo("row\tf:q\tkept\n");

    fail("backup delete monday --from " + where, "--yes");
    assertThat(succeed("backup delete monday --yes --from " + where).out()).contains("deleted: 1");
    fail("backup verify monday --from " + where, "no backup 'monday'");
  }

  @Test
  void cellsArePutReadCountedAndDeleted() throws IOException {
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
  void aTableOfMillisecondsIsListedAsSuchAndScannedInReverse() throws IOException {
    succeed("table create series --family m --millis --shards 2");
    List.of("1", "2", "9").forEach(row -> succeed("put series " + row + " m:q v"));

    assertThat(succeed("table list --json").json().findValuesAsText("granularity"))
        .contains("millis");
    assertThat(succeed("scan series --reverse --limit 2 --tsv").out())
        .isEqualTo("9\tm:q\tv\n2\tm:q\tv\n");
  }

  @Test
  void aTimestampThatTheTableWouldRefuseIsABadLineAndNothingIsImported() {
    succeed("table create coarse --family m --millis");

    for (String refused : List.of("@1500", "@1500s", "@-1000")) {
      assertThat(importInto("coarse", "a\tm:q\tv\t@1000\nb\tm:q\tv\t" + refused + "\n").err())
          .contains("line 2", "nothing was imported");
    }
    assertThat(succeed("scan coarse --tsv").out()).isEmpty();
    assertThat(importInto("coarse", "a\tm:q\tv\t@1000\nb\tm:q\tv\n").exitCode()).isZero();
  }

  @Test
  void ofLinesForOneColumnWithoutATimestampOnlyTheLastIsImported() {
    succeed("table create repeated --family m,versions=5");

    importInto("repeated", "r\tm:q\tone\nr\tm:q\ttimed\t@7\nr\tm:q\ttwo\nr\tm:q\tthree\n");

    assertThat(
            cellsIn(succeed("scan repeated --tsv --versions 5").out())
                .lines()
                .map(it -> it.split("\t", -1)[2]))
        .containsExactly("three", "timed");
  }

  @Test
  void whatWasImportedIsScannedBackThroughOperationsAndARestartOfEverything() throws IOException {
    succeed("table create bulk --family m --shards 4");
    String cells =
        IntStream.range(0, 30_000)
            .mapToObj(i -> "%08x\tm:é\\t\t%d\\\\\n".formatted(i * 143_165L, i))
            .collect(joining());
    assertThat(importInto("bulk", "00000000\tm:é\\t\tolder\n" + cells).exitCode()).isZero();

    succeed("shard split bulk 2");
    succeed("shard merge bulk 9");
    String owner = shards("bulk").get(0).get("server").asText();
    succeed("shard move bulk 0 " + (owner.equals("server-1") ? "server-2" : "server-1"));
    assertThat(shards("bulk").findValuesAsText("start"))
        .containsExactly("", "2", "40000000", "80000000");
    assertThat(shards("bulk").get(0).get("server").asText()).isNotEqualTo(owner);

    succeed("cluster down");
    fail("scan bulk", "is down");
    succeed("cluster up");
    assertThat(succeed("scan bulk --tsv").out()).isEqualTo(cells);
    assertThat(succeed("scan bulk --tsv --prefix 2 --limit 3").out())
        .hasLineCount(3)
        .startsWith("2");
  }

  @Test
  void theKeyThatShardListPrintsNamesThatShard() throws IOException {
    Path splits = Files.writeString(folder.resolve("splits"), "\\x01\nA\n\\x80\n\\xf0\n");
    succeed("table create binary --family m --splits " + splits);

    succeed("shard merge binary \\x01");
    succeed("shard split binary \\xc0");
    String owner = shards("binary").get(2).get("server").asText();
    succeed("shard move binary \\x80 " + (owner.equals("server-1") ? "server-2" : "server-1"));

    assertThat(shards("binary").findValuesAsText("start"))
        .containsExactly("", "\\x01", "\\x80", "\\xc0", "\\xf0");
    assertThat(shards("binary").get(2).get("server").asText()).isNotEqualTo(owner);
    fail("shard split binary a\\b", "a backslash must begin");
  }

  @Test
  void theKeyAndColumnThatScanPrintsNameThatCell() {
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
  void aCopyOfSeveralVersionsHasThemAllWithTheirTimestamps() {
    succeed("table create original --family m,versions=3");
    for (String value : List.of("oldest", "middle", "newest")) {
      succeed("put original row m:q " + value);
    }
    succeed("table create copy --family m,versions=3");

    assertThat(importInto("copy", succeed("scan original --tsv --versions 3").out()).exitCode())
        .isZero();

    assertThat(succeed("scan copy --tsv").out()).isEqualTo("row\tm:q\tnewest\n");
    assertThat(succeed("scan copy --versions 3").out())
        .isEqualTo(succeed("scan original --versions 3").out());
    for (String bad : List.of("5", "@", "@-5", "@" + "9".repeat(19), "@5\t@6")) {
      assertThat(importInto("copy", "a\tm:q\tv\t" + bad + "\n").err())
          .contains("nothing was imported");
    }
  }

  @Test
  void theExportThatTheHelpShowsKeepsEveryVersionAndTimestamp() {
    succeed("table create stamped --family m,versions=" + Integer.MAX_VALUE);
    String cells = "row\tm:q\tnew\t@9\nrow\tm:q\told\t@7\n";
    assertThat(importInto("stamped", cells).exitCode()).isZero();
    String help = succeed("scan --help").out();

    String options = help.substring(help.lastIndexOf("--tsv"), help.indexOf(" > cells.tsv"));

    assertThat(cellsIn(succeed("scan stamped " + options).out())).isEqualTo(cells);
    assertThat(cellsIn(succeed("scan stamped --tsv --versions 1").out()))
        .isEqualTo("row\tm:q\tnew\t@9\n");
  }

  @Test
  void aPutAtItsMillisecondReplacesTheCopyOfAVersionOnlyIfAServerStampedIt() {
    succeed("table create source --family m,versions=3");
    succeed("table create target --family m,versions=3");
    succeed("put source servers m:q old");
    assertThat(importInto("source", "clients\tm:q\told\t@1500\n").exitCode()).isZero();
    String export = succeed("scan source --tsv --versions 3").out();
    assertThat(importInto("target", export).exitCode()).isZero();
    assertThat(succeed("scan target --tsv --versions 3").out()).isEqualTo(export);

    try (var client =
        RefloatClient.connect(
            LocalCluster.open(folder).layout().coordinators(), ClientOptions.DEFAULT)) {
      Table target = client.table("target");
      for (Row row : target.scan(Scan.all())) {
        Cell cell = row.cells().getFirst();
        long shown = cell.timestampMicros() / 1_000 * 1_000;
        target.write(
            RowChange.of(row.key()).putInPlace("m", cell.qualifier(), shown, copyFromUtf8("new")));
      }
    }

    assertThat(succeed("scan target --tsv").out())
        .isEqualTo("clients\tm:q\told\nservers\tm:q\tnew\n");
    for (String bad : List.of("@s", "@5ss", "@-5s", "5s")) {
      assertThat(importInto("target", "a\tm:q\tv\t" + bad + "\n").err())
          .contains("nothing was imported");
    }
  }

  @Test
  void anInputThatWasCutOffWithinALineIsRefused() {
    succeed("table create cut --family m");
    for (String last : List.of("b\tm:q\tval", "b\tm:q\tvalue\t@17", "b\tm:q\tvalue\r")) {
      assertThat(importInto("cut", "a\tm:q\tvalue\t@1700\n" + last).err())
          .contains("line 2", "cut off", "nothing was imported");
    }
    assertThat(succeed("scan cut --tsv").out()).isEmpty();
  }

  @Test
  void filesAsEditorsSaveThemAreReadLikePlainOnes() throws IOException {
    Path splits = Files.writeString(folder.resolve("saved"), MARK + "g \r\n  \r\n\tp\r\nx\\x20");
    succeed("table create saved --family m --splits " + splits);
    assertThat(shards("saved").findValuesAsText("start")).containsExactly("", "g", "p", "x ");

    assertThat(importInto("saved", MARK + "a\tm:q\t1\r\n\t\t\r\nb\tm:q\t2\r\n").err()).isEmpty();
    assertThat(succeed("scan saved --tsv").out()).isEqualTo("a\tm:q\t1\nb\tm:q\t2\n");
  }

  @Test
  void otherEncodingsAndJoinedFilesAreRefusedWithTheirLine() throws IOException {
    succeed("table create foreign --family m");
    String cells = "a\tm:q\tv\nZürich\tm:q\tv\n";
    assertThat(importInto("foreign", cells.getBytes(ISO_8859_1)).err()).contains("line 2", "UTF-8");
    assertThat(importInto("foreign", cells.getBytes(UTF_16LE)).err()).contains("line 1", "UTF-8");
    assertThat(importInto("foreign", cells + MARK + cells).err()).contains("line 3", "order mark");
    assertThat(importInto("foreign", "a\tm" + MARK + ":q\tv\n").err()).contains("'m<U+FEFF>'");
    assertThat(succeed("scan foreign --tsv").out()).isEmpty();

    Path splits = Files.writeString(folder.resolve("foreign"), "g\rp\r");
    fail("table create split --family m --splits " + splits, "line 1: it has a carriage return");
  }

  @Test
  void anyBytesSurviveAnExportAndAnImport() {
    succeed("table create exported --family m");
    succeed("table create imported --family m");
    List<ByteString> odd =
        Stream.concat(
                Stream.of("", " ", "\r", "\r\n", "\\n", "\"", "#", "@1", "é", MARK)
                    .map(ByteString::copyFromUtf8),
                IntStream.range(0, 256).mapToObj(i -> ByteString.copyFrom(new byte[] {(byte) i})))
            .toList();
    var coordinators = LocalCluster.open(folder).layout().coordinators();
    try (var client = RefloatClient.connect(coordinators, ClientOptions.DEFAULT)) {
      Table exported = client.table("exported");
      exported.writeAll(
          odd.stream()
              .map(it -> RowChange.of(copyFromUtf8(MARK).concat(it)).put("m", it, it))
              .toList());

      assertThat(importInto("imported", succeed("scan exported --tsv --versions 1").out()).err())
          .isEmpty();

      assertThat(client.table("imported").scan(Scan.all()).stream().toList())
          .hasSizeGreaterThan(256)
          .isEqualTo(exported.scan(Scan.all()).stream().toList());
    }
  }

  @Test
  void keysAndValuesThatLookLikeOptionsAreStoredAsTheyAreOrRefused() {
    succeed("table create dashes --family m");
    for (String word : List.of("-hQ3xZk9", "-h", "--help", "-h=true")) {
      fail("put dashes " + word + " m:q v", "--help");
      fail("put dashes row m:q " + word, "--help");
      fail("delete dashes " + word, "--help");
    }
    assertThat(succeed("scan dashes --tsv").out()).isEmpty();

    for (String word : List.of("-h", "-hQ", "--", "@pom.xml", "${user.home}", "\"a\"", "_NULL_")) {
      var put =
          Invocation.inProcess("put", "--cluster=" + folder, "--", "dashes", "row", "m:q", word);
      assertThat(put.exitCode()).as(put.err()).isZero();
      assertThat(succeed("get dashes row --tsv").out()).isEqualTo("row\tm:q\t" + word + "\n");
      assertThat(refloat("put dashes other m:q v --if-value=" + word).exitCode())
          .as(word)
          .isNotZero();
    }
  }

  @Test
  void theAddressThatIsPrintedNamesTheClusterAndNoOtherIdReachesIt() throws IOException {
    long id = succeed("status --json").json().get("cluster_id").asLong();
    String plain = LocalCluster.open(folder).layout().coordinators().getFirst().toString();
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
  void aCallbackThatWaitsForAllOfItsReadsGetsThem() {
    succeed("table create awaited --family m");
    try (var client = RefloatClient.connect(LocalCluster.open(folder).address().toString())) {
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
  void anyMemberOfTheCatalogLeadsStatusToItsLeader() {
    var layout = LocalCluster.open(folder).layout();
    for (var member : layout.catalog()) {
      var status =
          Invocation.inProcess(
              "status", "--cluster=" + layout.coordinators().getFirst(), "--catalog=" + member);
      assertThat(status.out()).contains("file-node-1").doesNotContain("No leader");
    }
  }

  @Test
  void aColumnThatTakesSeveralRepliesIsPrintedAsItWasImported() {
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
  void aRowFarLargerThanOneReplyIsScannedWhole() {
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
  void scansAreFilteredAcrossShardsInEitherDirection() {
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
  void aWideRowThatChangesWhileItIsPrintedIsOfOneInstant() {
    succeed("table create torn --family m");
    var coordinators = LocalCluster.open(folder).layout().coordinators();
    try (var client = RefloatClient.connect(coordinators, ClientOptions.DEFAULT)) {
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
              () -> setBoth.accept("B"), "get", "torn", "row", "--tsv", "--cluster=" + folder);

      assertThat(get.exitCode()).isZero();
      assertThat(get.out().lines().map(line -> line.charAt(line.length() - 1)))
          .containsExactly('A', 'A');
    }
  }

  @Test
  void aBadRequestGetsOneClearLineAndChangesNothing() throws IOException {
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
  void eachDeletionSaysHowToUndoItAndThatWorks() {
    succeed("table create regret --family a,age=1h --shards 2");
    succeed("put regret row a:q kept");
    succeed("snapshot create regret early");
    assertThat(succeed("snapshot list --json").out()).contains("\"early\"", "\"regret\"");
    succeed("put regret late a:q kept");
    String all = succeed("scan regret --tsv").out();
    fail("table delete-range regret --yes", "--prefix");
    fail("table delete-range regret --start= --yes", "--start is empty");

    for (String deletion :
        List.of(
            "drop regret",
            "truncate regret",
            "delete-range regret --prefix r",
            "delete-range regret --end m",
            "alter regret --drop-family a",
            "restore early")) {
      fail("table " + deletion, "--yes");
      String advice = succeed("table " + deletion + " --yes").err().strip();
      assertThat(refloat("scan regret --tsv").out()).isNotEqualTo(all);
      succeed(advice.substring("To undo this within a day: refloat ".length()));
      assertThat(succeed("scan regret --tsv").out()).as(deletion).isEqualTo(all);
    }

    succeed("table clone early regret-copy --max-age 0");
    succeed("snapshot delete early --yes");
    assertThat(succeed("scan regret-copy --tsv").out()).isEqualTo("row\ta:q\tkept\n");
    succeed("table drop regret-copy --yes --purge");
    fail("table undrop regret-copy", "no dropped table");
  }

  @Test
  void thePrintedUndoOfADropReturnsThatTableAndNoLaterNamesake() {
    succeed("table create twice --family a");
    succeed("put twice row a:q kept");
    String advice = succeed("table drop twice --yes").err().strip();
    succeed("table create twice --family a");
    succeed("table drop twice --yes");

    succeed(advice.substring(advice.indexOf("table ")));

    assertThat(succeed("scan twice --tsv").out()).isEqualTo("row\ta:q\tkept\n");
  }

  /** Hazard 8: a table or family is created again under its old name. */
  @Test
  void whatWasDroppedDoesNotComeBackWithItsName() {
    succeed("table create again --family a --family b");
    succeed("put again row a:q kept");
    succeed("put again row b:q dropped");
    succeed("table alter again --drop-family b --yes");
    succeed("table alter again --family b,age=7d");
    assertThat(succeed("table list").out()).contains("a b,age=7d");
    assertThat(succeed("scan again --tsv").out()).isEqualTo("row\ta:q\tkept\n");

    succeed("table drop again --yes");
    succeed("table create again --family a");
    assertThat(succeed("scan again --tsv").out()).isEmpty();
  }

  @Test
  void whateverWouldDeleteCellsSaysWhichAndNeedsConfirming() {
    assertThat(succeed("table create limits --family a,versions=3,age=30d --family b").err())
        .contains("family 'a' will expire when they are 30 days old");
    long hourAgo = Instant.now().minusSeconds(3_600).toEpochMilli() * 1_000;
    assertThat(importInto("limits", "r\ta:q\tv\t@" + hourAgo + "\n").exitCode()).isZero();

    String alter = "table alter limits --family ";
    fail(
        alter + "a,age=6m",
        "older than 6 minutes (they are now kept for 30 days); confirm with --yes");
    fail(alter + "b,age=1d", "older than 1 day (they are now kept for ever)");
    fail(
        alter + "a,versions=2 --drop-family b",
        "(3 are now kept), and family 'b' with all its cells");
    for (String harmless :
        List.of("a", "a,age=30d", "a,age=31d", "a,versions=4", "a,age=0", "c,age=1s")) {
      succeed(alter + harmless);
    }
    assertThat(succeed("table list").out()).contains("a,versions=4 b c,age=1s");
    assertThat(succeed("scan limits --tsv").out()).isEqualTo("r\ta:q\tv\n");

    assertThat(succeed(alter + "a,age=6m --yes").err()).contains("6 minutes");
    assertThat(succeed("scan limits --tsv").out()).isEmpty();
  }

  @Test
  void aRaiseThatHasBecomeALoweringByItsTurnIsRolledBackByTheNextCoordinator() throws Exception {
    succeed("table create raced --family m,age=1d");
    String hold = succeed("table hold raced --no-wait").out().strip();
    succeed("table alter raced --family m,age=91d --no-wait");
    String late = succeed("table alter raced --family m,age=2d --no-wait").out().strip();
    LocalCluster cluster = LocalCluster.open(folder);
    cluster.refresh();
    cluster.kill(cluster.layout().withRole(Role.COORDINATOR));
    succeed("cluster up");

    succeed("op cancel " + hold);
    fail("op wait " + late, "older than 2 days (they are now kept for 91 days)");
    assertThat(succeed("table list").out()).contains("m,age=91d");
  }

  @Test
  void aQueuedAlterationDoesNotUndoTheOneBeforeIt() {
    succeed("table create altered --family kept,age=30s");
    String hold = succeed("table hold altered --no-wait").out().strip();
    succeed("table alter altered --family kept,age=9d --no-wait");
    String last = succeed("table alter altered --family kept,versions=5 --no-wait").out().strip();

    succeed("op cancel " + hold);
    succeed("op wait " + last);
    assertThat(succeed("table list").out()).contains("kept,versions=5,age=9d");
  }

  @Test
  void aQueuedOperationSaysWhatItWaitsForAndGoesOnWhenThatIsCancelled() throws IOException {
    succeed("table create held --family m");
    String hold = succeed("table hold held --no-wait").out().strip();
    String split = succeed("shard split held k --no-wait --token once").out().strip();
    assertThat(succeed("shard split held k --no-wait --token once").out().strip()).isEqualTo(split);
    assertThat(succeed("op show " + split).out()).contains("queued", "held by operation " + hold);
    fail("shard split held z --deadline 100ms", "rolled back");

    succeed("op cancel " + hold);
    succeed("op wait " + split);
    fail("op wait " + hold, "rolled back");
    fail("op cancel " + split, "past the point");
    assertThat(succeed("op list --json").json().findValuesAsText("state"))
        .contains("completed", "rolled_back");
  }

  @Test
  void theExampleInTheReadmeRuns() throws Exception {
    assertThat(runExample("Hello.java", "README.md"))
        .contains("host-1 0.93", "host-2 0.12", "run number 1")
        .doesNotContain("DEBUG");
  }

  @Test
  void theTourOfTheClientRuns() throws Exception {
    assertThat(runExample("Tour.java", "docs/using/java-client.md"))
        .contains("claimed: true", "versions: 2", "last: host-2")
        .endsWith("refused: INVALID, with the effect NONE\n");
  }

  /** Gives what it prints, once it is found whole in the page. */
  private String runExample(String name, String page) throws IOException {
    Path example = Path.of("../../examples", name);
    assertThat(Files.readString(Path.of("../..", page))).contains(Files.readString(example));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String address = LocalCluster.open(folder).layout().coordinators().getFirst().toString();
    Process process =
        new ProcessBuilder(
                java, "-cp", System.getProperty("java.class.path"), example.toString(), address)
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  @Test
  void aServerIsDrainedAndTheBalancerIsSwitchedOffAndOn() throws IOException {
    succeed("table create drained --family m --shards 6");
    succeed("server drain server-1");
    assertThat(shards("drained").findValuesAsText("server")).doesNotContain("server-1");
    assertThat(succeed("status").out()).containsPattern("server-1 .* live, drained");
    assertThat(succeed("op list").out()).contains("cluster (drain)");
    fail("shard move drained 0 server-1", "is drained");
    fail("server drain nobody", "no live server");
    succeed("server undrain server-1");
    succeed("shard move drained 0 server-1");

    succeed("auto off balance");
    assertThat(succeed("auto status --json").json().findValuesAsText("on"))
        .containsExactly("false", "true", "true");
    fail("auto off everything", "none of");
    succeed("auto on balance");
  }

  private static JsonNode shardsOnceGrown(String table, long unflushedBytes) throws IOException {
    JsonNode shards = shards(table);
    while (shards.get(1).get("unflushed_bytes").asLong() <= unflushedBytes) {
      shards = shards(table);
    }
    return shards;
  }

  private static JsonNode shards(String table) throws IOException {
    return succeed("shard list " + table + " --json").json();
  }

  @Test
  void aBulkImportGivesWhatAPlainOneDoesOrNothing() {
    String lines = MARK + "0\tm:\\t\té\t@7s\r\n\nf\tm:q\told\nf\tm:q\tnew\n0\tm:\\t\tolder\t@5\n";
    for (String how : List.of("by-rows", "by-files --bulk")) {
      String table = how.replace(" --bulk", "");
      succeed("table create " + table + " --family m,versions=2 --shards 2");
      assertThat(importInto(how, lines + "cut\tm:q\toff").err())
          .hasLineCount(1)
          .contains("line 6", "nothing was imported");
      assertThat(succeed("scan " + table + " --tsv").out()).isEmpty();

      assertThat(importInto(how, lines).out()).contains("Imported 4");

      assertThat(
              cellsIn(succeed("scan " + table + " --tsv --versions 2").out())
                  .replaceAll("@\\d{16}", "@now"))
          .isEqualTo("0\tm:\\t\té\t@7s\n0\tm:\\t\tolder\t@5\nf\tm:q\tnew\t@nows\n");
    }
  }

  @Test
  void aSnapshotIsExportedAsItWasWithAFileForEachShard(@TempDir Path to) throws IOException {
    succeed("table create kept --family m,versions=2 --shards 2");
    String low = "0\tm:q\tnew\t@2\n0\tm:q\told\t@1\n";
    String high = "f\tm:q\tv\t@1\n";
    importInto("kept", low + high);
    succeed("snapshot create kept to-export");
    succeed("delete kept f");

    succeed("snapshot export to-export --to " + to);

    assertThat(partIn(to, 0).replaceFirst(" \\p{XDigit}{8},", ",")).isEqualTo(part(1, low));
    assertThat(partIn(to, 1).replaceFirst(" \\p{XDigit}{8},", ",")).isEqualTo(part(2, high));
    assertThat(to.resolve("_SUCCESS")).exists();
    assertThat(succeed("table list").out()).doesNotContain("export-");
    fail("snapshot export to-export --to " + to, "is not empty");
    succeed("snapshot delete to-export --yes");
  }

  @Test
  void anEmptyVariableIsRefusedWhereItWouldMeanSomethingElse() {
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
  void whatAFailedScanHasPrintedDoesNotPassForWhole() {
    succeed("table create half --family m");
    Invocation midway = scanOfATableThatIsDropped("--tsv");
    Invocation atOnce = refloat("scan no-such-table --tsv");

    for (String how : List.of("half", "half --bulk")) {
      assertThat(importInto(how, midway.out()).err()).contains("cut off");
      assertThat(importInto(how, atOnce.out()).err()).contains("cut off");
      assertThat(importInto(how, atOnce.out() + "next\tm:q\tv\n").err()).contains("cut off");
    }
    assertThat(succeed("scan half --tsv").out()).isEmpty();
    assertThatThrownBy(scanOfATableThatIsDropped("--json")::json).isInstanceOf(IOException.class);
  }

  @Test
  void norDoesAnExportThatAnotherProgramHasCutOrChanged() {
    succeed("table create whole --family m");
    succeed("table create shortened --family m");
    importInto("whole", "a\tm:q\tone\t@1\nb\tm:q\ttwo\t@1\n");
    String whole = succeed("scan whole --tsv --versions 1").out();

    for (String how : List.of("shortened", "shortened --bulk")) {
      for (int end = 0; end < whole.length(); end++) {
        assertThat(importInto(how, whole.substring(0, end)).err())
            .as("cut at %d", end)
            .contains("nothing was imported");
      }
      String head = whole.substring(0, whole.indexOf("b\t"));
      assertThat(importInto(how, head).err()).hasLineCount(1).contains("cut off");
      assertThat(importInto(how, head + whole).err()).contains("cut off");
      assertThat(importInto(how, whole.substring(head.length())).err()).contains("cut off");
      assertThat(importInto(how, whole.replace("a\tm:q\tone\t@1\n", "")).err()).contains("missing");
      assertThat(importInto(how, whole.replace("two", "too")).err()).contains("changed");
      assertThat(importInto(how, "\n").err()).contains("empty");
    }
    assertThat(succeed("scan shortened --tsv").out()).isEmpty();
  }

  @Test
  void anExportAsAnEditorSavesItIsWholeAndSoIsOneOfNoCells() {
    succeed("table create edited --family m");
    String none = succeed("scan edited --tsv --versions 1").out();
    assertThat(importInto("edited", none).out()).contains("Imported 0");
    importInto("edited", "# refloat export\tm:q\té\t@1\n# end of export\tm:q\t\t@1\n");
    String export = succeed("scan edited --tsv --versions 1").out();

    String saved = MARK + export.replace("\n", "\r\n") + "\r\n";

    assertThat(importInto("edited", saved + "plain\tm:q\tv\n" + export).out())
        .contains("Imported 5");
  }

  @Test
  void thePartsOfAnExportAreImportedAllTogetherOrOneAtATime() {
    succeed("table create parted --family m");
    List<String> parts =
        IntStream.rangeClosed(1, 3)
            .mapToObj(it -> part(it, it + "\tm:q\tv\t@1\n").replace(" of 2", " of 3"))
            .toList();

    assertThat(importInto("parted", parts.get(0) + parts.get(2)).err())
        .contains("only 2 of an export's 3 parts", "nothing was imported");
    Invocation alone = importInto("parted", parts.get(1));
    assertThat(alone.exitCode()).isZero();
    assertThat(alone.err()).contains("only one of the export's 3 parts");
    assertThat(importInto("parted", String.join("", parts.reversed())).out())
        .contains("Imported 3");
  }

  @Test
  void thePartsOfTwoExportsDoNotPassForOne(@TempDir Path monday, @TempDir Path tuesday)
      throws IOException {
    succeed("table create daily --family m --shards 2");
    succeed("table create mixed --family m");
    for (Path day : List.of(monday, tuesday)) {
      importInto("daily", "0\tm:q\t%s\nf\tm:q\t%1$s\n".formatted(day));
      succeed("snapshot create daily of-a-day");
      succeed("snapshot export of-a-day --to " + day);
      succeed("snapshot delete of-a-day --yes");
    }
    String whole = partIn(monday, 0) + partIn(monday, 1);
    String ofThree = part(1, "").replace(" of 2", " of 3");

    for (String input :
        List.of(
            partIn(tuesday, 0) + partIn(monday, 1),
            whole + partIn(tuesday, 0),
            whole + ofThree,
            partIn(monday, 0) + ofThree)) {
      assertThat(importInto("mixed", input).err()).contains("mixes exports", "nothing was");
    }
    assertThat(importInto("mixed", whole + partIn(tuesday, 1) + partIn(tuesday, 0)).out())
        .contains("Imported 4");
  }

  private static String partIn(Path export, int index) throws IOException {
    return Files.readString(export.resolve("part-000000" + index + ".tsv"));
  }

  private static String part(int number, String cells) {
    var checksum = new CRC32C();
    checksum.update(cells.getBytes(UTF_8));
    return "# refloat export, part %d of 2\n%s# end of export, %d cells, crc32c %08x\n"
        .formatted(number, cells, cells.lines().count(), checksum.getValue());
  }

  private static String cellsIn(String export) {
    return export.lines().filter(it -> it.contains("\t")).map(it -> it + "\n").collect(joining());
  }

  private static Invocation scanOfATableThatIsDropped(String form) {
    succeed("table create going --family m --shards 8");
    importInto("going", "0\tm:q\tfirst\n4\tm:q\tv\n8\tm:q\tv\nf\tm:q\tv\n");
    Invocation scan =
        Invocation.interruptedBy(
            () -> succeed("table drop going --yes --purge"),
            "scan",
            "going",
            form,
            "--cluster=" + folder);
    assertThat(scan.exitCode()).isNotZero();
    assertThat(scan.out()).contains("first");
    return scan;
  }

  @Test
  void aFailedExportLeavesNoPartThatLooksWhole(@TempDir Path to) {
    succeed("table create lopsided --family m --shards 2");
    succeed("put lopsided 0 m:q v");
    for (int i = 0; i < 36; i++) { // a row too large to be read at one instant
      importInto("lopsided", "f\tm:" + i + "\t" + "v".repeat(8 << 20) + "\n");
    }
    succeed("snapshot create lopsided of-lopsided");

    fail("snapshot export of-lopsided --jobs 1 --to " + to, "not whole");

    assertThat(to).isDirectoryNotContaining("glob:**.tsv");
    succeed("snapshot delete of-lopsided --yes");
    succeed("table drop lopsided --yes --purge");
  }

  @Test
  void versionsAreDeletedByTheirTimestamps() {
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
  void rowsAreChosenAndChangedByATestOfAColumn() {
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

  @Test
  void theHighestTimestampsOfAnyMillisecondsSurviveACopy() {
    String highest = "@" + Long.MAX_VALUE + "000";
    for (String table : List.of("reversed", "reversed-copy", "reversed-load")) {
      succeed("table create " + table + " --family m,versions=3 --any-millis");
    }
    succeed("put reversed r m:q last --at " + Long.MAX_VALUE + "ms");
    succeed("put reversed r m:q first --at 0");
    succeed("put reversed r m:q now");

    String lines = succeed("scan reversed --tsv --versions 3").out();

    assertThat(lines)
        .contains("last\t" + highest + "\n", "first\t@0\n")
        .containsPattern("now\t@[0-9]{13}000s\n");
    assertThat(importInto("reversed-copy", lines).exitCode()).isZero();
    assertThat(importInto("reversed-load --bulk", lines).exitCode()).isZero();
    assertThat(succeed("scan reversed-copy --tsv --versions 3").out()).isEqualTo(lines);
    assertThat(succeed("scan reversed-load --tsv --versions 3").out()).isEqualTo(lines);
    assertThat(succeed("get reversed r").out()).contains("+292278994-08-17");
    fail("put reversed r m:q v --at 1500", "multiple of 1000");
  }

  private static Invocation importInto(String table, String lines) {
    return importInto(table, lines.getBytes(UTF_8));
  }

  private static Invocation importInto(String table, byte[] input) {
    InputStream before = System.in;
    System.setIn(new ByteArrayInputStream(input));
    try {
      return refloat("import " + table);
    } finally {
      System.setIn(before);
    }
  }

  private static Invocation succeed(String command) {
    Invocation invocation = refloat(command);
    assertThat(invocation.exitCode()).as("%s: %s", command, invocation.err()).isZero();
    return invocation;
  }

  private static void fail(String command, String saying) {
    Invocation invocation = refloat(command);
    assertThat(invocation.exitCode()).as(command).isNotZero();
    assertThat(invocation.err()).as(command).hasLineCount(1).contains(saying);
  }

  private static Invocation refloat(String command) {
    return Invocation.inProcess(
        Stream.concat(Stream.of(command.split(" ")), Stream.of("--cluster", folder.toString()))
            .toArray(String[]::new));
  }
}
