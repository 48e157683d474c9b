package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.cli.Invocation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollingRestartTest {
  @TempDir Path scratch;

  @Test
  void everyNodeIsRestartedInTurnAndNoRequestFails() throws IOException {
    Invocation drill =
        Invocation.inProcess("drill", "rolling-restart", "--json", "--scratch", scratch.toString());

    assertThat(drill.exitCode()).as("%s %s", drill.out(), drill.err()).isZero();
    assertThat(drill.json().get("shards_recovered").asInt(-1)).isZero();
    assertThat(drill.json().get("failed_requests").asInt(-1)).isZero();
  }
}
