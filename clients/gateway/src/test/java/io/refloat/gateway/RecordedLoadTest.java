package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.DrillRun;
import io.refloat.drill.Verdict;
import io.refloat.drill.witness.WitnessDrill;
import io.refloat.localcluster.Layout;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecordedLoadTest {
  @Test
  void aHistoryThroughTwoGatewaysKeepsThePromisesWhileShardsSplitMergeAndMove() {
    Layout layout = GatewayCluster.shared().local.layout();
    var unobserved =
        new DrillRun.Observer() {
          @Override
          public void progress(String line) {}

          @Override
          public void logsGoTo(Path folder) {}
        };

    Verdict verdict =
        new DrillRun(1, new DrillRun.Elsewhere(), unobserved)
            .judge(
                new WitnessDrill(
                    layout.coordinators(), layout.gateways(), 8, 200, Duration.ofSeconds(4)));

    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.findings().orElseThrow().acknowledgedWrites()).isPositive();
  }
}
