package io.refloat.fileservice.catalog.state;

import io.refloat.environment.Feature;
import io.refloat.environment.RackNames;
import io.refloat.fileservice.copysets.Copysets;
import io.refloat.fileservice.copysets.Topology;
import io.refloat.protocol.files.Retirement;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The rules for retiring file nodes. They are checked as a command is applied, so two operators
 * cannot together do what neither may alone.
 */
record Retirements(CatalogState state) {
  /** Writers begin to shun a disk that is fuller. */
  private static final double FULLEST = 0.8;

  /** Changes nothing if it gives a reason why not. */
  Optional<String> begin(List<String> names) {
    Optional<String> refusal = unknownAmong(names);
    // Asked again, it changes nothing, and so has nothing to refuse.
    if (refusal.isEmpty() && !named(names).stream().allMatch(NodeRecord::isLeaving)) {
      refusal = tooFewWithout(names);
    }
    if (refusal.isEmpty()) {
      named(names).stream()
          .filter(node -> !node.isLeaving())
          .forEach(node -> state.setRetirement(node, Retirement.RETIRING));
    }
    return refusal;
  }

  Optional<String> cancel(List<String> names) {
    Optional<String> refusal = unknownAmong(names);
    if (refusal.isEmpty()) {
      named(names).forEach(node -> state.setRetirement(node, Retirement.IN_SERVICE));
    }
    return refusal;
  }

  void finish(String name) {
    NodeRecord node = state.nodes().named(name);
    if (node != null
        && node.retirement() == Retirement.RETIRING
        && state.namespace().usageOf(name).copies() == 0) {
      state.setRetirement(node, Retirement.RETIRED);
    }
  }

  boolean anyIsRetired(List<String> names) {
    return named(names).stream().anyMatch(node -> node.retirement() == Retirement.RETIRED);
  }

  /**
   * A writer that was slow may have put a new segment on a node that has since been switched off.
   * This makes its id unusable, so the writer is told to begin again.
   */
  void refuseIfOnRetired(StoredSegment segment) {
    if (anyIsRetired(segment.nodes())) {
      state.namespace().refuse(segment);
    }
  }

  private Optional<String> unknownAmong(List<String> names) {
    return names.stream()
        .filter(name -> state.nodes().named(name) == null)
        .findFirst()
        .map(name -> "there is no file node '" + name + "'");
  }

  private Optional<String> tooFewWithout(List<String> names) {
    List<NodeRecord> serving = state.nodes().all().stream().filter(it -> !it.isLeaving()).toList();
    List<NodeRecord> left =
        serving.stream().filter(node -> node.alive() && !names.contains(node.name())).toList();
    long racks = Math.min(racksOf(serving), Copysets.SIZE);
    if (left.size() < Copysets.SIZE || racksOf(left) < racks) {
      return Optional.of(
          "that would leave %d live file nodes in %d racks, and the data needs %d in %d: add some first"
              .formatted(left.size(), racksOf(left), Copysets.SIZE, racks));
    }
    Topology topology = agreedTopology();
    int zones = topology.spreadOf(serving.stream().map(NodeRecord::rack)).zones();
    if (VersionCounter.versionIn(state).allows(Feature.RETIREMENT_BY_ZONES)
        && topology.spreadOf(left.stream().map(NodeRecord::rack)).zones() < zones) {
      return Optional.of(
          "the data needs live file nodes in %d zones: add some first".formatted(zones));
    }
    long named = Math.min(zonesOf(serving), state.nodes().topology().zones());
    if (VersionCounter.versionIn(state).allows(Feature.RETIREMENT_KEEPS_NAMED_ZONES)
        && named > 1
        && zonesOf(left) < named) {
      return Optional.of(
          "the data needs live file nodes in %d zones, and one without a zone may be in any: add some first"
              .formatted(named));
    }
    double room = FULLEST * left.stream().mapToDouble(NodeRecord::weight).sum();
    long bytes =
        state.nodes().all().stream()
            .mapToLong(node -> state.namespace().usageOf(node.name()).bytes())
            .sum();
    return bytes > room
        ? Optional.of("the other disks would be over four fifths full: add file nodes first")
        : Optional.empty();
  }

  /** As every member sees it. Released builds count no zones beside a live node that has none. */
  private Topology agreedTopology() {
    boolean countsRetired =
        !VersionCounter.versionIn(state).allows(Feature.ZONES_WITHOUT_RETIRED_NODES);
    List<NodeRecord> counted =
        state.nodes().all().stream()
            .filter(it -> countsRetired || it.retirement() != Retirement.RETIRED)
            .toList();
    return counted.stream().anyMatch(it -> it.alive() && RackNames.zoneOf(it.rack()).isEmpty())
        ? Topology.ONE_ZONE
        : NodeTable.topologyOf(counted);
  }

  private List<NodeRecord> named(List<String> names) {
    return names.stream().map(state.nodes()::named).filter(Objects::nonNull).toList();
  }

  private static long zonesOf(List<NodeRecord> nodes) {
    return nodes.stream()
        .map(it -> RackNames.zoneOf(it.rack()))
        .filter(it -> !it.isEmpty())
        .distinct()
        .count();
  }

  private static long racksOf(List<NodeRecord> nodes) {
    return nodes.stream().map(NodeRecord::rack).distinct().count();
  }
}
