package io.refloat.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.cli.Invocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports, and how one that is not whole is told from one that is. */
interface ExportCases extends StoreCases {
  @Test
  default void aSnapshotIsExportedAsItWasWithAFileForEachShard(@TempDir Path to)
      throws IOException {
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
    succeed("limit pause exporter --reads");
    assertThat(verdictOf("snapshot export to-export --caller exporter --to " + to.resolve("again")))
        .isEqualTo("paused unknown");
    succeed("limit remove exporter");
    succeed("snapshot delete to-export --yes");
  }

  @Test
  default void whatAFailedScanHasPrintedDoesNotPassForWhole() {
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
  default void norDoesAnExportThatAnotherProgramHasCutOrChanged() {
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
  default void anExportAsAnEditorSavesItIsWholeAndSoIsOneOfNoCells() {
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
  default void thePartsOfAnExportAreImportedAllTogetherOrOneAtATime() {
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
  default void thePartsOfTwoExportsDoNotPassForOne(@TempDir Path monday, @TempDir Path tuesday)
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

  private Invocation scanOfATableThatIsDropped(String form) {
    succeed("table create going --family m --shards 8");
    importInto("going", "0\tm:q\tfirst\n4\tm:q\tv\n8\tm:q\tv\nf\tm:q\tv\n");
    Invocation scan =
        Invocation.interruptedBy(
            () -> succeed("table drop going --yes --purge"),
            "scan",
            "going",
            form,
            "--cluster=" + folder());
    assertThat(scan.exitCode()).isNotZero();
    assertThat(scan.out()).contains("first");
    return scan;
  }

  @Test
  default void aFailedExportLeavesNoPartThatLooksWhole(@TempDir Path to) {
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
}
