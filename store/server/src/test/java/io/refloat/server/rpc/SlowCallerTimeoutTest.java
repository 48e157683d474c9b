package io.refloat.server.rpc;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.simulation.Simulation;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SlowCallerTimeoutTest {
  @Test
  void aWaitEndsWhenItIsInTheWayButNeitherBeforeItsShortestNorAfterItsLongest() {
    Simulation.run(
        1,
        simulation -> {
          var node = simulation.driver();
          var ended = new ArrayList<String>();
          var wanted = new AtomicBoolean();
          var _ = new SlowCallerTimeout(node, ofSeconds(5), () -> true, () -> ended.add("at once"));
          var _ = new SlowCallerTimeout(node, ofSeconds(5), wanted::get, () -> ended.add("later"));
          var _ = new SlowCallerTimeout(node, ofSeconds(5), () -> false, () -> ended.add("never"));
          var cancelled =
              new SlowCallerTimeout(node, ofSeconds(5), wanted::get, () -> ended.add("no"));

          node.sleep(ofMillis(4_500));
          assertThat(ended).isEmpty();
          node.sleep(ofSeconds(2));
          assertThat(ended).containsExactly("at once");
          cancelled.cancel();
          wanted.set(true);
          node.sleep(ofSeconds(3));
          assertThat(ended).containsExactly("at once", "later");
          node.sleep(ofSeconds(1));
          assertThat(ended).containsExactly("at once", "later", "never");
        });
  }
}
