package io.refloat.drill.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.Violations;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Latencies;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultCostTest {
  private static final Node SERVER = new Node("server-1", Role.SERVER, "rack-1", 1);

  private final Violations violations = new Violations();

  @Test
  void onlyTheEvictionOfAHealthyServerIsAViolation() {
    FaultCost.judge(violations, List.of(), statusWith(1), statusWith(2), new Latencies());
    assertThat(violations.list()).isEmpty();

    FaultCost cost =
        FaultCost.judge(violations, List.of(SERVER), statusWith(1), statusWith(2), new Latencies());
    assertThat(cost.healthyEvicted()).isOne();
    assertThat(violations.list()).singleElement().asString().contains("server-1");
  }

  @Test
  void aLongWaitAndAFailedRequestAreViolations() {
    var waits = new Latencies();
    waits.add(
        new Call(
            Call.Kind.GET, 1, 0, 0, Call.Outcome.REFUSED, 0, 0, Duration.ofSeconds(11).toNanos()));

    FaultCost.judge(violations, List.of(SERVER), statusWith(1), statusWith(1), waits);

    assertThat(violations.list()).containsExactly("a request waited 11.0 s", "1 requests failed");
  }

  private static ClusterStatus statusWith(long incarnation) {
    var server = ServerStatus.newBuilder().setName(SERVER.name()).setIncarnation(incarnation);
    return ClusterStatus.newBuilder().addServers(server).build();
  }
}
