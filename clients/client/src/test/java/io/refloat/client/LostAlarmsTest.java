package io.refloat.client;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.refloat.environment.Environment;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * While an application's heap is full, an alarm or a new thread may end before it has done
 * anything.
 */
class LostAlarmsTest {
  @ParameterizedTest
  @ValueSource(strings = {"after", "after|start"})
  void laterRequestsStillEnd(String lostCalls) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          ScriptedCluster.Server server = cluster.addServer();
          cluster.assign(1, "", "", server);
          SimulatedNode node = simulation.node("client");
          var isFull = new AtomicBoolean();
          Environment forgetful =
              Reflection.newProxy(
                  Environment.class,
                  (_, method, arguments) -> {
                    if (isFull.get() && method.getName().matches(lostCalls)) {
                      arguments[1] = (Runnable) () -> {};
                    }
                    return method.invoke(node, arguments);
                  });
          ClientOptions options = ClientOptions.DEFAULT.withTimeout(ofSeconds(5));
          Table table =
              RefloatClient.connect(
                      List.of(ScriptedCluster.COORDINATOR), options, node.network(), forgetful)
                  .table("t");
          for (boolean full : List.of(false, true)) {
            isFull.set(full);
            var _ = table.writeAsync(RowChange.of("r").put("f", "q", "v"));
            simulation.driver().sleep(ofSeconds(2));
          }
          isFull.set(false);
          server.node.pause();

          var later = table.writeAsync(RowChange.of("r").put("f", "q", "v"));
          simulation.driver().sleep(ofSeconds(6));

          assertThat(later).isCompletedExceptionally();
        });
  }
}
