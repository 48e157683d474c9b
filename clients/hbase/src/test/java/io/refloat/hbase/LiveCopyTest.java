package io.refloat.hbase;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Admin;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.protocol.table.Granularity;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests examples/FromHBase.java. */
class LiveCopyTest {
  private final HBaseApiCluster cluster = HBaseApiCluster.shared();
  private final RefloatClient direct = cluster.connectNatively();
  private final String name = "copy-" + UUID.randomUUID();

  @BeforeEach
  void createTable() {
    direct.admin().run(OperationRequest.createTable(name, List.of(Family.named("f")), List.of()));
  }

  @AfterEach
  void close() {
    direct.close();
  }

  @Test
  void aCorrectionAndADeleteThatComeAfterHBaseWasReadOutlastTheCopy(@TempDir Path sources)
      throws Exception {
    copy(sources, "");

    assertThat(rows()).containsExactly("corrected=new", "untouched=old");
  }

  @Test
  void theNextCopyTakesBackWhatAKilledOneHasLeftAndNothingElse(
      @TempDir Path first, @TempDir Path second) throws Exception {
    Table table = direct.table(name);
    table.write(RowChange.of("only here").put("f", "q", "v"));
    copy(first, "killed");

    copy(second, "again");

    assertThat(rows()).containsExactly("corrected=new", "only here=v", "untouched=old");
    assertThat(direct.admin().tables()).noneMatch(it -> it.name().startsWith("from-hbase"));
  }

  @Test
  void itPutsNoOutdatedValueIntoATableThatWasEmptiedSince(@TempDir Path first, @TempDir Path second)
      throws Exception {
    copy(first, "killed");
    direct.admin().run(OperationRequest.truncateTable(name));

    copy(second, "again");

    assertThat(rows()).containsExactly("corrected=new", "untouched=old");
  }

  @Test
  void itGoesOnWithNotesFromBeforeAFamilyWasAdded(@TempDir Path sources) throws Exception {
    Admin admin = direct.admin();
    var before = List.of(new Family("other", Integer.MAX_VALUE, Duration.ZERO));
    String notes = "from-hbase-" + admin.table(name).id();
    admin.run(OperationRequest.createTable(notes, before, List.of()));

    copy(sources, "again");

    assertThat(rows()).containsExactly("corrected=new", "untouched=old");
  }

  @Test
  void itCopiesATimestampThatIsTooLargeForMicroseconds(@TempDir Path sources) throws Exception {
    direct.admin().run(OperationRequest.dropTable(name).purging());
    List<Family> families = List.of(Family.named("f"));
    direct
        .admin()
        .run(OperationRequest.createTable(name, families, List.of(), Granularity.ANY_MILLIS));

    copy(sources, "reversed");

    assertThat(direct.table(name).scan(Scan.all().select(Cells.NEWEST.inMillis())))
        .extracting(it -> it.cells().get(0).timestamp())
        .containsExactly(Long.MAX_VALUE - 5, Long.MAX_VALUE - 5);
  }

  @Test
  void settingsThatChooseRefloatDoNotMakeItPassForHBase(@TempDir Path sources) throws Exception {
    Path main =
        Files.copy(Path.of("src/test/example/Settings.java"), sources.resolve("Settings.java"));
    try (var site = Files.newOutputStream(sources.resolve("hbase-site.xml"))) {
      cluster.settings().writeXml(site);
    }

    assertThat(run(main))
        .contains("client.ConnectionImplementation", "client.ZKConnectionRegistry")
        .doesNotContain("io.refloat");
  }

  private void copy(Path sources, String mode) throws Exception {
    Path main =
        Files.copy(Path.of("src/test/example/LiveCopy.java"), sources.resolve("LiveCopy.java"));
    run(main, cluster.local().address().toString(), name, mode);
  }

  /** Runs a program beside the example, on the client as it is before shading. */
  private static String run(Path main, String... arguments) throws Exception {
    String example = Files.readString(Path.of("../../examples/FromHBase.java"));
    Files.writeString(
        main.resolveSibling("FromHBase.java"), example.replace("io.refloat.shaded.", ""));
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                main.getParent() + File.pathSeparator + System.getProperty("java.class.path"),
                main.toString()));
    command.addAll(List.of(arguments));
    Process program = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = new String(program.getInputStream().readAllBytes(), UTF_8);
    assertThat(program.waitFor()).as(said).isZero();
    return said;
  }

  private List<String> rows() {
    return direct.table(name).scan(Scan.all()).stream()
        .map(it -> it.key().toStringUtf8() + "=" + it.cells().get(0).value().toStringUtf8())
        .toList();
  }
}
