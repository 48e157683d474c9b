package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.refloat.cli.Invocation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FalseAlarmsTest {
  @TempDir Path scratch;

  @Test
  void aRealLossAfterAFalseAlarmIsRecovered() throws IOException {
    String command =
        "drill false-alarms --only loss-after-false-alarm --warm-up 3s"
            + " --writes-per-s 300 --json --scratch ";
    Invocation drill = Invocation.inProcess((command + scratch).split(" "));

    assertThat(drill.exitCode()).as(drill.out() + drill.err()).isZero();
    JsonNode cases = drill.json().get("cases");
    assertThat(cases.findValuesAsText("fault")).containsExactly("loss-after-false-alarm");
    assertThat(cases.findValuesAsText("healthy_evicted")).containsExactly("0");
    assertThat(cases.at("/0/evictions/0").asText()).startsWith("server-4");
    assertThat(cases.at("/0/longest_wait_s").asDouble()).isPositive();
    assertThat(cases.at("/0/target_s").asDouble()).isGreaterThanOrEqualTo(0.99);
  }
}
