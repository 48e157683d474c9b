package io.refloat.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.cli.ChildJvm;
import io.refloat.cli.Invocation;
import io.refloat.cli.frame.Logging;
import io.refloat.environment.Environment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
  @TempDir Path folder;

  @Test
  void anErrorThatNobodyCatchesEndsTheProcess() throws Exception {
    Path log = folder.resolve("log");

    Process node = ChildJvm.start(log, StandIn.class, "fail");

    assertThat(node.waitFor()).isEqualTo(1);
    assertThat(log).content().contains("Halting", "a planted bug").doesNotContain("closed");
  }

  @Test
  void aSignalClosesThePartsInReverse() throws Exception {
    Path log = folder.resolve("log");
    Process node = ChildJvm.start(log, StandIn.class);
    try {
      await().atMost(Duration.ofMinutes(1)).until(() -> Files.readString(log).contains("started"));
    } finally {
      node.destroy();
    }

    node.waitFor();
    assertThat(log).content().containsSubsequence("closed second", "closed first");
  }

  @Test
  void aNodeThatOthersCouldNotReachIsRefused() {
    Invocation run =
        Invocation.inProcess(
            "run file-node --name f --rack r --listen 0.0.0.0:7 --catalog a:7 --data-dir d"
                .split(" ", -1));

    assertThat(run.exitCode()).isEqualTo(1);
    assertThat(run.err()).hasLineCount(1).contains("--advertise");
  }

  static final class StandIn {
    public static void main(String[] arguments) throws InterruptedException {
      Logging.forNode();
      var process = new NodeProcess("stand-in", Environment.system());
      process.own(() -> System.out.println("closed first"));
      process.own(() -> System.out.println("closed second"));
      if (arguments.length > 0) {
        Environment.system()
            .start(
                "worker",
                () -> {
                  throw new IllegalStateException("a planted bug");
                });
      }
      process.serveUntilSignalled();
    }
  }
}
