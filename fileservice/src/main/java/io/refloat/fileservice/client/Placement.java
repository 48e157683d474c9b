package io.refloat.fileservice.client;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Chooses nodes for copies: over as many racks as there are, and otherwise at random. */
record Placement(NodeDirectory nodes) {
  static final int COPIES = 3;

  /** Enough for one bad disk, and allowed only while no third node answers. */
  static final int MIN_COPIES = 2;

  /** How well some copies are spread. */
  record Spread(int copies, int racks) {
    static Spread of(Collection<Node> nodes) {
      long racks = nodes.stream().map(Node::rack).distinct().limit(COPIES).count();
      return new Spread(Math.min(nodes.size(), COPIES), (int) racks);
    }

    boolean isBelow(Spread other) {
      return copies < other.copies || racks < other.racks;
    }
  }

  /** The best node to join {@code chosen}, of those that {@code allowed} accepts. */
  Optional<Node> next(List<Node> chosen, Predicate<Node> allowed) {
    List<Node> candidates =
        candidates(
            allowed.and(
                node -> chosen.stream().noneMatch(other -> other.name().equals(node.name()))));
    long salt = nodes.environment().random().nextLong() | 1;
    // Leaving one rack comes before all else: a segment that can be lost whole can block a fence,
    // even an empty spare.
    return candidates.stream()
        .min(
            Comparator.<Node, Boolean>comparing(node -> neighbours(node, chosen) == chosen.size())
                .thenComparing(this::isSuspect)
                .thenComparingLong(node -> neighbours(node, chosen))
                .thenComparingLong(node -> nodes.slowWriters().countInRack(node.rack()))
                .thenComparingLong(node -> Long.rotateLeft(node.boot() * salt, 32) * salt));
  }

  /** The best spread that allowed nodes in good standing could give. */
  Spread best(Predicate<Node> allowed) {
    return Spread.of(candidates(allowed.and(node -> !isSuspect(node))));
  }

  /** Whether a node is silent or has been slow, or two others in its rack have been slow. */
  boolean isSuspect(Node node) {
    return nodes.isSilent(node)
        || nodes.slowWriters().contains(node)
        || nodes.slowWriters().countInRack(node.rack()) > 1;
  }

  List<Node> candidates(Predicate<Node> allowed) {
    return nodes.all().stream().filter(Node::takesCopies).filter(allowed).toList();
  }

  private static long neighbours(Node node, List<Node> chosen) {
    return chosen.stream().filter(other -> other.rack().equals(node.rack())).count();
  }
}
