package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.operations.DrainServer;
import io.refloat.procedure.testing.Rig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Operations that share no lock, and yet rule each other out. */
class RivalOperationsTest {
  @Test
  void drainsThatArriveInOneRecordLeaveAServer() {
    var scenario =
        new ClusterScenario(new DrainServer("s1"), ClusterScenario.Trouble.CANCEL, (_, _) -> {});
    var rig = new Rig<>(new ClusterDomain(), scenario::lead);
    rig.engine().post(scenario::prepare);
    rig.runFor(Duration.ofSeconds(1));

    rig.engine()
        .post(it -> List.of("s1", "s2", "s3").forEach(name -> it.submit(new DrainServer(name))));
    rig.run();

    assertThat(rig.view().state().directives().drains()).hasSize(2);
  }
}
