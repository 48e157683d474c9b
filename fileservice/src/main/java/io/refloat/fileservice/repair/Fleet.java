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
 * @param gone the names of the dead ones that are no longer waited for, so that their copies do not
 *     count
 * @param targets those that can take new copies
 * @param isWaiting whether any node is dead but not yet gone
 */
record Fleet(
    NodeTable table,
    Copysets copysets,
    Set<String> gone,
    List<NodeRecord> targets,
    boolean isWaiting) {
  static Fleet of(NodeTable table, Copysets copysets, Set<String> gone) {
    return new Fleet(
        table,
        copysets,
        gone,
        table.all().stream().filter(NodeRecord::takesCopies).toList(),
        table.all().stream().anyMatch(node -> !node.alive() && !gone.contains(node.name())));
  }

  boolean isSameAs(NodeTable otherTable, Copysets otherCopysets, Set<String> otherGone) {
    return table.version() == otherTable.version()
        && copysets.version() == otherCopysets.version()
        && gone.equals(otherGone);
  }

  List<NodeRecord> named(List<String> names) {
    return names.stream().map(table::named).filter(Objects::nonNull).toList();
  }

  boolean isGone(String name) {
    return gone.contains(name) || table.named(name) == null;
  }

  /** Whether its copies belong elsewhere, because it is gone or is retiring. */
  boolean isOut(String name) {
    NodeRecord node = table.named(name);
    return node == null || node.isLeaving() || gone.contains(name);
  }

  int racksOf(List<String> names) {
    return (int) named(names).stream().map(NodeRecord::rack).distinct().count();
  }
}
