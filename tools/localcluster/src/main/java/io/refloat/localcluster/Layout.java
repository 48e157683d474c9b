package io.refloat.localcluster;

import io.refloat.protocol.Address;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/** Which nodes a cluster has, and where. Fixed when the cluster is made, but for gateways. */
public record Layout(ClusterShape shape, List<Node> nodes) {
  public Layout {
    nodes = List.copyOf(nodes);
  }

  /** Deals the nodes of each role out over the racks, from the first rack on. */
  static Layout plan(ClusterShape shape, IntSupplier ports) {
    return new Layout(shape, List.of()).grownTo(shape, ports);
  }

  /** The same nodes, and those that {@code shape} has beyond them. */
  Layout grownTo(ClusterShape shape, IntSupplier ports) {
    var nodes = new ArrayList<>(this.nodes);
    for (Role role : Role.values()) {
      for (int i = withRole(role).size(); i < shape.count(role); i++) {
        // The NameNode has no standby, so it is kept out of the racks that drills take away.
        boolean apart = role == Role.CATALOG && shape.storage() == StorageKind.HDFS;
        String rack = apart ? "rack-0" : shape.rackOf(i);
        String name = shape.storage().commandOf(role) + "-" + (i + 1);
        nodes.add(new Node(name, role, rack, ports.getAsInt()));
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

  /** The members of the file service's catalog: none, on HDFS. */
  public List<Address> catalog() {
    return hdfs().isPresent()
        ? List.of()
        : withRole(Role.CATALOG).stream().map(Node::address).toList();
  }

  /** The store's folder, if the cluster is on HDFS. */
  public Optional<URI> hdfs() {
    return shape.storage() == StorageKind.HDFS
        ? Optional.of(
            URI.create("hdfs://" + withRole(Role.CATALOG).getFirst().address() + "/refloat"))
        : Optional.empty();
  }

  public List<Address> gateways() {
    return withRole(Role.GATEWAY).stream().map(Node::address).toList();
  }

  public List<Address> coordinators() {
    return withRole(Role.COORDINATOR).stream().map(Node::address).toList();
  }
}
