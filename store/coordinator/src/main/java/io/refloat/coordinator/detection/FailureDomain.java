package io.refloat.coordinator.detection;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A rack or a machine: nodes that fail together. Guarded as its {@link DomainDetector} is. */
final class FailureDomain {
  final String name;
  final String rack;
  final List<ProbedNode> members = new ArrayList<>();

  /** Empty in a machine. */
  final List<FailureDomain> machines = new ArrayList<>();

  @Nullable DomainSilence silence;

  /** The longest silence, in rounds, that it has come back from though a verdict was due. */
  int longestStall;

  /** The round in which it last came back from one. */
  long stalledAt;

  /** The lengths of its recent suspicious silences without a verdict, by the round of their end. */
  final NavigableMap<Long, Integer> harmlessSilences = new TreeMap<>();

  /** Which of a rack's machines, or of a machine's nodes, was last probed in turn. */
  int turn;

  FailureDomain(String name, String rack) {
    this.name = name;
    this.rack = rack;
  }

  boolean isRack() {
    return name.equals(rack);
  }

  /** Whether a node that used to answer has missed its last probe. */
  boolean isInDoubt() {
    return any(it -> it.isAwaited() && it.isPresent());
  }

  boolean any(Predicate<ProbedNode> condition) {
    for (ProbedNode member : members) {
      if (condition.test(member)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public String toString() {
    return (isRack() ? "rack " : "machine ") + name;
  }
}
