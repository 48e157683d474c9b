package io.refloat.fileservice.repair;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.NodeTable;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Whose disk to compare with the catalog, and when: at once after a start of the node or the
 * leader, or a spell of silence; again a little later, for what was in flight then; and otherwise
 * every ten minutes. Thread-safe.
 */
final class InventorySchedule {
  private static final Duration ROUTINE = Duration.ofMinutes(10);
  private static final Duration LATEST_FOLLOW_UP = Duration.ofSeconds(30);
  private static final Backoff RETRIES = new Backoff(Duration.ofMillis(200), LATEST_FOLLOW_UP);

  private final Duration followUp;
  private final Environment environment;
  private final Map<String, Turn> turns = new HashMap<>();
  private final Map<String, Long> surplusDueNanos = new LinkedHashMap<>();
  private boolean straysWanted;

  /**
   * The next inventory of one run of a node, of which {@code known} says whether it has had one.
   */
  private static final class Turn {
    final long boot;
    boolean known;
    int failures;
    int lostBuckets;
    long dueNanos;

    Turn(long boot, long dueNanos) {
      this.boot = boot;
      this.dueNanos = dueNanos;
    }
  }

  InventorySchedule(Duration replaceAfter, Environment environment) {
    this.followUp = Collections.min(List.of(replaceAfter, LATEST_FOLLOW_UP));
    this.environment = environment;
  }

  /** Up to {@code limit} nodes whose turn has come. Each must then be reported done or failed. */
  synchronized List<NodeRecord> takeDue(NodeTable table, int limit) {
    table.all().stream().filter(node -> !node.alive()).forEach(node -> turns.remove(node.name()));
    List<NodeRecord> due =
        table.all().stream()
            .filter(node -> node.alive() && environment.nanos() - turnOf(node).dueNanos >= 0)
            .sorted(Comparator.comparing(node -> turnOf(node).known))
            .limit(limit)
            .toList();
    due.forEach(node -> turnOf(node).dueNanos = environment.nanos() + ROUTINE.toNanos());
    return due;
  }

  synchronized void done(NodeRecord node) {
    Turn turn = turnOf(node);
    if (!turn.known) {
      turn.dueNanos = environment.nanos() + followUp.toNanos();
    }
    turn.known = true;
    turn.failures = 0;
  }

  synchronized void failed(NodeRecord node) {
    Turn turn = turnOf(node);
    turn.dueNanos = environment.nanos() + RETRIES.after(++turn.failures).toNanos();
  }

  /** A count that has risen is as bad as a restart. */
  synchronized void noteLostBuckets(NodeRecord node, int count) {
    Turn turn = turnOf(node);
    if (count > turn.lostBuckets) {
      turn.lostBuckets = count;
      turn.known = false;
      turn.dueNanos = environment.nanos();
    }
  }

  /** The node holds a copy that is no longer listed there. Readers get a while to learn of that. */
  synchronized void hasSurplus(String node) {
    surplusDueNanos.putIfAbsent(node, environment.nanos() + followUp.toNanos());
  }

  /** Some segment has no sound copy, so every live node is soon asked what it holds unlisted. */
  synchronized void lookForStrays() {
    straysWanted = true;
  }

  /** The live nodes that are due to be rid of surplus. */
  synchronized List<NodeRecord> takeSurplusDue(NodeTable table) {
    if (straysWanted) {
      straysWanted = false;
      table.all().forEach(node -> hasSurplus(node.name()));
    }
    List<String> due =
        surplusDueNanos.entrySet().stream()
            .filter(node -> environment.nanos() - node.getValue() >= 0)
            .map(Map.Entry::getKey)
            .toList();
    due.forEach(surplusDueNanos::remove);
    return due.stream().map(table::named).filter(node -> node != null && node.alive()).toList();
  }

  /** From the time until a follow-up to that between routine inventories. */
  Backoff betweenRounds() {
    return new Backoff(Collections.max(List.of(followUp, RETRIES.after(1))), ROUTINE);
  }

  synchronized boolean knowsEveryLiveNode(NodeTable table) {
    return table.all().stream().filter(NodeRecord::alive).allMatch(node -> turnOf(node).known);
  }

  /** Those that have had an inventory since they last started or were silent. */
  synchronized Set<String> knownLiveNodes(NodeTable table) {
    return table.all().stream()
        .filter(node -> node.alive() && turnOf(node).known)
        .map(NodeRecord::name)
        .collect(Collectors.toSet());
  }

  private Turn turnOf(NodeRecord node) {
    Turn turn = turns.get(node.name());
    if (turn == null || turn.boot != node.boot()) {
      turn = new Turn(node.boot(), environment.nanos());
      turns.put(node.name(), turn);
    }
    return turn;
  }
}
