package io.refloat.drill.chaos;

import io.refloat.localcluster.CatalogView;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.GetStatusRequest;
import io.refloat.protocol.admin.Recovery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps asking what the cluster is doing, so that faults can be aimed without waiting. */
final class Lookout implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final Duration AT_COORDINATORS_EVERY = Duration.ofMillis(20);
  private static final Duration AT_CATALOG_EVERY = Duration.ofMillis(500);
  private static final Duration AT_SERVERS_EVERY = Duration.ofMillis(250);

  private final Layout layout;
  private final GrpcNetwork network = new GrpcNetwork();
  private final List<Thread> threads = new ArrayList<>();
  private final Map<Node, ClusterStatus> statuses = new ConcurrentHashMap<>();
  private final ServerWatch servers;
  private final Map<Long, Recovery> finished = new ConcurrentHashMap<>();
  private volatile Optional<CatalogView> catalog = Optional.empty();

  /** What a fault may wait for before it strikes. */
  enum Moment {
    ANY,
    RECOVERY,
    OPERATION,
    TAKEOVER
  }

  Lookout(Layout layout) {
    this.layout = layout;
    servers = new ServerWatch(layout.withRole(Role.SERVER), network);
    repeat(AT_SERVERS_EVERY, servers::readCounters);
    for (Node coordinator : layout.withRole(Role.COORDINATOR)) {
      repeat(AT_COORDINATORS_EVERY, () -> ask(coordinator));
    }
    repeat(AT_CATALOG_EVERY, () -> catalog = CatalogView.ask(network, layout.catalog(), TIMEOUT));
  }

  boolean sees(Moment moment) {
    Optional<ClusterStatus> status = latest().map(Map.Entry::getValue);
    return switch (moment) {
      case ANY -> true;
      case RECOVERY ->
          status.stream()
              .flatMap(it -> it.getRecoveriesList().stream())
              .anyMatch(recovery -> recovery.getOpenedMicros() == 0);
      case OPERATION -> status.filter(it -> it.getRunningOperations() > 0).isPresent();
      case TAKEOVER -> status.isEmpty();
    };
  }

  ServerWatch servers() {
    return servers;
  }

  /** Every recovery that it has seen come to its end. */
  List<Recovery> recoveries() {
    return List.copyOf(finished.values());
  }

  Optional<Node> activeCoordinator() {
    return latest().map(Map.Entry::getKey);
  }

  Optional<Node> catalogLeader() {
    return catalog.flatMap(
        view -> layout.withRole(Role.CATALOG).stream().filter(view::isLedBy).findAny());
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    network.close();
  }

  private Optional<Map.Entry<Node, ClusterStatus>> latest() {
    return statuses.entrySet().stream()
        .max(Comparator.comparingLong(entry -> entry.getValue().getGeneration()));
  }

  private void ask(Node coordinator) {
    var request = GetStatusRequest.getDefaultInstance();
    ClusterStatus answer =
        network
            .call(coordinator.address(), AdminGrpc.getGetStatusMethod(), request, TIMEOUT)
            .handle((status, _) -> statuses.compute(coordinator, (_, _) -> status))
            .join();
    if (answer != null) {
      answer.getRecoveriesList().stream()
          .filter(recovery -> recovery.getOpenedMicros() != 0)
          .forEach(recovery -> finished.put(recovery.getIncarnation(), recovery));
    }
  }

  private void repeat(Duration every, Runnable look) {
    Runnable looking =
        () -> {
          try {
            while (true) {
              look.run();
              Thread.sleep(every);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    threads.add(Thread.ofVirtual().name("lookout").start(looking));
  }
}
