package io.refloat.fileservice.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ratis does its own writing, so its sync is made to fail from below the JVM. Needs gcc. */
class FailedSyncTest {
  @TempDir Path root;

  /** The member reads the entry back from the system's cache, commits it, and says so. */
  @Test
  void aChangeWhoseSyncFailedIsNotAcknowledgedUntilItWouldSurviveAPowerCut() throws Exception {
    Path source = Path.of("src/test/c/failed_sync.c").toAbsolutePath();
    run(new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", "shim.so", source.toString()));
    Address member = LocalCatalog.freeAddress();
    var java =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            UntilThePowerCut.class.getName(),
            member.toString());
    java.environment().put("LD_PRELOAD", root.resolve("shim.so").toString());
    run(java);
    assertThat(root.resolve("fail")).as("a sync has failed").doesNotExist();

    try (var catalog = new LocalCatalog(root, List.of(member), s -> s).startAll()) {
      assertThat(catalog.names()).containsExactly("early", "late");
    }
  }

  private void run(ProcessBuilder program) throws IOException, InterruptedException {
    Path output = root.resolve("output");
    program.directory(root.toFile()).redirectErrorStream(true).redirectOutput(output.toFile());
    Process process = program.start();
    try {
      process.waitFor(3, TimeUnit.MINUTES);
    } finally {
      process.destroyForcibly();
    }
    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
  }

  static final class UntilThePowerCut {
    private UntilThePowerCut() {}

    static void main(String[] arguments) throws IOException {
      List<Address> members = List.of(Address.parse(arguments[0]));
      try (var catalog =
          new LocalCatalog(Path.of("").toAbsolutePath(), members, s -> s).startAll()) {
        catalog.create("early");
        Files.createFile(Path.of("fail"));
        catalog.create("late");
      }
      System.exit(0);
    }
  }
}
