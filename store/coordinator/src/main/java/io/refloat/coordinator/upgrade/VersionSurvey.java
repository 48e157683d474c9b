package io.refloat.coordinator.upgrade;

import io.grpc.Status;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.operations.FinalizeUpgrade;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.VersionRange;
import io.refloat.protocol.Address;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.admin.UpgradeStatus;
import io.refloat.protocol.admin.UpgradeStatus.Node;
import io.refloat.protocol.inspection.CoordinatorStatus;
import io.refloat.storage.StorageException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the nodes for their versions. Dead servers and coordinators are left out, as they hold
 * nothing. A node of storage counts until it is retired or replaced. Thread-safe, and never blocks.
 */
public final class VersionSurvey {
  private final Term term;
  private final Supplier<List<CoordinatorStatus>> coordinators;

  /** However many callers there are, one survey runs and one waits. Guarded by this. */
  private CompletableFuture<?> latest = CompletableFuture.completedFuture(true);

  private @Nullable CompletableFuture<UpgradeStatus> waiting;

  public VersionSurvey(Term term, Supplier<List<CoordinatorStatus>> coordinators) {
    this.term = term;
    this.coordinators = coordinators;
  }

  /** Every answer in the result is given after this call. */
  public CompletableFuture<UpgradeStatus> take() {
    var next = new CompletableFuture<UpgradeStatus>();
    CompletableFuture<?> before;
    synchronized (this) {
      if (waiting != null) {
        return waiting.copy();
      }
      before = latest;
      waiting = next;
      latest = next;
    }
    before
        .handle((_, _) -> true)
        .thenCompose(_ -> begin())
        .whenComplete(
            (status, failure) -> {
              var _ = failure == null ? next.complete(status) : next.completeExceptionally(failure);
            });
    return next.copy();
  }

  /** The operation that a request to finalize stands for just now. */
  public CompletableFuture<FinalizeUpgrade> finalization() {
    return take()
        .thenApply(
            status ->
                new FinalizeUpgrade(
                    new ClusterVersion(status.getTargetVersion()),
                    summary(status.getObstaclesList())));
  }

  private CompletableFuture<UpgradeStatus> begin() {
    synchronized (this) {
      waiting = null;
    }
    return term.engine()
        .transact(view -> withoutAnswers(view.state()))
        .thenApplyAsync(
            this::withAnswers, work -> term.environment().start("version-survey", work));
  }

  private static String summary(List<String> obstacles) {
    return obstacles.size() <= 1
        ? String.join("", obstacles)
        : "%s, and 'refloat upgrade status' names %d more"
            .formatted(obstacles.getFirst(), obstacles.size() - 1);
  }

  private UpgradeStatus withoutAnswers(ClusterState state) {
    var status = UpgradeStatus.newBuilder().setActiveVersion(state.version().active().number());
    coordinators.get().stream()
        .filter(CoordinatorStatus::getAnswering)
        .map(CoordinatorStatus::getIdentity)
        .forEach(it -> status.addNodes(node(it.getName(), "coordinator", it.getAddress())));
    state.servers().latest().stream()
        .filter(server -> state.servers().isLiving(server.incarnation()))
        .forEach(it -> status.addNodes(node(it.name(), "server", it.address().toString())));
    return status.build();
  }

  private UpgradeStatus withAnswers(UpgradeStatus known) {
    List<CompletableFuture<Node>> asked =
        Stream.concat(storageNodes(), known.getNodesList().stream()).map(this::ask).toList();
    List<Node> nodes = asked.stream().map(CompletableFuture::join).toList();
    int active = known.getActiveVersion();
    // Or a survey in which nobody answers would find nothing to do.
    int own = term.network().version().supported().newest().number();
    int target = nodes.stream().mapToInt(it -> it.getVersion().getNewest()).reduce(own, Math::max);
    var status = known.toBuilder().clearNodes().addAllNodes(nodes).setTargetVersion(target);
    if (target > active) {
      nodes.forEach(it -> obstacle(it, new ClusterVersion(target)).ifPresent(status::addObstacles));
    }
    return status.build();
  }

  private Stream<Node> storageNodes() {
    try {
      return term.storage().nodes().stream().map(it -> node(it.name(), it.role(), it.address()));
    } catch (StorageException e) {
      throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
    }
  }

  private CompletableFuture<Node> ask(Node node) {
    return NodeVersions.ask(
            term.network(), Address.parse(node.getAddress()), term.timeouts().silence())
        .thenApply(
            answer -> answer.map(it -> node.toBuilder().setVersion(it).build()).orElse(node));
  }

  private static Optional<String> obstacle(Node node, ClusterVersion target) {
    if (!node.hasVersion()) {
      return Optional.of(node.getName() + " does not answer");
    }
    VersionRange supported = NodeVersions.supportedBy(node.getVersion());
    return supported.contains(target)
        ? Optional.empty()
        : Optional.of(node.getName() + " supports only " + supported);
  }

  private static Node node(String name, String role, String address) {
    return Node.newBuilder().setName(name).setRole(role).setAddress(address).build();
  }
}
