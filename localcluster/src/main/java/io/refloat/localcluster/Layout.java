package io.refloat.localcluster;

import io.refloat.protocol.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** Which nodes a cluster has, and where. Fixed when the cluster is made. */
public record Layout(ClusterShape shape, List<Node> nodes) {
  public Layout {
    nodes = List.copyOf(nodes);
  }

  /** Deals the nodes of each role out over the racks, from the first rack on. */
  static Layout plan(ClusterShape shape, IntSupplier ports) {
    var nodes = new ArrayList<Node>();
    for (Role role : Role.values()) {
      for (int i = 0; i < shape.count(role); i++) {
        String rack = "rack-" + (i % shape.racks() + 1);
        nodes.add(new Node(role.label() + "-" + (i + 1), role, rack, ports.getAsInt()));
      }
    }
    return new Layout(shape, nodes);
  }

  public Node node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the cluster has no node '" + name + "'; 'refloat status' lists its nodes"));
  }

  public List<Node> withRole(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** The racks that hold a node. */
  public List<String> racks() {
    return nodes.stream().map(Node::rack).distinct().toList();
  }

  public List<Node> inRack(String rack) {
    return nodes.stream().filter(node -> node.rack().equals(rack)).toList();
  }

  public List<Address> catalog() {
    return withRole(Role.CATALOG).stream().map(Node::address).toList();
  }

  public List<Address> coordinators() {
    return withRole(Role.COORDINATOR).stream().map(Node::address).toList();
  }
}
