package io.refloat.cli.data;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.cli.Invocation;
import io.refloat.cli.TestClients;
import io.refloat.client.Cell;
import io.refloat.client.RefloatClient;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Imports, and copies of tables that go through them. */
interface ImportCases extends StoreCases {
  @Test
  default void aTimestampThatTheTableWouldRefuseIsABadLineAndNothingIsImported() {
    succeed("table create coarse --family m --millis");

    for (String refused : List.of("@1500", "@1500s", "@-1000")) {
      assertThat(importInto("coarse", "a\tm:q\tv\t@1000\nb\tm:q\tv\t" + refused + "\n").err())
          .contains("line 2", "nothing was imported");
    }
    assertThat(succeed("scan coarse --tsv").out()).isEmpty();
    assertThat(importInto("coarse", "a\tm:q\tv\t@1000\nb\tm:q\tv\n").exitCode()).isZero();
  }

  @Test
  default void aTimeInAnotherUnitIsNotImportedOnlyToExpire() {
    succeed("table create recent --family m,age=30d --any-millis");
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

    for (String misread : List.of(now.toEpochMilli() + "", now.getEpochSecond() / 1_000 + "000s")) {
      assertThat(importInto("recent", "a\tm:q\tv\nb\tm:q\tv\t@" + misread + "\n").err())
          .contains("line 2", "1970", "nothing was imported");
    }
    fail("put recent a m:q v --at " + now.toEpochMilli(), "1970");
    assertThat(succeed("scan recent --tsv").out()).isEmpty();

    String lines =
        "a\tm:q\tv\t@%dms\nb\tm:q\tv\t@%s\nc\tm:q\tv\t@2020-01-01T00:00:00Z\n"
            .formatted(now.toEpochMilli(), now);
    Invocation imported = importInto("recent", lines);

    assertThat(imported.exitCode()).isZero();
    assertThat(imported.err()).contains("1 cell(s) are already past");
    assertThat(succeed("scan recent --tsv").out()).isEqualTo("a\tm:q\tv\nb\tm:q\tv\n");
  }

  @Test
  default void ofLinesForOneColumnWithoutATimestampOnlyTheLastIsImported() {
    succeed("table create repeated --family m,versions=5");

    importInto("repeated", "r\tm:q\tone\nr\tm:q\ttimed\t@7\nr\tm:q\ttwo\nr\tm:q\tthree\n");

    assertThat(
            cellsIn(succeed("scan repeated --tsv --versions 5").out())
                .lines()
                .map(it -> it.split("\t", -1)[2]))
        .containsExactly("three", "timed");
  }

  @Test
  default void whatWasImportedIsScannedBackThroughOperationsAndARestartOfEverything()
      throws IOException {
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
  default void aCopyOfSeveralVersionsHasThemAllWithTheirTimestamps() {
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
  default void theExportThatTheHelpShowsKeepsEveryVersionAndTimestamp() {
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
  default void aPutAtItsMillisecondReplacesTheCopyOfAVersionOnlyIfAServerStampedIt() {
    succeed("table create source --family m,versions=3");
    succeed("table create target --family m,versions=3");
    succeed("put source servers m:q old");
    assertThat(importInto("source", "clients\tm:q\told\t@1500\n").exitCode()).isZero();
    String export = succeed("scan source --tsv --versions 3").out();
    assertThat(importInto("target", export).exitCode()).isZero();
    assertThat(succeed("scan target --tsv --versions 3").out()).isEqualTo(export);

    try (var client =
        RefloatClient.connect(
            LocalCluster.open(folder()).layout().coordinators(), TestClients.OPTIONS)) {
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
  default void anInputThatWasCutOffWithinALineIsRefused() {
    succeed("table create cut --family m");
    for (String last : List.of("b\tm:q\tval", "b\tm:q\tvalue\t@17", "b\tm:q\tvalue\r")) {
      assertThat(importInto("cut", "a\tm:q\tvalue\t@1700\n" + last).err())
          .contains("line 2", "cut off", "nothing was imported");
    }
    assertThat(succeed("scan cut --tsv").out()).isEmpty();
  }

  @Test
  default void filesAsEditorsSaveThemAreReadLikePlainOnes() throws IOException {
    Path splits = Files.writeString(folder().resolve("saved"), MARK + "g \r\n  \r\n\tp\r\nx\\x20");
    succeed("table create saved --family m --splits " + splits);
    assertThat(shards("saved").findValuesAsText("start")).containsExactly("", "g", "p", "x ");

    assertThat(importInto("saved", MARK + "a\tm:q\t1\r\n\t\t\r\nb\tm:q\t2\r\n").err()).isEmpty();
    assertThat(succeed("scan saved --tsv").out()).isEqualTo("a\tm:q\t1\nb\tm:q\t2\n");
  }

  @Test
  default void otherEncodingsAndJoinedFilesAreRefusedWithTheirLine() throws IOException {
    succeed("table create foreign --family m");
    String cells = "a\tm:q\tv\nZürich\tm:q\tv\n";
    assertThat(importInto("foreign", cells.getBytes(ISO_8859_1)).err()).contains("line 2", "UTF-8");
    assertThat(importInto("foreign", cells.getBytes(UTF_16LE)).err()).contains("line 1", "UTF-8");
    assertThat(importInto("foreign", cells + MARK + cells).err()).contains("line 3", "order mark");
    assertThat(importInto("foreign", "a\tm" + MARK + ":q\tv\n").err()).contains("'m<U+FEFF>'");
    assertThat(succeed("scan foreign --tsv").out()).isEmpty();

    Path splits = Files.writeString(folder().resolve("foreign"), "g\rp\r");
    fail("table create split --family m --splits " + splits, "line 1: it has a carriage return");
  }

  @Test
  default void anyBytesSurviveAnExportAndAnImport() {
    succeed("table create exported --family m");
    succeed("table create imported --family m");
    List<ByteString> odd =
        Stream.concat(
                Stream.of("", " ", "\r", "\r\n", "\\n", "\"", "#", "@1", "é", MARK)
                    .map(ByteString::copyFromUtf8),
                IntStream.range(0, 256).mapToObj(i -> ByteString.copyFrom(new byte[] {(byte) i})))
            .toList();
    var coordinators = LocalCluster.open(folder()).layout().coordinators();
    try (var client = RefloatClient.connect(coordinators, TestClients.OPTIONS)) {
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
  default void aBulkImportGivesWhatAPlainOneDoesOrNothing() {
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
  default void theHighestTimestampsOfAnyMillisecondsSurviveACopy() {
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
}
