package io.refloat.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AlertRulesTest {
  @Test
  void eachAlertFiresWhenItShould() throws Exception {
    Process promtool =
        new ProcessBuilder("promtool", "test", "rules", "../../deploy/alerts-test.yml")
            .redirectErrorStream(true)
            .start();
    String said = new String(promtool.getInputStream().readAllBytes(), UTF_8);

    assertThat(promtool.waitFor()).as(said).isZero();
  }
}
