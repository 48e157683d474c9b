package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.cli.Invocation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisasterTest {
  @TempDir Path scratch;

  @Test
  void aBackupTakenAmidFaultsBringsEveryWriteToANewCluster() throws IOException {
    Invocation drill =
        Invocation.inProcess(
            "drill", "disaster", "--data-mb=16", "--json", "--scratch", scratch.toString());

    assertThat(drill.exitCode()).as("%s %s", drill.out(), drill.err()).isZero();
    assertThat(drill.json().get("backup_bytes").asLong()).isGreaterThan(12 << 20);
  }

  @Test
  void soDoesAScheduleWhoseCoordinatorsKeepDying() throws IOException {
    Invocation drill =
        Invocation.inProcess(
            ("drill disaster --schedule --kills=2 --data-mb=2 --json --scratch " + scratch)
                .split(" "));

    assertThat(drill.exitCode()).as("%s %s", drill.out(), drill.err()).isZero();
    assertThat(drill.json().get("backups_left").asInt()).isGreaterThanOrEqualTo(2);
  }
}
