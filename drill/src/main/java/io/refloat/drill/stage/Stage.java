package io.refloat.drill.stage;

import io.refloat.client.Admin;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.environment.Environment;
import io.refloat.localcluster.CoordinatorView;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.InspectReply;
import io.refloat.protocol.control.InspectRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A running cluster with its clients, and a table of recorded load that is new to it. */
public final class Stage implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(5);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);

  /** Open-loop load keeps coming through a blackout, and all of it must be able to wait. */
  private static final ClientOptions CLIENT =
      ClientOptions.DEFAULT.withMaxOutstandingBytes(Runtime.getRuntime().maxMemory() / 4);

  private final DrillRun run;
  private final LocalCluster cluster;
  private final Network network = new GrpcNetwork();
  private final List<RefloatClient> clients;
  private final Path history;
  private final String table;
  private final Load load;

  public Stage(DrillRun run, LocalCluster cluster, LoadPlan plan) throws IOException {
    this.run = run;
    this.cluster = cluster;
    clients =
        Stream.generate(() -> RefloatClient.connect(cluster.layout().coordinators(), CLIENT))
            .limit(plan.clients())
            .toList();
    history = Files.createTempFile(cluster.folder(), "history", ".bin");
    run.step("creating a table of %,d shards".formatted(plan.shards()));
    LoadPlan named = plan.withNewTableName();
    table = named.table();
    load = Load.create(Environment.system(), clients, named.withHistoryFile(history));
  }

  public LocalCluster cluster() {
    return cluster;
  }

  public Load load() {
    return load;
  }

  /** The name of the load's table. */
  public String table() {
    return table;
  }

  public Admin admin() {
    return clients.getFirst().admin();
  }

  /** For calls that go round the client. */
  public Network network() {
    return network;
  }

  public List<Node> servers() {
    return cluster.layout().withRole(Role.SERVER);
  }

  /** The shards of the load's table that {@code server} has now. */
  public List<RowRange> shardsOf(Node server) {
    return load.shards().stream()
        .filter(shard -> shard.server() != null && shard.server().getName().equals(server.name()))
        .map(Load::rowsOf)
        .toList();
  }

  public InspectReply inspect(Node server) {
    var request = InspectRequest.getDefaultInstance();
    return network.call(server.address(), HostingGrpc.getInspectMethod(), request, PATIENCE).join();
  }

  /** Waits until there is one. */
  public Node activeCoordinator() throws InterruptedException {
    List<Address> all = cluster.layout().coordinators();
    Address active =
        awaitValue(
            "a coordinator is active",
            () -> CoordinatorView.ask(network, all, ASK_TIMEOUT).active());
    return cluster.layout().withRole(Role.COORDINATOR).get(all.indexOf(active));
  }

  /** Checks the whole record, and adds what is wrong with it to the drill's violations. */
  public LoadReport verify() throws InterruptedException {
    return run.verify(load);
  }

  public static void await(String what, BooleanSupplier condition) throws InterruptedException {
    awaitValue(what, () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty());
  }

  public static <T> T awaitValue(String what, Supplier<Optional<T>> look)
      throws InterruptedException {
    for (long start = System.nanoTime(); System.nanoTime() - start < PATIENCE.toNanos(); ) {
      Optional<T> value = look.get();
      if (value.isPresent()) {
        return value.get();
      }
      Thread.sleep(POLL);
    }
    throw new IllegalStateException("waited " + PATIENCE.toSeconds() + " s in vain until " + what);
  }

  @Override
  public void close() throws IOException {
    load.close();
    clients.forEach(RefloatClient::close);
    network.close();
    Files.deleteIfExists(history);
  }
}
