package io.refloat.drill.failover;

import io.refloat.drill.stage.Leaders;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Who leads, just before a fault.
 *
 * @param nodes in an order that the seed decides, so that the first of a role is a random one
 */
record Topology(List<Node> nodes, Node activeCoordinator, Node catalogLeader) {

  static Topology of(Stage stage, RandomGenerator random) throws InterruptedException {
    Layout layout = stage.cluster().layout();
    var nodes = new ArrayList<>(layout.nodes());
    Collections.shuffle(nodes, random);
    Leaders leaders = Leaders.of(stage);
    return new Topology(List.copyOf(nodes), leaders.coordinator(), leaders.catalog().orElseThrow());
  }

  List<Node> withRole(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  List<Node> standbys() {
    return withRole(Role.COORDINATOR).stream().filter(it -> !it.equals(activeCoordinator)).toList();
  }

  List<Node> inRackOf(Node member) {
    return nodes.stream().filter(node -> node.rack().equals(member.rack())).toList();
  }

  List<Node> except(List<Node> some) {
    return nodes.stream().filter(node -> !some.contains(node)).toList();
  }
}
