package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a client spends on a server that says nothing, while ten writes wait for it. */
class SilentServerTest {
  private final List<Address> disregarded = new ArrayList<>();
  private int wakes;

  @Test
  void itsQueueIsWokenOnlyWhenItMaySendMore() {
    run(
        (driver, _, _) -> {
          wakes = 0;
          driver.sleep(Duration.ofSeconds(3));

          assertThat(wakes).isLessThan(15);
        });
  }

  @Test
  void noOtherWayToItIsSoughtOnceAllItsShardsHaveLeft() {
    run(
        (driver, cluster, heir) -> {
          cluster.assign(1, "", "m", heir);
          driver.sleep(Duration.ofMillis(50));
          assertThat(disregarded).isEmpty();

          cluster.assign(2, "m", "", heir);
          driver.sleep(Duration.ofMillis(50));

          assertThat(disregarded).containsExactly(new Address("server-1", 1));
        });
  }

  private void run(Script script) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          ScriptedCluster.Server silent = cluster.addServer();
          cluster.assign(1, "", "m", silent);
          cluster.assign(2, "m", "", silent);
          silent.node.pause();
          Table table = cluster.connect(ClientOptions.DEFAULT, Counting::new).table("t");
          for (int i = 0; i < 10; i++) {
            var _ = table.writeAsync(RowChange.of(i % 2 == 0 ? "a" : "z").put("f", "q", "v"));
            simulation.driver().sleep(Duration.ofMillis(30));
          }
          script.run(simulation.driver(), cluster, cluster.addServer());
        });
  }

  private final class Counting implements Network {
    private final Network network;

    Counting(Network network) {
      this.network = network;
    }

    @Override
    public PeerThread threadOf(Address peer, Environment environment) {
      PeerThread thread = network.threadOf(peer, environment);
      return new PeerThread(
          task -> {
            wakes++;
            thread.tasks().execute(task);
          },
          thread.isCurrent());
    }

    @Override
    public void disregardCallsTo(Address peer) {
      disregarded.add(peer);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      return network.call(to, method, request, timeout);
    }

    @Override
    public Listener listen(Address address, Routes routes) {
      return network.listen(address, routes);
    }

    @Override
    public void close() {
      network.close();
    }
  }

  private interface Script {
    void run(SimulatedNode driver, ScriptedCluster cluster, ScriptedCluster.Server heir)
        throws Exception;
  }
}
