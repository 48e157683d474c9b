package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.refloat.client.RefloatClient;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.protocol.Address;
import io.refloat.protocol.Beat;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.InspectRequest;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.server.maintenance.FlushThresholds;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Enough load from several clients to fill every beat, which the usual seeds never reach. */
class FanInTest {
  private static final int SERVERS = 12;
  private static final int WRITES_PER_SECOND = 75_000;
  private static final Duration SETTLING = Duration.ofMillis(450);
  private static final Duration COUNTING = Duration.ofMillis(300);

  /** A shorter beat must not raise the limits unnoticed. */
  private static final long BEATS = Math.min(COUNTING.dividedBy(Beat.USUAL), 30);

  private static final Duration PATIENCE = Duration.ofSeconds(70);
  private static final Knobs SHIPPED =
      new Knobs(
          SERVERS,
          1,
          4 * SERVERS,
          WRITES_PER_SECOND,
          true,
          Duration.ofSeconds(2),
          FlushThresholds.forHeap(256 << 20),
          250_000,
          Duration.ofMillis(3),
          PATIENCE,
          PATIENCE,
          PATIENCE,
          CheckpointPolicy.DEFAULT,
          16 << 20);

  private long writeCalls;

  @ParameterizedTest
  @ValueSource(ints = {5, 20})
  void appendsDoNotGrowWithTheClientsAndAServerKilledBetweenBeatsLosesNothing(int clients) {
    Simulation.run(
        clients,
        simulation -> {
          var store = new SimulatedStore(simulation, SHIPPED);
          try (Load load = startLoad(store, clients)) {
            simulation.driver().sleep(SETTLING);
            long appendsBefore = appends(store);
            writeCalls = 0;
            simulation.driver().sleep(COUNTING);

            assertThat(writeCalls).isLessThan(BEATS * clients * SERVERS * 5 / 4);
            assertThat(appends(store) - appendsBefore).isLessThan(BEATS * SERVERS * 5 / 4);

            store.servers.getFirst().kill();
            simulation.driver().sleep(Duration.ofMillis(100));
            assertThat(load.verify().violations()).isEmpty();
          }
        });
  }

  private Load startLoad(SimulatedStore store, int count) throws InterruptedException {
    SimulatedNode driver = store.simulation.driver();
    Network counted = counting(driver.network());
    List<RefloatClient> clients =
        Stream.generate(
                () ->
                    RefloatClient.connect(store.addresses(), DrillClients.OPTIONS, counted, driver))
            .limit(count)
            .toList();
    while (clients.getFirst().admin().status().getServersCount() < SERVERS) {
      driver.sleep(Duration.ofMillis(100));
    }
    driver.sleep(Duration.ofSeconds(1));
    var plan = LoadPlan.of(count, SHIPPED.shards(), WRITES_PER_SECOND).withClients(count);
    Load load = Load.create(driver, clients, plan.withRowBytes(64));
    load.startTraffic();
    return load;
  }

  private static long appends(SimulatedStore store) {
    Network network = store.simulation.driver().network();
    var request = InspectRequest.getDefaultInstance();
    return store.servers.stream()
        .map(server -> server.running().orElseThrow().address())
        .map(address -> network.call(address, HostingGrpc.getInspectMethod(), request, PATIENCE))
        .toList()
        .stream()
        .mapToLong(reply -> reply.join().getAppends())
        .sum();
  }

  private Network counting(Network network) {
    return new Network() {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        writeCalls += request instanceof WriteRequest ? 1 : 0;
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
    };
  }
}
