package io.refloat.fileservice.repair;

import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.NodeTable;
import io.refloat.fileservice.copysets.Copysets;
import io.refloat.fileservice.copysets.Spread;
import io.refloat.fileservice.copysets.Topology;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The file nodes at one moment.
 *
 * @param givenUp the names of those that have been dead for as long as any node is waited for
 * @param silent those of them that have not answered a call for as long either
 * @param targets those that can take new copies
 * @param isWaiting whether any node is dead but not yet gone
 * @param zonesUp how many zones have a target, up to three
 */
record FileNodeSnapshot(
    NodeTable table,
    Copysets copysets,
    Set<String> givenUp,
    Set<String> silent,
    List<NodeRecord> targets,
    boolean isWaiting,
    Topology topology,
    int zonesUp) {
  static FileNodeSnapshot of(
      NodeTable table, Copysets copysets, Set<String> givenUp, Set<String> silent) {
    Topology topology = table.topology();
    List<NodeRecord> targets = table.all().stream().filter(NodeRecord::takesCopies).toList();
    return new FileNodeSnapshot(
        table,
        copysets,
        givenUp,
        silent,
        targets,
        table.all().stream()
            .anyMatch(node -> !node.alive() && !node.isLeaving() && !givenUp.contains(node.name())),
        topology,
        topology.spreadOf(targets.stream().map(NodeRecord::rack)).zones());
  }

  boolean isSameAs(
      NodeTable otherTable,
      Copysets otherCopysets,
      Set<String> otherGivenUp,
      Set<String> otherSilent) {
    return table.version() == otherTable.version()
        && copysets.version() == otherCopysets.version()
        && givenUp.equals(otherGivenUp)
        && silent.equals(otherSilent);
  }

  /** The names of the live nodes that were dead in {@code earlier}, or have restarted since. */
  List<String> returnedSince(FileNodeSnapshot earlier) {
    return table.all().stream()
        .filter(node -> node.alive() && !earlier.isRunning(node))
        .map(NodeRecord::name)
        .toList();
  }

  private boolean isRunning(NodeRecord node) {
    NodeRecord known = table.named(node.name());
    return known != null && known.alive() && known.boot() == node.boot();
  }

  List<NodeRecord> named(List<String> names) {
    return names.stream().map(table::named).filter(Objects::nonNull).toList();
  }

  boolean isAlive(String name) {
    NodeRecord node = table.named(name);
    return node != null && node.alive();
  }

  int aliveAmong(Collection<String> names) {
    int alive = 0;
    for (String name : names) {
      alive += isAlive(name) ? 1 : 0;
    }
    return alive;
  }

  /** Whether it is dead, and repair does not wait for it, as it never does for one that retires. */
  boolean isGone(String name) {
    NodeRecord node = table.named(name);
    return node == null || givenUp.contains(name) || (!node.alive() && node.isLeaving());
  }

  /** Whether it has been silent for so long that its copies may be called lost. */
  boolean isSilent(String name) {
    return silent.contains(name) || table.named(name) == null;
  }

  /** Whether its copies belong elsewhere, because it is gone or is retiring. */
  boolean isOut(String name) {
    NodeRecord node = table.named(name);
    return node == null || node.isLeaving() || givenUp.contains(name);
  }

  Spread spreadOf(List<String> names) {
    return topology.spreadOf(named(names).stream().map(NodeRecord::rack));
  }
}
