package io.refloat.fileservice.catalog.state;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** All that the catalog replicates. One thread changes it, and any thread may read it. */
public final class CatalogState {
  private final Namespace namespace;
  private final Map<String, Generation> generations = new ConcurrentHashMap<>();
  private volatile NodeTable nodes;

  /** A catalog that holds nothing. */
  public CatalogState() {
    this(new IdRegister(0, 0, 0), NodeTable.EMPTY, Map.of());
  }

  CatalogState(IdRegister ids, NodeTable nodes, Map<String, Generation> generations) {
    this.namespace = new Namespace(ids);
    this.nodes = nodes;
    this.generations.putAll(generations);
  }

  public Namespace namespace() {
    return namespace;
  }

  public NodeTable nodes() {
    return nodes;
  }

  public long generation(String counter) {
    Generation generation = generations.get(counter);
    return generation == null ? 0 : generation.value();
  }

  Map<String, Generation> generations() {
    return new TreeMap<>(generations);
  }

  boolean advanceGeneration(String counter, long expected, long caller) {
    var next = new Generation(expected + 1, caller);
    if (generation(counter) == expected) {
      generations.put(counter, next);
    }
    return next.equals(generations.get(counter));
  }

  void recordNode(NodeRecord node) {
    NodeRecord before = nodes.named(node.name());
    nodes = nodes.with(node);
    if (before != null && before.boot() != node.boot()) {
      namespace.abandonOpenSegmentsOn(node.name());
    }
  }

  /** A counter's value, and who raised it to that. */
  record Generation(long value, long winner) {}
}
