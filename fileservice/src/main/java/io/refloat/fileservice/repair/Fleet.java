package io.refloat.fileservice.repair;

import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.NodeTable;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The file nodes at one moment.
 *
 * @param gone the names of those that have been dead for so long that their copies no longer count
 * @param targets those that can take new copies
 */
record Fleet(NodeTable table, Set<String> gone, List<NodeRecord> targets) {
  static Fleet of(NodeTable table, Set<String> gone) {
    return new Fleet(table, gone, table.all().stream().filter(NodeRecord::takesCopies).toList());
  }

  List<NodeRecord> named(List<String> names) {
    return names.stream().map(table::named).filter(Objects::nonNull).toList();
  }

  boolean isGone(String name) {
    return gone.contains(name) || table.named(name) == null;
  }
}
