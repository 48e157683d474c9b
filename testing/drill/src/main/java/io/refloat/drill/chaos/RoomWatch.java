package io.refloat.drill.chaos;

import io.refloat.localcluster.Layout;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says when storage may rightly be called full: while some server or coordinator may believe that a
 * file node is full, and that under three racks have room. Each learns that a file node is sound
 * again once both of them and the catalog have been left in peace for a while. Thread-safe.
 */
final class RoomWatch {
  private static final int COPIES = 3;
  private static final long NEWS_TRAVELS = Duration.ofSeconds(15).toNanos();

  /** With the above, the 60 s that are promised. A start takes long on a busy machine. */
  private static final long RESTART = Duration.ofSeconds(45).toNanos();

  private final Layout layout;
  private final Damage damage;
  private final List<Belief> beliefs;

  /** From when each node that has been troubled is certainly at work again. */
  private final Map<Node, Long> backAt = new HashMap<>();

  private List<Fault> inForce = List.of();
  private long catalogBackAt = Long.MIN_VALUE;

  /** The file nodes that one node may take for full, and those that it may not count on. */
  private record Belief(Node holder, Set<Node> full, Set<Node> doubted) {}

  /** Begins on a whole cluster. */
  RoomWatch(Layout layout) {
    this.layout = layout;
    damage = new Damage(layout);
    beliefs =
        Stream.of(Role.SERVER, Role.COORDINATOR)
            .flatMap(role -> layout.withRole(role).stream())
            .map(it -> new Belief(it, new HashSet<>(), new HashSet<>()))
            .toList();
  }

  /** Takes in the faults that are in force, or about to be. It must be told of every change. */
  synchronized void update(Collection<Fault> faults, long nowNanos) {
    pass(nowNanos);
    Set<Node> before = troubled(Role.CATALOG);
    inForce = List.copyOf(faults);
    damage.update(inForce);
    Set<Node> after = troubled(Role.CATALOG);
    if (!after.equals(before)) {
      // There may be an election, and it may need those that have just been let go.
      catalogBackAt = Math.max(catalogBackAt, nowNanos);
    }
    pass(nowNanos);
  }

  synchronized boolean mayLackRoom(long nowNanos) {
    pass(nowNanos);
    return beliefs.stream().anyMatch(it -> !it.full().isEmpty() && racksBeside(it) < COPIES);
  }

  private void pass(long nowNanos) {
    for (Fault fault : inForce) {
      boolean restarts = fault.harm().kills() || fault.harm().spoilsDisk();
      long back = nowNanos + (restarts ? RESTART : 0);
      fault.disabled().forEach(node -> backAt.merge(node, back, Math::max));
    }
    if (!damage.leavesTheCatalog()) {
      catalogBackAt =
          layout.withRole(Role.CATALOG).stream().mapToLong(this::backAt).max().orElseThrow();
    }
    for (Belief belief : beliefs) {
      long listensFrom = Math.max(catalogBackAt, backAt(belief.holder()));
      belief.doubted().addAll(troubled(Role.FILE_NODE));
      inForce.stream()
          .filter(it -> it.harm() == Harm.FULL_DISK)
          .forEach(it -> belief.full().addAll(it.victims()));
      belief.doubted().removeIf(it -> nowNanos - Math.max(listensFrom, backAt(it)) >= NEWS_TRAVELS);
      belief.full().retainAll(belief.doubted());
    }
  }

  private long backAt(Node node) {
    return backAt.getOrDefault(node, Long.MIN_VALUE);
  }

  private Set<Node> troubled(Role role) {
    return inForce.stream()
        .flatMap(it -> it.disabled().stream())
        .filter(it -> it.role() == role)
        .collect(Collectors.toSet());
  }

  private long racksBeside(Belief belief) {
    return layout.withRole(Role.FILE_NODE).stream()
        .filter(it -> !belief.doubted().contains(it))
        .map(Node::rack)
        .distinct()
        .count();
  }
}
