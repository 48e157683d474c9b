package io.refloat.localcluster;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ProcessTableTest {
  @TempDir Path path;

  /** The node is a real JVM, started by a copy of the launcher beside a link to the rest. */
  @Test
  void aNodeIsFoundAfterItsJavaHasBeenUpdated() throws Exception {
    ClusterFolder folder = ClusterFolder.at(path);
    Path home = Path.of(System.getProperty("java.home"));
    Path java = Files.createDirectories(path.resolve("bin")).resolve("java");
    Files.copy(home.resolve("bin/java"), java, COPY_ATTRIBUTES);
    Files.createSymbolicLink(path.resolve("lib"), home.resolve("lib"));
    var starter =
        new ProcessBuilder(
            java.toString(), ProcessTable.mark(folder) + "server-1", Idle.class.getName());
    // As short as a real node's command: Java reports one of over 4 KB in another way.
    starter.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process node = starter.start();
    try {
      assertThat(node.getInputStream().read()).isEqualTo('\n');
      assertThat(ProcessTable.scan(folder)).containsOnlyKeys("server-1");

      Files.delete(java);

      assertThat(ProcessTable.scan(folder)).containsOnlyKeys("server-1");
    } finally {
      node.destroyForcibly();
    }
  }

  static final class Idle {
    private Idle() {}

    public static void main(String[] arguments) throws IOException {
      System.out.println();
      var _ = System.in.read();
    }
  }
}
