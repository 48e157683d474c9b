package io.refloat.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.cli.ChildJvm;
import io.refloat.cli.Invocation;
import io.refloat.cli.Main;
import io.refloat.cli.TestClients;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.localcluster.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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

  /** The second line makes every page of the pipe that a large write fills end with a newline. */
  @Test
  void aScanThatIsKilledAtAFullPipeLeavesAnUnfinishedLine() throws Exception {
    succeed("table create t --family f");
    try (var client = connect()) {
      client
          .table("t")
          .writeAll(
              IntStream.range(0, 2_000)
                  .mapToObj(
                      i ->
                          RowChange.of("%05d".formatted(i))
                              .put("f", "q", "v".repeat(i == 1 ? 244 : 245)))
                  .toList());
    }
    Process scan = startScan();
    InputStream pipe = scan.getInputStream();
    await().atMost(PATIENCE).during(Duration.ofSeconds(1)).until(() -> pipe.available() > 30_000);

    assertThat(leftByKilling(scan)).doesNotEndWith("\n");
  }

  @Test
  void soDoesOneThatIsKilledWhileItsFirstRowsWouldFitItsBuffer() {
    succeed("table create t --family f");
    succeed("put t row f:q v");

    assertThat(flushesOf("scan t --tsv")).first().isEqualTo("row\tf:q\tv");
  }

  @Test
  void aSmallScanForPeopleIsWrittenAtOnceSoThatHeadDoesNotFailIt() {
    succeed("table create t --family f");
    succeed("put t first f:q v");
    succeed("put t second f:q v");

    assertThat(flushesOf("scan t").getFirst()).contains("first", "second");
  }

  private List<String> flushesOf(String command) {
    var flushes = new ArrayList<String>();
    var out =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            flushes.add(toString(UTF_8));
          }
        };
    Invocation.printingTo(new PrintStream(out, false, UTF_8), words(command));
    return flushes;
  }

  @Test
  void whatAScanLeavesThatIsKilledBeforeItsFirstRowIsNotImported() throws Exception {
    succeed("table create t --family f");
    succeed("put t row f:q v");
    String left = leftByKilling(startScan());

    Process load = ChildJvm.start(scratch.resolve("log"), Main.class, words("import t"));
    try (var input = load.outputWriter(UTF_8)) {
      input.write(left);
    }

    assertThat(load.waitFor()).as("the exit code of the import").isNotZero();
  }

  private RefloatClient connect() throws IOException {
    return RefloatClient.connect(
        LocalCluster.open(folder).layout().coordinators(), TestClients.OPTIONS);
  }

  private Process startScan() throws IOException {
    return new ProcessBuilder(ChildJvm.command(Main.class, words("scan t --tsv")))
        .redirectError(scratch.resolve("errors").toFile())
        .start();
  }

  /** By its handle, since the process itself would close the pipe too. */
  private static String leftByKilling(Process scan) throws IOException, InterruptedException {
    scan.toHandle().destroyForcibly();
    assertThat(scan.waitFor()).isNotZero();
    return new String(scan.getInputStream().readAllBytes(), UTF_8);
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
