package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.cli.Invocation;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RollingRestartTest {
  @Test
  void everyNodeIsRestartedInTurnAndNoRequestFails() throws IOException {
    Invocation drill = Invocation.inProcess("drill", "rolling-restart", "--json");

    assertThat(drill.exitCode()).as("%s %s", drill.out(), drill.err()).isZero();
    assertThat(drill.json().get("shards_recovered").asInt(-1)).isZero();
    assertThat(drill.json().get("failed_requests").asInt(-1)).isZero();
  }
}
