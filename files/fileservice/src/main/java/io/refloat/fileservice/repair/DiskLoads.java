package io.refloat.fileservice.repair;

import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.storage.StorageSpace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * How full each disk will be once the moves that are planned have been made, and so where a segment
 * should go. A disk's <em>fill</em> is the part of it that listed copies take.
 */
final class DiskLoads {
  /** A copy is moved only to a disk whose fill is lower by this part of the mean. */
  private static final double TOLERANCE = 0.05;

  /** Nor for less than this part of a disk, so a cluster that is all but empty moves nothing. */
  private static final double LEAST_TOLERANCE = 1e-4;

  /** Nothing is moved for the sake of a disk that is within so many tolerances of the mean. */
  private static final double SLACK = 1.5;

  private static final int DRAWS = 8;

  private final FileNodeSnapshot fleet;
  private final Map<String, Load> loads = new LinkedHashMap<>();
  private final List<Load> emptier;
  private final double tolerance;
  private final double mean;

  private static final class Load {
    final NodeRecord node;
    double fill;

    Load(NodeRecord node, long bytes) {
      this.node = node;
      this.fill = bytes / node.weight();
    }
  }

  DiskLoads(FileNodeSnapshot fleet, Namespace namespace) {
    this.fleet = fleet;
    for (NodeRecord node : fleet.table().all()) {
      if (node.alive() && !node.isLeaving()) {
        loads.put(node.name(), new Load(node, namespace.usageOf(node.name()).bytes()));
      }
    }
    this.mean = loads.values().stream().mapToDouble(load -> load.fill).average().orElse(0);
    this.tolerance = Math.max(TOLERANCE * mean, LEAST_TOLERANCE);
    List<Load> far = loads.values().stream().filter(this::isTooEmpty).toList();
    this.emptier =
        far.isEmpty() ? loads.values().stream().filter(load -> load.fill < mean).toList() : far;
  }

  /** Beyond the slack, so that disks which have just been evened out are left alone for long. */
  boolean areUneven() {
    return loads.values().stream().anyMatch(load -> Math.abs(load.fill - mean) > 2 * tolerance);
  }

  /**
   * For a segment that is in no copyset: of those that take the fewest copies to reach, the
   * emptiest.
   */
  Optional<List<String>> nearestCopyset(Sealed segment) {
    return fleet.copysets().nearest(segment.nodes(), it -> canMove(segment, it)).stream()
        .max(Comparator.comparingDouble(copyset -> gainPerCopy(segment, copyset)));
  }

  /**
   * The best of a few draws, if going there evens out the disks enough for each copy that it takes.
   */
  Optional<List<String>> emptierCopyset(Sealed segment, RandomGenerator random) {
    boolean mustLeave = loadsOf(segment.nodes(), List.of()).stream().anyMatch(this::isTooFull);
    if (emptier.isEmpty() || !(mustLeave || emptier.stream().anyMatch(this::isTooEmpty))) {
      return Optional.empty();
    }
    var drawn = new ArrayList<List<String>>();
    for (int i = 0; i < DRAWS; i++) {
      String needy = emptier.get(random.nextInt(emptier.size())).node.name();
      String holder = segment.nodes().get(i % segment.nodes().size());
      for (String node : List.of(needy, holder)) {
        fleet.copysets().draw(List.of(node), _ -> true, random).ifPresent(drawn::add);
      }
    }
    return drawn.stream()
        .filter(
            copyset ->
                loadsOf(segment.nodes(), copyset).stream().anyMatch(this::isTooFull)
                    || loadsOf(copyset, segment.nodes()).stream().anyMatch(this::isTooEmpty))
        .filter(copyset -> gainPerCopy(segment, copyset) > tolerance && canMove(segment, copyset))
        .max(Comparator.comparingDouble(copyset -> gainPerCopy(segment, copyset)));
  }

  /** Counts a move as made, and returns the bytes that it will copy. */
  long plan(Sealed segment, List<String> copyset) {
    long length = segment.frames().length();
    loadsOf(segment.nodes(), copyset).forEach(load -> load.fill -= length / load.node.weight());
    List<Load> added = loadsOf(copyset, segment.nodes());
    added.forEach(load -> load.fill += length / load.node.weight());
    return added.size() * length;
  }

  private boolean isTooFull(Load load) {
    return load.fill - mean > SLACK * tolerance;
  }

  private boolean isTooEmpty(Load load) {
    return mean - load.fill > SLACK * tolerance;
  }

  /**
   * Never into fewer racks, nor onto a disk that is running out of room or is tighter than those
   * left.
   */
  private boolean canMove(Sealed segment, List<String> copyset) {
    if (!loads.keySet().containsAll(copyset) || !loads.keySet().containsAll(segment.nodes())) {
      return false;
    }
    boolean leavesTight =
        loadsOf(segment.nodes(), copyset).stream().anyMatch(it -> it.node.tight());
    return loadsOf(copyset, segment.nodes()).stream()
            .map(load -> load.node)
            .allMatch(
                node ->
                    node.takesCopies()
                        && node.space().equals(StorageSpace.AMPLE)
                        && (leavesTight || !node.tight()))
        && !fleet.spreadOf(copyset).isBelow(fleet.spreadOf(segment.nodes()));
  }

  /**
   * By how much the disks that are left are fuller than those that are taken, half way through the
   * move. If that is above 0 the variance of the fills falls, so moves cannot go round in circles.
   */
  private double gainPerCopy(Sealed segment, List<String> copyset) {
    double half = segment.frames().length() / 2.0;
    double gain = 0;
    for (Load left : loadsOf(segment.nodes(), copyset)) {
      gain += left.fill - half / left.node.weight();
    }
    List<Load> taken = loadsOf(copyset, segment.nodes());
    for (Load load : taken) {
      gain -= load.fill + half / load.node.weight();
    }
    return taken.isEmpty() ? 0 : gain / taken.size();
  }

  private List<Load> loadsOf(List<String> nodes, List<String> except) {
    var found = new ArrayList<Load>(nodes.size());
    for (String node : nodes) {
      Load load = except.contains(node) ? null : loads.get(node);
      if (load != null) {
        found.add(load);
      }
    }
    return found;
  }
}
