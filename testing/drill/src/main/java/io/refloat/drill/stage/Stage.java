package io.refloat.drill.stage;

import io.grpc.Status;
import io.refloat.client.RefloatClient;
import io.refloat.drill.DrillRun;
import io.refloat.drill.Violations;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.members.Team;
import io.refloat.environment.Environment;
import io.refloat.localcluster.CoordinatorView;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.InspectReply;
import io.refloat.protocol.control.InspectRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A session on a local cluster, whose processes the drill can reach, with this process alone. */
public final class Stage extends Session {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(5);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);

  private final LocalCluster cluster;

  public Stage(DrillRun run, LocalCluster cluster, LoadPlan plan)
      throws IOException, InterruptedException {
    this(run, cluster, plan, UnaryOperator.identity());
  }

  /** The load uses what {@code detour} makes of each client. */
  public Stage(
      DrillRun run, LocalCluster cluster, LoadPlan plan, UnaryOperator<RefloatClient> detour)
      throws IOException, InterruptedException {
    super(
        run,
        cluster.layout().coordinators(),
        cluster.logs(),
        plan,
        Team.alone(Environment.system()),
        detour);
    this.cluster = cluster;
  }

  public LocalCluster cluster() {
    return cluster;
  }

  public List<Node> servers() {
    return cluster.layout().withRole(Role.SERVER);
  }

  /** The shards of the load's table that {@code server} has now. */
  public List<RowRange> shardsOf(Node server) {
    return load().shards().stream()
        .filter(shard -> shard.server() != null && shard.server().getName().equals(server.name()))
        .map(Load::rowsOf)
        .toList();
  }

  /** Adds a violation for each node that is not running, though the drill did not end it. */
  public void requireAllRunning(Violations violations) throws IOException {
    for (Node dead : cluster.dead()) {
      violations.add(dead + " exited by itself: " + cluster.lastWords(dead));
    }
  }

  /** Asks until it answers. */
  public InspectReply inspect(Node server) {
    try {
      return awaitValue(server + " answers", () -> Optional.of(inspectOnce(server)));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for " + server, e);
    }
  }

  private InspectReply inspectOnce(Node server) {
    var request = InspectRequest.getDefaultInstance();
    return network()
        .call(server.address(), HostingGrpc.getInspectMethod(), request, PATIENCE)
        .join();
  }

  /** Waits until there is one. */
  public Node activeCoordinator() throws InterruptedException {
    List<Address> all = cluster.layout().coordinators();
    Address active =
        awaitValue(
            "a coordinator is active",
            () -> CoordinatorView.ask(network(), all, ASK_TIMEOUT).active());
    return cluster.layout().withRole(Role.COORDINATOR).get(all.indexOf(active));
  }

  public static void await(String what, BooleanSupplier condition) throws InterruptedException {
    await(what, POLL, condition);
  }

  public static void await(String what, Duration lookEvery, BooleanSupplier condition)
      throws InterruptedException {
    awaitValue(
        what, lookEvery, () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty());
  }

  /**
   * Looks until it sees a value. A look whose call is lost has seen nothing yet: the drill's own
   * connections suffer from its faults too, and that breaks no promise.
   */
  public static <T> T awaitValue(String what, Supplier<Optional<T>> look)
      throws InterruptedException {
    return awaitValue(what, POLL, look);
  }

  private static <T> T awaitValue(String what, Duration lookEvery, Supplier<Optional<T>> look)
      throws InterruptedException {
    RuntimeException lost = null;
    for (long start = System.nanoTime(); System.nanoTime() - start < PATIENCE.toNanos(); ) {
      try {
        Optional<T> value = look.get();
        if (value.isPresent()) {
          return value.get();
        }
      } catch (RuntimeException e) {
        if (!isLostCall(e)) {
          throw e;
        }
        lost = e;
      }
      Thread.sleep(lookEvery);
    }
    throw new IllegalStateException(
        "waited " + PATIENCE.toSeconds() + " s in vain until " + what, lost);
  }

  /** The client has retried for longer than a promise allows by the time that it fails. */
  private static boolean isLostCall(RuntimeException failure) {
    Status.Code code = Status.fromThrowable(failure).getCode();
    return code == Status.Code.UNAVAILABLE || code == Status.Code.DEADLINE_EXCEEDED;
  }
}
