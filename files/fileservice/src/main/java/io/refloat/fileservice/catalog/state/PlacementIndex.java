package io.refloat.fileservice.catalog.state;

import static java.util.Objects.requireNonNull;

import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.copysets.Copysets;
import io.refloat.fileservice.segment.CopyDigests;
import io.refloat.fileservice.segment.SegmentId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The sealed segments that are not empty, by {@link Placement}, and a digest of each node's. No
 * snapshot holds it. Not thread-safe.
 */
final class PlacementIndex {
  private final Map<List<String>, Group> groups = new HashMap<>();
  private final Map<String, OnNode> byNode = new HashMap<>();

  /** Those on too few nodes. */
  private final Set<Group> narrow = new LinkedHashSet<>();

  private static final class Group {
    final List<String> nodes;
    final List<OnNode> holders;
    final Map<SegmentId, Sealed> segments = new HashMap<>();
    long bytes;

    Group(List<String> nodes, List<OnNode> holders) {
      this.nodes = nodes;
      this.holders = holders;
    }

    Placement describe() {
      return new Placement(nodes, segments.size(), bytes);
    }
  }

  private static final class OnNode {
    final Set<Group> groups = new LinkedHashSet<>();
    final long[] digests = new long[CopyDigests.SLICES];
  }

  void add(Sealed segment) {
    Group group = groups.computeIfAbsent(segment.nodes(), this::newGroup);
    group.segments.put(segment.id(), segment);
    count(segment, group, 1);
  }

  void remove(Sealed segment) {
    Group group = requireNonNull(groups.get(segment.nodes()));
    group.segments.remove(segment.id());
    count(segment, group, -1);
    if (group.segments.isEmpty()) {
      groups.remove(group.nodes);
      narrow.remove(group);
      group.holders.forEach(holder -> holder.groups.remove(group));
    }
  }

  List<Placement> all() {
    return groups.values().stream().map(Group::describe).toList();
  }

  /** Those with one of the nodes, and those on fewer nodes than a copyset has. */
  List<Placement> narrowOrWithAny(Predicate<String> node) {
    return Stream.concat(narrow.stream(), groupsWithAny(node))
        .distinct()
        .map(Group::describe)
        .toList();
  }

  List<Sealed> segmentsOn(List<String> nodes) {
    Group group = groups.get(nodes);
    return group == null ? List.of() : new ArrayList<>(group.segments.values());
  }

  List<Sealed> segmentsWith(String node) {
    var found = new ArrayList<Sealed>();
    groupsWithAny(node::equals).forEach(group -> found.addAll(group.segments.values()));
    return found;
  }

  long[] digestsOf(String node) {
    OnNode known = byNode.get(node);
    return known == null ? new long[CopyDigests.SLICES] : known.digests.clone();
  }

  private Stream<Group> groupsWithAny(Predicate<String> node) {
    return byNode.entrySet().stream()
        .filter(it -> node.test(it.getKey()))
        .flatMap(it -> it.getValue().groups.stream());
  }

  private Group newGroup(List<String> nodes) {
    var group =
        new Group(
            nodes,
            nodes.stream().map(it -> byNode.computeIfAbsent(it, _ -> new OnNode())).toList());
    group.holders.forEach(holder -> holder.groups.add(group));
    if (nodes.size() < Copysets.SIZE) {
      narrow.add(group);
    }
    return group;
  }

  private static void count(Sealed segment, Group group, int sign) {
    long length = segment.frames().length();
    group.bytes += sign * length;
    long digest = sign * CopyDigests.of(segment.id(), length);
    for (OnNode holder : group.holders) {
      holder.digests[CopyDigests.sliceOf(segment.id())] += digest;
    }
  }
}
