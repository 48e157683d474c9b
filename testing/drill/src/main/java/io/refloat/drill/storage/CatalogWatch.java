package io.refloat.drill.storage;

import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.GenerationRequest;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.NodesReply;
import io.refloat.protocol.files.NodesRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** What a drill asks the catalog, in order to aim its faults and keep within the fault model. */
public final class CatalogWatch implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(50);

  private final Layout layout;
  private final Duration patience;
  private final GrpcNetwork network = new GrpcNetwork();
  private final CatalogClient catalog;

  public CatalogWatch(Layout layout, Duration patience) {
    this.layout = layout;
    this.patience = patience;
    this.catalog = new CatalogClient(network, Environment.system(), layout.catalog());
  }

  public Node leader() {
    List<String> leading =
        catalog.status(patience).getMembersList().stream()
            .filter(CatalogStatus.Member::getLeader)
            .map(CatalogStatus.Member::getAddress)
            .toList();
    return layout.withRole(Role.CATALOG).stream()
        .filter(member -> leading.contains(member.address().toString()))
        .findAny()
        .orElseThrow(() -> new IllegalStateException("the catalog names no leader"));
  }

  public NodesReply fileNodes() {
    return catalog.call(CatalogGrpc.getNodesMethod(), NodesRequest.getDefaultInstance(), patience);
  }

  /** Returns once the catalog has answered a linearizable read. */
  void awaitAnswer() {
    var request = GenerationRequest.newBuilder().setCounter("drill").build();
    catalog.call(CatalogGrpc.getGenerationMethod(), request, patience);
  }

  /** What tells the present runs of {@code nodes} from their later ones. */
  public List<Long> bootsOf(List<Node> nodes) {
    return catalog.status(patience).getFileNodesList().stream()
        .filter(info -> nodes.contains(layout.node(info.getName())))
        .map(NodeInfo::getBoot)
        .toList();
  }

  /** Returns once the catalog has noticed that {@code boots} are over, and has repaired all. */
  public void awaitRepair(List<Long> boots) throws InterruptedException {
    await(
        "to notice a restart",
        status -> status.getFileNodesList().stream().noneMatch(n -> boots.contains(n.getBoot())));
    await("to repair", status -> !status.getSurveying() && status.getUnderReplicated() == 0);
  }

  @Override
  public void close() {
    network.close();
  }

  /** Returns once the catalog's status is {@code done}; {@code what} names that in a failure. */
  public void await(String what, Predicate<CatalogStatus> done) throws InterruptedException {
    long start = System.nanoTime();
    for (var status = catalog.status(patience);
        !done.test(status);
        status = catalog.status(patience)) {
      if (System.nanoTime() - start > patience.toNanos()) {
        throw new IllegalStateException(
            "the catalog took over %d s %s, and lacks copies of %d segments"
                .formatted(patience.toSeconds(), what, status.getUnderReplicated()));
      }
      Thread.sleep(POLL);
    }
  }
}
