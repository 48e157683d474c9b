package io.refloat.fileservice.repair;

import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.NodeTable;
import io.refloat.fileservice.copysets.Copysets;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The file nodes at one moment.
 *
 * @param givenUp the names of those that have been dead for as long as any node is waited for
 * @param targets those that can take new copies
 * @param isWaiting whether any node is dead but not yet gone
 */
record Fleet(
    NodeTable table,
    Copysets copysets,
    Set<String> givenUp,
    List<NodeRecord> targets,
    boolean isWaiting) {
  static Fleet of(NodeTable table, Copysets copysets, Set<String> givenUp) {
    return new Fleet(
        table,
        copysets,
        givenUp,
        table.all().stream().filter(NodeRecord::takesCopies).toList(),
        table.all().stream()
            .anyMatch(
                node -> !node.alive() && !node.isLeaving() && !givenUp.contains(node.name())));
  }

  boolean isSameAs(NodeTable otherTable, Copysets otherCopysets, Set<String> otherGivenUp) {
    return table.version() == otherTable.version()
        && copysets.version() == otherCopysets.version()
        && givenUp.equals(otherGivenUp);
  }

  List<NodeRecord> named(List<String> names) {
    return names.stream().map(table::named).filter(Objects::nonNull).toList();
  }

  /** Whether it is dead, and repair does not wait for it, as it never does for one that retires. */
  boolean isGone(String name) {
    NodeRecord node = table.named(name);
    return isGivenUp(name) || (node != null && !node.alive() && node.isLeaving());
  }

  /** Whether it has been dead for so long that its copies may be called lost. */
  boolean isGivenUp(String name) {
    return givenUp.contains(name) || table.named(name) == null;
  }

  /** Whether its copies belong elsewhere, because it is gone or is retiring. */
  boolean isOut(String name) {
    NodeRecord node = table.named(name);
    return node == null || node.isLeaving() || givenUp.contains(name);
  }

  int racksOf(List<String> names) {
    return (int) named(names).stream().map(NodeRecord::rack).distinct().count();
  }
}
