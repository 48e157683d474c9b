package io.refloat.drill.chaos;

import io.refloat.localcluster.Layout;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the faults of one storm have done, and so whether they leave enough to serve with: a
 * coordinator, a server, the catalog, and a good copy of everything.
 */
final class Damage {
  private static final int COPIES = 3;

  private final Layout layout;
  private final Set<Node> restarted = new HashSet<>();
  private final Set<Node> spoilt = new HashSet<>();

  /** Those that took writes while there were too few racks to spread them over three. */
  private final Set<Node> withThinCopies = new HashSet<>();

  private Set<Node> out = Set.of();

  Damage(Layout layout) {
    this.layout = layout;
  }

  /** Takes in the faults that are now in force. It must be told of every change. */
  void update(Collection<Fault> faults) {
    var now = new HashSet<Node>();
    for (Fault fault : faults) {
      Harm harm = fault.harm();
      now.addAll(fault.disabled());
      restarted.addAll(harm.kills() || harm.spoilsDisk() ? fault.victims() : List.of());
      spoilt.addAll(harm.spoilsDisk() ? fault.victims() : List.of());
    }
    out = now;
    List<Node> writable = sound(Role.FILE_NODE);
    if (writable.size() >= 2 && writable.stream().map(Node::rack).distinct().count() < COPIES) {
      withThinCopies.addAll(writable);
    }
  }

  boolean spoiltTheDiskOf(Node node) {
    return spoilt.contains(node);
  }

  boolean leavesEnoughToServe() {
    return !sound(Role.COORDINATOR).isEmpty()
        && !sound(Role.SERVER).isEmpty()
        && leavesTheCatalog()
        && leavesEveryFile();
  }

  /** A member that was restarted joins only once it hears more than half of the others. */
  boolean leavesTheCatalog() {
    List<Node> sound = sound(Role.CATALOG);
    int members = layout.catalog().size();
    long spoiltAndUp = sound.stream().filter(spoilt::contains).count();
    return sound.size() - spoiltAndUp > members / 2 + 1
        || sound.stream().filter(member -> !restarted.contains(member)).count() > members / 2
        || sound.size() == members;
  }

  /**
   * Sealing a segment takes one copy whose node has not been restarted, or else two copies. What
   * was written while under three racks were sound has only two. A spare that was never written to
   * needs none.
   */
  private boolean leavesEveryFile() {
    List<Node> all = layout.withRole(Role.FILE_NODE);
    List<Node> trusted = sound(Role.FILE_NODE).stream().filter(n -> !spoilt.contains(n)).toList();
    boolean allWitnesses = trusted.stream().noneMatch(restarted::contains);
    boolean thinCopies = !trusted.containsAll(withThinCopies);
    int surviving = (thinCopies ? COPIES - 1 : COPIES) - (all.size() - trusted.size());
    return sound(Role.FILE_NODE).size() == all.size()
        || (trusted.size() >= 2 && surviving >= (allWitnesses ? 1 : 2));
  }

  private List<Node> sound(Role role) {
    return layout.withRole(role).stream().filter(node -> !out.contains(node)).toList();
  }
}
