package io.refloat.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only reads the shipped units, since tests have no systemd to run them. */
class SystemdUnitsTest {
  @ParameterizedTest
  @ValueSource(strings = {"refloat@.service", "refloat-machine.service"})
  void aNodeMayWriteBackupsToAFolderAndGetsTheVariablesForS3(String unit) throws IOException {
    assertThat(Files.readAllLines(Path.of("../../deploy/systemd", unit)))
        .doesNotContain("ProtectSystem=strict")
        .noneMatch(line -> line.startsWith("ReadOnlyPaths=") || line.startsWith("DynamicUser="))
        .anyMatch(line -> line.startsWith("EnvironmentFile=-/etc/refloat/"));
  }
}
