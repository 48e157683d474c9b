package io.refloat.fileservice.catalog.state;

import java.util.Collection;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every file node that ever registered, by name. Immutable; {@code version} counts the changes. */
public record NodeTable(long version, SortedMap<String, NodeRecord> byName) {
  static final NodeTable EMPTY = new NodeTable(1, Collections.emptySortedMap());

  public Collection<NodeRecord> all() {
    return byName.values();
  }

  public @Nullable NodeRecord named(String name) {
    return byName.get(name);
  }

  NodeTable with(NodeRecord node) {
    var changed = new TreeMap<>(byName);
    return node.equals(changed.put(node.name(), node))
        ? this
        : new NodeTable(version + 1, Collections.unmodifiableSortedMap(changed));
  }
}
