package io.refloat.cli.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.refloat.cli.ChildJvm;
import io.refloat.cli.Invocation;
import io.refloat.cli.Main;
import io.refloat.localcluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A machine is an address of its own in 127/8, which only Linux gives without being asked. */
@EnabledOnOs(OS.LINUX)
class MachineCommandsTest {
  private static final String SMALL =
      " --server-heap 256m --file-node-heap 128m --catalog-heap 128m --coordinator-heap 128m"
          + " --jvm-option=-XX:TieredStopAtLevel=1";
  private static final String STORE = "127.%d.%d.1".formatted(octet(), octet());
  private static final String CONTROL = "127.%d.%d.2".formatted(octet(), octet());

  @TempDir Path folder;

  @AfterEach
  void stopWhateverIsLeft() throws InterruptedException {
    LocalCluster.killStrays(folder.resolve(STORE));
    LocalCluster.killStrays(folder.resolve(CONTROL));
  }

  /** A FUSE mount that nobody serves, which only the command and its nodes can see. */
  @Test
  void aMountThatNeverAnswersKeepsOnlyItsOwnNodeDown() throws Exception {
    Path disk = Files.createDirectories(folder.resolve("disk/refloat"));
    Path home = Files.createDirectories(folder.resolve(STORE + "/nodes/" + STORE + "-file-node-1"));
    Files.createSymbolicLink(home.resolve("data"), disk);
    String mount =
        "exec 3<>/dev/fuse && mount -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 hung \"$0\" && exec \"$@\"";
    var command =
        new ArrayList<>(
            List.of("unshare", "-m", "sh", "-c", mount, folder.resolve("disk").toString()));
    assumeTrue(new ProcessBuilder(command).start().waitFor() == 0, "this user may mount");
    command.addAll(ChildJvm.command(Main.class, up(STORE, "--file-nodes 2").split(" ", -1)));
    Path log = folder.resolve("starter.log");

    Process starter = new ProcessBuilder(command).redirectError(log.toFile()).start();
    try {
      assertThat(starter.waitFor(Duration.ofMinutes(1))).as("it has ended").isTrue();
    } finally {
      starter.destroyForcibly();
    }

    assertThat(log).content().contains("cannot start " + STORE + "-file-node-1");
    assertThat(status(STORE).findValuesAsText("state")).containsExactly("dead", "running");
  }

  @Test
  void clusterDownLeavesAMachineAloneAndStraysAreNotKilledInSilence() throws IOException {
    succeed(up(STORE, "--file-nodes 1"));

    Invocation mistaken = refloat("cluster down --cluster " + folder.resolve(STORE));

    assertThat(status(STORE).findValuesAsText("state")).containsOnly("running");
    assertThat(mistaken.exitCode()).isOne();
    assertThat(mistaken.err()).contains("machine down");
    Files.delete(folder.resolve(STORE + "/machine.json"));
    assertThat(succeed("machine down --json" + dirOf(STORE)).json().get("killed").asInt()).isOne();
  }

  @Test
  void machinesStartInAnyOrderOutliveTheirStarterAndKeepTheirData() throws Exception {
    Path log = folder.resolve("starter.log");
    String[] first = up(STORE, "--servers 1 --file-nodes 3").split(" ", -1);
    assertThat(ChildJvm.start(log, Main.class, first).waitFor()).as(Files.readString(log)).isZero();
    succeed(up(CONTROL, "--catalog-member --coordinator"));
    succeed("table create t --family f --cluster " + CONTROL + ":7300");
    succeed("put t row f:q kept --cluster " + CONTROL + ":7300");

    JsonNode server = status(STORE).get(3);
    assertThat(server.get("name").asText()).isEqualTo(STORE + "-server-1");
    assertThat(server.get("address").asText()).isEqualTo(STORE + ":7401");
    assertThat(Path.of(server.get("log").asText())).content().contains("has started");
    assertThatUpMendsOnlyWhatIsDead();
    JsonNode before = status(STORE);
    JsonNode after = succeed("machine restart " + STORE + "-server-1 --json" + dirOf(STORE)).json();
    assertThat(after.get(3).get("pid")).isNotEqualTo(before.get(3).get("pid"));
    assertThat(after.get(0)).isEqualTo(before.get(0));
    assertThat(refloat("machine restart server-9" + dirOf(STORE)).err())
        .contains("no node 'server-9'");
    assertThat(refloat(up(STORE, "--file-nodes 3")).err()).contains("server-1 is running");

    for (String host : List.of(STORE, CONTROL)) {
      succeed("machine down" + dirOf(host));
      assertThat(status(host).findValuesAsText("state")).containsOnly("dead");
    }
    assertThat(ChildJvm.mentioning(folder)).isEmpty();
    String renamed = up(STORE, "--file-nodes 3").replace("--host " + STORE, "--host other");
    assertThat(refloat(renamed).err()).contains("holds the data of " + STORE);
    Path nodes = Path.of(server.get("log").asText()).resolve("../../nodes").normalize();
    Path away = Files.move(nodes, folder.resolve("away"));
    Files.createSymbolicLink(nodes, folder.resolve("unmounted"));
    assertThat(refloat(renamed).err()).contains("holds the data of " + STORE);
    Files.delete(nodes);
    Files.move(away, nodes);

    succeed("machine up" + dirOf(CONTROL));
    succeed("machine up" + dirOf(STORE));
    assertThat(succeed("get t row --cluster " + CONTROL + ":7300").out()).contains("kept");
  }

  @Test
  void aMachineRemembersItsClusterAndRefusesAnotherAtTheSameAddresses() throws Exception {
    succeed(up(STORE, "--file-nodes 3"));
    succeed(up(CONTROL, "--catalog-member --coordinator"));
    Path saved = folder.resolve(CONTROL + "/cluster-id");
    await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(saved));
    String id = Files.readString(saved).strip();
    assertThat(succeed("machine up" + dirOf(CONTROL)).err()).contains(id + "@" + CONTROL + ":7300");
    succeed("machine down" + dirOf(STORE));
    succeed("machine down" + dirOf(CONTROL));

    String alone = up(CONTROL, "--coordinator");
    assertThat(refloat(alone.replace("--coordinators ", "--coordinators 5@")).err())
        .contains("names cluster " + id + ", not 5");
    succeed(alone); // it need not wait for its catalog
    succeed("machine down" + dirOf(CONTROL));

    Path disk = folder.resolve(CONTROL + "/nodes/" + CONTROL + "-catalog-1/data");
    Files.move(disk, folder.resolve("unmounted"));
    refloat(up(CONTROL, "--catalog-member --coordinator"));
    Path log = folder.resolve(CONTROL + "/logs/" + CONTROL + "-coordinator-1.log");
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(log)
                    .content()
                    .containsPattern("belongs to cluster .* to cluster " + id));
  }

  @Test
  void noNodeStartsOnAMachineThatHoldsDataOfAnotherFormat() throws Exception {
    Path data =
        Files.createDirectories(folder.resolve(STORE + "/nodes/" + STORE + "-file-node-1/data"));
    Files.write(data.resolve("format"), ByteBuffer.allocate(8).putInt(1).putInt(~1).array());

    Invocation start = refloat(up(STORE, "--servers 1 --file-nodes 1"));

    assertThat(start.err()).contains("holds data of format 1");
    assertThat(status(STORE).findValuesAsText("state")).containsOnly("dead");
  }

  /** A folder in the draft's place refuses the write, as a full disk does. */
  @Test
  void unchangedOptionsNeedNoRoomOnTheDisk() throws IOException {
    succeed(up(STORE, "--file-nodes 1"));
    succeed("machine down" + dirOf(STORE));
    Files.createDirectory(folder.resolve(STORE + "/machine.json.draft"));

    succeed(up(STORE, "--file-nodes 1"));

    assertThat(status(STORE).findValuesAsText("state")).containsOnly("running");
  }

  /** To open a named pipe that nobody writes to takes for ever, as on a disk that hangs. */
  @Test
  void oneDiskThatHangsDoesNotKeepTheOtherNodesDown() throws Exception {
    succeed(up(STORE, "--file-nodes 2"));
    Path format = folder.resolve(STORE + "/nodes/" + STORE + "-file-node-2/data/format");
    Files.deleteIfExists(format);
    assertThat(new ProcessBuilder("mkfifo", format.toString()).start().waitFor()).isZero();
    killFirstNode();

    String[] again = ("machine up" + dirOf(STORE)).split(" ", -1);
    Process starter = ChildJvm.start(folder.resolve("starter.log"), Main.class, again);
    try {
      assertThat(starter.waitFor(Duration.ofMinutes(1))).as("it has ended").isTrue();
    } finally {
      starter.destroyForcibly();
    }

    assertThat(starter.exitValue()).isZero();
    assertThat(status(STORE).findValuesAsText("state")).containsOnly("running");
  }

  @Test
  void aNodeThatCannotStartSaysWhy() {
    Invocation start = refloat(up(STORE, "--servers 1 --server-option=--gather-ms=-1"));

    assertThat(start.exitCode()).isEqualTo(1);
    assertThat(start.err()).contains(STORE + "-server-1 did not start: writes gather for");
  }

  @Test
  void optionsWithWhichANodeCouldNotRestartAreNotSaved() throws IOException {
    succeed(up(STORE, "--file-nodes 1"));
    Path config = Files.writeString(folder.resolve("bad.toml"), "[all]\nsilense-ms = 1\n");

    assertThat(refloat(up(STORE, "--file-nodes 1 --config " + config)).err())
        .contains("unknown key 'silense-ms'");
    assertThat(refloat(up(STORE, "--file-nodes 1 --jvm-option=-XX:+Nonsense")).err())
        .contains("Nonsense");

    succeed("machine down" + dirOf(STORE));
    succeed("machine up" + dirOf(STORE));
    succeed(up(STORE, "--file-nodes 1 --file-node-option=--no-http"));
  }

  @Test
  void norIsAnAgentThatDoesNotExist() {
    succeed(up(STORE, "--file-nodes 1"));

    Invocation change = refloat(up(STORE, "--file-nodes 1 --jvm-option=-javaagent:/no/such.jar"));

    assertThat(change.exitCode()).isNotZero();
    assertThat(change.err()).contains("/no/such.jar");
  }

  @Test
  void norIsABadLogOrAnUnknownOptionAndTheRunningNodesLogIsLeftAlone() throws IOException {
    Path logs = Files.createDirectories(folder.resolve("own-logs"));
    String logging = "--file-nodes 1 --jvm-option=-Xlog:gc:file=" + logs.resolve("gc.log");
    succeed(up(STORE, logging));

    for (String bad : List.of("-Xlog:nonsense", "-Xlog:gc:/no/such/gc.log", "--nonsense")) {
      assertThat(refloat(up(STORE, logging + " --jvm-option=" + bad)).err())
          .as(bad)
          .contains("the old ones stay");
    }
    succeed(up(STORE, logging + " --jvm-option=-Xlog:safepoint:stderr"));

    assertThat(logs.toFile().list()).containsExactly("gc.log");
  }

  @Test
  void norIsALogThatIsAFolderOrAnAgentThatIsNoneThoughALogMayBeADevice() throws IOException {
    succeed(up(STORE, "--file-nodes 1"));
    Path text = Files.writeString(folder.resolve("agent.jar"), "no jar");

    for (String bad : List.of("-Xlog:gc:file=" + folder, "-javaagent:" + text)) {
      assertThat(refloat(up(STORE, "--file-nodes 1 --jvm-option=" + bad)).exitCode())
          .as(bad)
          .isNotZero();
    }
    succeed(up(STORE, "--file-nodes 1 --jvm-option=-Xlog:gc:file=/proc/self/fd/1::filecount=0"));
  }

  @Test
  void downFailsWhileAProcessThatItCannotFindHasANodesPort() throws IOException {
    succeed(up(STORE, "--file-nodes 1"));
    succeed("machine down" + dirOf(STORE));

    try (var _ = new ServerSocket(7201, 1, InetAddress.getByName(STORE))) {
      assertThat(refloat("machine down" + dirOf(STORE)).err()).contains("still listens", "7201");
    }
  }

  @Test
  void aDiskThatIsMissingKeepsOnlyItsOwnNodeDown() throws IOException {
    Path home = Files.createDirectories(folder.resolve(STORE + "/nodes/" + STORE + "-file-node-1"));
    Files.createSymbolicLink(home.resolve("data"), folder.resolve("not-mounted/refloat"));

    Invocation start = refloat(up(STORE, "--file-nodes 2"));

    assertThat(start.exitCode()).isEqualTo(1);
    assertThat(start.err()).contains(STORE + "-file-node-1");
    assertThat(status(STORE).findValuesAsText("state")).containsExactly("dead", "running");
    assertThat(start.err()).contains("not mounted");
  }

  @Test
  void aMachineThatWasNeverSetUpIsDownAndCannotBeStartedAsBefore() {
    succeed("machine down" + dirOf(STORE));
    assertThat(refloat("machine up" + dirOf(STORE)).err()).contains("no machine has been set up");
    assertThat(refloat("machine up --servers 2" + dirOf(STORE)).err()).contains("give --host");
  }

  private void killFirstNode() throws IOException {
    ProcessHandle victim = ProcessHandle.of(status(STORE).get(0).get("pid").asLong()).orElseThrow();
    victim.destroyForcibly();
    victim.onExit().join();
    assertThat(status(STORE).get(0).get("pid").isNull()).isTrue();
  }

  private void assertThatUpMendsOnlyWhatIsDead() throws IOException {
    JsonNode before = status(STORE);
    killFirstNode();

    JsonNode after = succeed("machine up --json" + dirOf(STORE)).json();

    assertThat(after.findValuesAsText("state")).containsOnly("running");
    assertThat(after.get(3)).isEqualTo(before.get(3));
  }

  private String up(String host, String nodes) {
    return "machine up --host %s --listen %s --rack r --catalog %s:7100 --coordinators %s:7300 %s"
            .formatted(host, host, CONTROL, CONTROL, nodes)
        + dirOf(host)
        + SMALL;
  }

  private JsonNode status(String host) throws IOException {
    return succeed("machine status --json" + dirOf(host)).json();
  }

  private String dirOf(String host) {
    return " --dir " + folder.resolve(host);
  }

  private static Invocation succeed(String command) {
    Invocation result = refloat(command);
    assertThat(result.exitCode()).as(result.err()).isZero();
    return result;
  }

  private static Invocation refloat(String command) {
    return Invocation.inProcess(command.split(" ", -1));
  }

  private static int octet() {
    return ThreadLocalRandom.current().nextInt(1, 255);
  }
}
