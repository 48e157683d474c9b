package io.refloat.fileservice.catalog.state;

import io.refloat.fileservice.copysets.Copysets;
import io.refloat.protocol.files.RepairSettings;
import io.refloat.protocol.files.Retirement;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** All that the catalog replicates. One thread changes it, and any thread may read it. */
public final class CatalogState {
  /** The counter that rises when a log is given up whose writer no fence could reach. */
  public static final String LOGS_GIVEN_UP = "given-up/logs";

  private final Namespace namespace;
  private final Map<String, Generation> generations = new ConcurrentHashMap<>();
  private final Map<String, Absence> absences = new ConcurrentHashMap<>();
  private final UnheardCopies unheard = new UnheardCopies();
  private volatile NodeTable nodes;
  private volatile Copysets copysets = Copysets.NONE;
  private volatile RepairPolicy repairPolicy = RepairPolicy.DEFAULT;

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

  public UnheardCopies unheard() {
    return unheard;
  }

  public NodeTable nodes() {
    return nodes;
  }

  public Copysets copysets() {
    return copysets;
  }

  public RepairPolicy repairPolicy() {
    return repairPolicy;
  }

  /**
   * For how long a node has been dead while the catalog had a leader. Leaders count this into the
   * log, so it needs no clock, goes on under the next one, and stands still in a power cut.
   */
  public Duration absenceOf(String node) {
    return absence(node).length();
  }

  /** The last part of its absence, in which it has not answered the leader's calls either. */
  public Duration silenceOf(String node) {
    Absence absence = absence(node);
    return absence.length().minus(absence.answeredAt());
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
    if (node.alive()) {
      absences.remove(node.name());
    }
    nodes = nodes.with(nodes.withKnownRetirement(node));
    if (before != null && before.boot() != node.boot()) {
      namespace.abandonOpenSegmentsOn(node.name());
    }
  }

  void setCopysets(Copysets table) {
    copysets = table;
  }

  void setRetirement(NodeRecord node, Retirement stage) {
    nodes = nodes.with(node.with(stage));
  }

  void setRepair(RepairSettings change) {
    repairPolicy = repairPolicy.with(change);
  }

  void addAbsence(String node, Duration more) {
    Absence known = absence(node);
    absences.put(node, new Absence(known.length().plus(more), known.answeredAt()));
  }

  void endSilence(String node) {
    absences.computeIfPresent(node, (_, known) -> new Absence(known.length(), known.length()));
  }

  private Absence absence(String node) {
    return absences.getOrDefault(node, new Absence(Duration.ZERO, Duration.ZERO));
  }

  private record Absence(Duration length, Duration answeredAt) {}

  /** A counter's value, and who raised it to that. */
  record Generation(long value, long winner) {}
}
