package io.refloat.fileservice.client;

import static io.refloat.fileservice.LocalFileService.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.FollowReply;
import io.refloat.protocol.files.FollowRequest;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.NodesReply;
import io.refloat.protocol.files.NodesRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a client knows of the file nodes before it needs them. */
class SilentNodesTest extends FaultScenario {
  private volatile NodeView view = NodeView.NONE;

  @Test
  void aNodeIsOverdueBeforeItIsDeadAndNoLongerOnceItIsBack() {
    LocalFileService service = start(1, 1);
    LocalNode node = service.nodes().getFirst();
    // On a busy machine we may look too late, and see it dead at once.
    await().atMost(PATIENCE).until(() -> isSeenOverdueWhenKilled(service, node));
    await().atMost(PATIENCE).until(() -> nodes(service).getOverdueCount() == 0 && isAlive(service));
  }

  @Test
  void aViewThatTakesInOnlyChangesStaysTheCatalogsOwn() {
    LocalFileService service = start(3, 2);
    for (LocalNode restarted : service.nodes()) {
      restarted.start();
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () -> {
                NodesRequest request = view.request(Duration.ofSeconds(1));
                view = view.with(service.catalog().call(CatalogGrpc.getNodesMethod(), request));
                assertThat(view).isEqualTo(NodeView.NONE.with(nodes(service)));
                assertThat(view.byName().values())
                    .hasSameSizeAs(service.nodes())
                    .anyMatch(node -> node.address().equals(restarted.address()));
              });
    }
  }

  @ParameterizedTest
  @CsvSource({"30, 0, false", "30, 1, true", "600, 4, false", "600, 40, true"})
  void unrestIsJudgedByTheShareOfNodesThatAreOverdue(int nodes, int overdue, boolean unrest) {
    var reply = NodesReply.newBuilder().setVersion(1);
    IntStream.range(0, nodes)
        .forEach(n -> reply.addNodesBuilder().setName("n" + n).setAddress("host:1"));
    IntStream.range(0, overdue).forEach(n -> reply.addOverdue("n" + n));

    assertThat(NodeView.NONE.with(reply.build()).showsUnrest()).isEqualTo(unrest);
  }

  @Test
  void everyLiveNodeIsGreetedOnceInAnOrderOfOurOwnAndAgainAfterARestart() {
    var greeted = new CopyOnWriteArrayList<FileNodeInfo>();
    try (var greeter = new ConnectionWarmer(Environment.system(), greeted::add)) {
      List<FileNodeInfo> nodes = IntStream.range(0, 20).mapToObj(n -> node(n, 1, true)).toList();
      greeter.greet(nodes);
      greeter.greet(nodes);
      await().atMost(PATIENCE).until(() -> greeted.containsAll(nodes));
      assertThat(greeted).containsExactlyInAnyOrderElementsOf(nodes).isNotEqualTo(nodes);

      greeted.clear();
      greeter.greet(List.of(node(0, 1, true), node(1, 2, true), node(21, 1, false)));
      await().atMost(PATIENCE).until(() -> !greeted.isEmpty());
      assertThat(greeted).containsExactly(node(1, 2, true));
    }
  }

  @Test
  void aClientThatCanRelayCallsANodeThatIsSaidToBeDead() {
    LocalFileService service = start(1, 1);
    LocalNode node = service.nodes().getFirst();
    node.close();
    await().atMost(PATIENCE).until(() -> !isAlive(service));
    var called = new CompletableFuture<FollowRequest>();
    Routes cutOff =
        new Routes()
            .add(
                CopiesGrpc.getFollowMethod(),
                request -> {
                  called.complete(request);
                  return CompletableFuture.completedFuture(FollowReply.getDefaultInstance());
                });

    try (var network = new GrpcNetwork();
        var _ = network.listen(node.address(), cutOff)) {
      network.offerToRelayAt(LocalNode.ANY_PORT);
      try (var _ =
          FileService.connect(
              service.catalog().members(), Timeouts.DEFAULT, network, Environment.system())) {
        assertThat(called).succeedsWithin(PATIENCE);
      }
    }
  }

  private static boolean isSeenOverdueWhenKilled(LocalFileService service, LocalNode node) {
    node.close();
    NodesReply first =
        await()
            .atMost(PATIENCE)
            .until(
                () -> nodes(service),
                now -> now.getOverdueCount() > 0 || !now.getNodes(0).getAlive());
    node.start();
    service.awaitNodes();
    return first.getNodes(0).getAlive() && first.getOverdueList().equals(List.of(node.name()));
  }

  private static boolean isAlive(LocalFileService service) {
    return nodes(service).getNodesList().stream().allMatch(NodeInfo::getAlive);
  }

  private static NodesReply nodes(LocalFileService service) {
    return service.catalog().call(CatalogGrpc.getNodesMethod(), NodesRequest.getDefaultInstance());
  }

  private static FileNodeInfo node(int number, long boot, boolean alive) {
    return new FileNodeInfo("node-" + number, "rack", LocalNode.ANY_PORT, boot, alive, true, false);
  }
}
