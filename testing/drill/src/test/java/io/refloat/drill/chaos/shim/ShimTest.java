package io.refloat.drill.chaos.shim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.refloat.drill.stage.Stage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Each fault really bites a JVM, and stops when it is healed. */
@EnabledOnOs(OS.LINUX)
class ShimTest {
  /** Has a loss of power take back everything, rather than tear it. */
  private static final RandomGenerator CLEANLY = () -> -1;

  private static final String PATIENTLY = " PT60S";
  private static final String BRIEFLY = " PT0.5S";

  private final List<Shimmed> started = new ArrayList<>();
  @TempDir Path folder;
  private Shim shim;

  @BeforeEach
  void build() throws Exception {
    shim = Shim.build(folder.resolve("shim"));
  }

  @AfterEach
  void killAll() throws InterruptedException {
    for (Shimmed one : started) {
      one.kill();
    }
  }

  @Test
  void lossOfPowerTakesBackWhatWasNotSyncedAndNothingElse() throws Exception {
    Shimmed node = start();
    node.controls.recordAfresh();
    node.does("append log synced", "sync log", "append log -lost", "write log 0 SY");
    node.does("append cut whole", "sync cut", "truncate cut 2", "append new lost");
    Files.move(node.data("new"), node.data("renamed"));
    assertThat(node.data("log")).hasContent("SYnced-lost");

    node.kill();

    assertThat(node.controls.losePower(CLEANLY)).isEqualTo(4);
    assertThat(node.data("log")).hasContent("synced");
    assertThat(node.data("cut")).hasContent("whole");
    assertThat(node.data("renamed")).isEmptyFile();
  }

  @Test
  void lossOfPowerMayLeaveATornOrZeroedEnd() throws Exception {
    Shimmed node = start();
    node.controls.recordAfresh();
    List<String> files = IntStream.range(0, 40).mapToObj(number -> "f" + number).toList();
    for (String file : files) {
      node.does("append " + file + " safe", "sync " + file, "append " + file + " 12345");
    }
    node.kill();

    node.controls.losePower(new SplittableRandom(1));

    var left = new ArrayList<String>();
    for (String file : files) {
      left.add(Files.readString(node.data(file)));
    }
    assertThat(left)
        .allMatch(text -> text.startsWith("safe") && !text.equals("safe12345"))
        .contains("safe", "safe\0\0\0\0\0")
        .anyMatch(text -> text.startsWith("safe1"));
  }

  @Test
  void aFullDiskRefusesToGrowAFile() throws Exception {
    Shimmed node = start();
    node.does("append file old");
    node.controls.fillDisk(true);
    assertThat(node.ask("append file more")).contains("No space left");
    assertThat(node.ask("write file 3 more")).contains("No space left");
    node.does("write file 0 new");
    node.controls.fillDisk(false);
    node.does("append file er");
    assertThat(node.data("file")).hasContent("newer");
  }

  @Test
  void aSlowDiskHoldsUpASync() throws Exception {
    Shimmed node = start();
    node.does("append file bytes");
    node.controls.slowDisk(Duration.ofMillis(700));
    long start = System.nanoTime();
    node.does("sync file");
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(700));
  }

  @Test
  void theWallClockJumpsBothWays() throws Exception {
    Shimmed node = start();
    for (Duration jump :
        List.of(Duration.ofDays(-400), Duration.ofMillis(3_600_500), Duration.ZERO)) {
      node.controls.shiftWallClock(jump);
      long before = System.currentTimeMillis();
      long shown = Long.parseLong(node.ask("time"));
      assertThat(shown - jump.toMillis()).isBetween(before, System.currentTimeMillis());
    }
  }

  @Test
  void theMonotonicClockStandsStillAndGoesOnFromWhereItStood() throws Exception {
    Shimmed node = start();
    node.controls.stopMonotonicClock();
    long stood = Long.parseLong(node.ask("nanos"));
    assertThat(node.ask("nanos")).isEqualTo(Long.toString(stood));

    long before = System.nanoTime();
    node.controls.startMonotonicClock();

    assertThat(Long.parseLong(node.ask("nanos")) - stood).isBetween(1L, System.nanoTime() - before);
  }

  @Test
  void aCutLinkIsSilentToOldAndNewConnectionsAndSparesOtherNodes() throws Exception {
    Shimmed callee = start();
    Shimmed connected = start();
    Shimmed newcomer = start();
    String call = "call " + callee.ask("listen");
    assertThat(connected.ask(call + PATIENTLY)).isEqualTo("answered");

    callee.loses(Map.of(connected.port, 100, newcomer.port, 100));

    assertThat(connected.ask(call + BRIEFLY)).contains("Read timed out");
    assertThat(newcomer.ask(call + BRIEFLY)).contains("Connect timed out");
    assertThat(callee.ask("heard")).isEqualTo("1");
    callee.loses(Map.of(connected.port, 100));
    assertThat(newcomer.ask(call + PATIENTLY)).isEqualTo("answered");
  }

  @Test
  void acrossALinkThatIsCutOneWayACallArrivesAndItsAnswerDoesNot() throws Exception {
    Shimmed callee = start();
    Shimmed caller = start();
    int port = Integer.parseInt(callee.ask("listen"));
    assertThat(caller.ask("call " + port + PATIENTLY)).isEqualTo("answered");

    caller.loses(Map.of(port, 100));

    assertThat(caller.ask("call " + port + " PT2S")).contains("Read timed out");
    Stage.await("the call has arrived", () -> callee.ask("heard").equals("2"));
  }

  @Test
  void aFirewallThatRejectsEndsOldConnectionsAndRefusesNewOnes() throws Exception {
    Shimmed callee = start();
    Shimmed caller = start();
    int port = Integer.parseInt(callee.ask("listen"));
    String call = "call " + port + PATIENTLY;
    assertThat(caller.ask(call)).isEqualTo("answered");

    caller.controls.rejectCallsTo(Set.of(port));

    Stage.await("its connection has ended", () -> caller.ask(call).contains("SocketException"));
    assertThat(caller.ask("connect " + port)).contains("refused");
    caller.controls.rejectCallsTo(Set.of());
    Stage.await("it is let through again", () -> caller.ask(call).equals("answered"));
  }

  /** A connection whose first packet is lost is not tried again for a second. */
  @Test
  void aLossyLinkLosesSomePacketsAndNotOthers() throws Exception {
    Shimmed callee = start();
    Shimmed caller = start();
    String connect = "connect " + callee.ask("listen");

    callee.loses(Map.of(caller.port, 50));

    assertThat(IntStream.range(0, 40).mapToObj(_ -> caller.ask(connect)))
        .contains("connected")
        .anyMatch(answer -> answer.contains("timed out"));
  }

  private Shimmed start() throws IOException {
    int port = started.size() + 1;
    started.add(new Shimmed(shim, folder.resolve("node-" + port), port));
    return started.getLast();
  }

  /** A {@link Puppet}, whose own connections bear the mark of {@code port}. */
  private static final class Shimmed {
    final int port;
    final Controls controls;
    private final Path home;
    private final Process process;

    Shimmed(Shim shim, Path home, int port) throws IOException {
      this.home = home;
      this.port = port;
      controls = new Controls(home, port);
      Files.createDirectories(home.resolve("data"));
      String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
      var builder =
          new ProcessBuilder(java, "-Xmx64m", "-XX:TieredStopAtLevel=1", Puppet.class.getName())
              .directory(home.toFile())
              .redirectError(home.resolve("errors").toFile());
      builder.environment().putAll(shim.environment());
      builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
      process = builder.start();
    }

    Path data(String file) {
      return home.resolve("data").resolve(file);
    }

    String ask(String order) {
      try {
        process.outputWriter(UTF_8).append(order).append('\n').flush();
        return process.inputReader(UTF_8).readLine();
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }

    void does(String... orders) {
      for (String order : orders) {
        assertThat(ask(order)).isEqualTo("done");
      }
    }

    void loses(Map<Integer, Integer> percentByPort) throws InterruptedException {
      controls.losePackets(percentByPort);
      Stage.await("the filters are in force", controls::linksAreAsWanted);
      assumeTrue(controls.linksError().isEmpty(), "this kernel refuses socket filters");
    }

    void kill() throws InterruptedException {
      process.destroyForcibly().waitFor();
    }
  }
}
