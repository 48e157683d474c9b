package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.refloat.cli.Invocation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LimpTest {
  @TempDir Path scratch;

  @Test
  void aServerAtATenthOfItsSpeedGivesNoWrongAnswer() throws IOException {
    String command =
        "drill limp --only slow-server --warm-up 2s --hold 3s"
            + " --writes-per-s 300 --clients 3 --json --scratch ";
    Invocation drill = Invocation.inProcess((command + scratch).split(" "));

    assertThat(drill.exitCode()).as(drill.out() + drill.err()).isZero();
    assertThat(drill.json().get("acknowledged_writes").asLong()).isPositive();
    JsonNode cases = drill.json().get("cases");
    assertThat(cases.findValuesAsText("fault")).containsExactly("slow-server");
    JsonNode row = cases.get(0);
    assertThat(row.get("brownout_watched_s").asInt()).isPositive();
    assertThat(row.get("brownout_s").asInt()).isBetween(0, row.get("brownout_watched_s").asInt());
    assertThat(row.get("healthy_evicted").isIntegralNumber()).isTrue();
  }
}
