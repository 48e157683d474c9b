package io.refloat.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RefloatException.Effect;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client whose own thread gets to its work late, before a server that answers at once. */
class BusyThreadTest {
  private static final RowChange ANY = RowChange.of("r").put("f", "q", "v");

  private final List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
  private Duration lag = Duration.ZERO;
  private int tasks;
  private int mostTasks;

  @Test
  void itsTasksDoNotGrowWithItsRequests() {
    run(
        (driver, table) -> {
          lag = ofMillis(500);
          offer(driver, table, 5);

          assertThat(mostTasks).isLessThan(4);
        });
  }

  @Test
  void whileItStaysBehindTheExcessIsRefusedAtOnce() {
    run(
        (driver, table) -> {
          lag = ofSeconds(1);
          offer(driver, table, 4);
          writes.clear();
          offer(driver, table, 10);

          List<CompletableFuture<WriteResult>> refused =
              writes.stream().filter(CompletableFuture::isCompletedExceptionally).toList();
          assertThat(refused).hasSizeBetween(600, 850);
          assertThat(refused)
              .map(it -> (RefloatException) it.exceptionNow())
              .allMatch(it -> it.code() == Code.OVERLOADED && it.effect() == Effect.NONE);
          assertThat(table.write(ANY).applied()).as("a caller who waits").isTrue();

          lag = Duration.ZERO;
          offer(driver, table, 2);
          writes.clear();
          offer(driver, table, 1);
          assertThat(writes).allMatch(it -> it.join().applied());
        });
  }

  @Test
  void butNotForOneLongPause() {
    run(
        (driver, table) -> {
          lag = ofSeconds(4);
          offer(driver, table, 3);
          lag = Duration.ZERO;
          offer(driver, table, 3);

          assertThat(writes).allMatch(it -> it.join().applied());
        });
  }

  private void offer(Environment driver, Table table, int seconds) throws InterruptedException {
    for (int i = 0; i < 100 * seconds; i++) {
      writes.add(table.writeAsync(ANY));
      driver.sleep(ofMillis(10));
    }
  }

  private void run(Script script) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          cluster.assign(1, "", "", cluster.addServer());
          Table table = cluster.connect(ClientOptions.DEFAULT, Lagging::new).table("t");
          table.write(ANY);
          script.run(simulation.driver(), table);
        });
  }

  private final class Lagging implements Network {
    private final Network network;

    Lagging(Network network) {
      this.network = network;
    }

    @Override
    public PeerThread threadOf(Address peer, Environment environment) {
      return new PeerThread(
          task -> {
            mostTasks = Math.max(mostTasks, ++tasks);
            environment.after(
                lag,
                () -> {
                  tasks--;
                  task.run();
                });
          },
          () -> false);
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
    void run(Environment driver, Table table) throws Exception;
  }
}
