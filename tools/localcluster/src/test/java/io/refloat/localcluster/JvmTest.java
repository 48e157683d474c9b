package io.refloat.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmTest {
  /** A folder in the file's place stands for a full disk. */
  @Test
  void aJvmStartsWithItsOptionsThoughTheirFileCannotBeWritten(@TempDir Path folder)
      throws IOException, InterruptedException {
    List<String> command = Jvm.command(folder);
    command.addAll(
        List.of("-XX:+PrintCommandLineFlags", "--dry-run", ThrowawayCluster.class.getName()));

    Process process = Jvm.attached(command).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("-XX:+ExitOnOutOfMemoryError");
    assertThat(process.waitFor()).isZero();
  }

  /** Compiling all that it runs to start fills about a quarter of so small a code cache. */
  @Test
  void aBurstOfCompilingSetsOffNoCollection(@TempDir Path folder)
      throws IOException, InterruptedException {
    List<String> command = Jvm.command(folder.resolve("jvm.options"));
    command.addAll(List.of("-Xcomp", "-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=12m"));
    command.addAll(List.of("-XX:+UseG1GC", "-Xlog:gc", "-version"));

    Process process = Jvm.attached(command).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("Using G1")
        .doesNotContain("CodeCache GC");
    assertThat(process.waitFor()).isZero();
  }
}
