package io.refloat.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.cli.ChildJvm;
import io.refloat.cli.Invocation;
import io.refloat.cli.Main;
import io.refloat.localcluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports that run as processes of their own. */
class ExportProcessTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path folder;
  @TempDir Path scratch;

  @BeforeEach
  void up() {
    succeed("cluster up --racks 3 --servers 1 --file-nodes 3 --coordinators 1 --catalog-members 3");
  }

  @AfterEach
  void down() throws InterruptedException {
    LocalCluster.killStrays(folder);
  }

  @Test
  void anExportThatIsStoppedWhileItsCloneOpensLeavesNoClone() throws Exception {
    succeed("table create t --family f --shards 2000");
    succeed("snapshot create t monday");
    String command = "snapshot export monday --to " + scratch.resolve("to");
    Process export = ChildJvm.start(scratch.resolve("log"), Main.class, words(command));
    await().atMost(PATIENCE).until(() -> succeed("op list").contains("export-"));

    export.destroy();
    assertThat(export.waitFor(PATIENCE)).isTrue();

    await().atMost(PATIENCE).until(() -> !succeed("op list --live").contains("export-"));
    assertThat(succeed("table list")).doesNotContain("export-");
  }

  @Test
  void theMigrationCarriesOverATableWithNoFamilyAndCanBeRepeated() throws Exception {
    succeed("table create bare --family f");
    succeed("table alter bare --drop-family f --yes --purge");
    String coordinator = LocalCluster.open(folder).layout().coordinators().getFirst().toString();
    Path to = scratch.resolve("to");
    run(ChildJvm.command("../../scripts/Export.java", coordinator, to.toString()));
    succeed("table drop bare --yes --purge");
    var script = new ArrayList<>(List.of("sh", to.resolve("import.sh").toString()));
    script.addAll(ChildJvm.command(Main.class));

    run(script);
    run(script);

    assertThat(succeed("table list --json")).contains("bare").doesNotContain("stand_in");
  }

  private void run(List<String> command) throws Exception {
    Path log = scratch.resolve("log");
    var builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
    builder.environment().put("REFLOAT_CLUSTER", folder.toString());
    int code = builder.start().waitFor();
    assertThat(code).as(Files.readString(log)).isZero();
  }

  private String succeed(String command) {
    Invocation invocation = Invocation.inProcess(words(command));
    assertThat(invocation.exitCode()).as("%s: %s", command, invocation.err()).isZero();
    return invocation.out();
  }

  private String[] words(String command) {
    return (command + " --cluster " + folder).split(" ", -1);
  }
}
