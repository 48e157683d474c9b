package io.refloat.fileservice.client;

import static io.refloat.fileservice.LocalFileService.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.Environment;
import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.NodesReply;
import io.refloat.protocol.files.NodesRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a client knows of the file nodes before it needs them. */
class SilentNodesTest extends FaultScenario {
  @Test
  void aNodeIsOverdueBeforeItIsDeadAndNoLongerOnceItIsBack() {
    LocalFileService service = start(1, 1);
    LocalNode node = service.nodes().getFirst();
    // On a busy machine we may look too late, and see it dead at once.
    await().atMost(PATIENCE).until(() -> isSeenOverdueWhenKilled(service, node));
    await().atMost(PATIENCE).until(() -> nodes(service).getOverdueCount() == 0 && isAlive(service));
  }

  @Test
  void everyLiveNodeIsGreetedOnceAFewAtATimeAndAgainAfterARestart() {
    var greeted = new ArrayList<Node>();
    var greeter = new Greeter(Environment.system(), (node, _) -> greeted.add(node));
    List<Node> nodes = IntStream.range(0, 10).mapToObj(n -> node(n, 1, true)).toList();
    greeter.greetSome(nodes);
    assertThat(greeted).hasSizeLessThan(nodes.size());
    nodes.forEach(_ -> greeter.greetSome(nodes));
    assertThat(greeted).isEqualTo(nodes);

    greeted.clear();
    greeter.greetSome(List.of(node(0, 1, true), node(1, 2, true), node(11, 1, false)));
    assertThat(greeted).containsExactly(node(1, 2, true));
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

  private static Node node(int number, long boot, boolean alive) {
    return new Node("node-" + number, "rack", LocalNode.ANY_PORT, boot, alive, true);
  }
}
