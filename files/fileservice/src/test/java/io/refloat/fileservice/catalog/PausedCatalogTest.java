package io.refloat.fileservice.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.LocateRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All members are in one process of their own, so that a signal pauses them together. */
class PausedCatalogTest {
  @TempDir Path root;

  /** A busy machine may hold an election for reasons of its own, so a few are forgiven. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theLeaderOutlastsTwoPausesInARow(int members) throws Exception {
    Path output = root.resolve("output");
    Process catalog =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Pauses.class.getName(),
                root.toString(),
                String.valueOf(members))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      catalog.waitFor(3, TimeUnit.MINUTES);
    } finally {
      catalog.destroyForcibly();
    }
    assertThat(catalog.waitFor()).as(Files.readString(output)).isZero();
  }

  static final class Pauses {
    private Pauses() {}

    static void main(String[] arguments) throws IOException, InterruptedException {
      var catalog = LocalCatalog.started(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
      int outlasted = 0;
      for (int pause = 0; pause < 8 && outlasted < 2; pause++) {
        long before = termOf(catalog);
        pauseThisProcess();
        Thread.sleep(Duration.ofMillis(600)); // in which the leader must not resign
        catalog.create("after-" + pause);
        outlasted = termOf(catalog) == before ? outlasted + 1 : 0;
        IO.println("pauses outlasted in a row: " + outlasted);
      }
      Runtime.getRuntime().halt(outlasted == 2 ? 0 : 1);
    }

    private static void pauseThisProcess() throws IOException, InterruptedException {
      String pid = String.valueOf(ProcessHandle.current().pid());
      new ProcessBuilder("bash", "-c", "kill -STOP $0; sleep 1.7; kill -CONT $0", pid)
          .start()
          .waitFor();
    }

    private static long termOf(LocalCatalog catalog) {
      return catalog
          .call(CatalogAdminGrpc.getLocateMethod(), LocateRequest.getDefaultInstance())
          .getTerm();
    }
  }
}
