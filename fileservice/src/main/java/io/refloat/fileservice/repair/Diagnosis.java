package io.refloat.fileservice.repair;

import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.Draw;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * What is wrong with the copies of one sealed segment, and what to do about it next.
 *
 * @param suspects nodes whose copy may be missing, short or corrupt
 * @param mendingFails whether those nodes have been asked in vain to mend their copies
 */
record Diagnosis(Sealed segment, Fleet fleet, Set<String> suspects, boolean mendingFails) {
  static final int COPIES = 3;

  /** The quick test that nearly every segment passes: empty, or alive on three racks. */
  static boolean isPlainlyHealthy(Sealed segment, Fleet fleet) {
    var racks = new ArrayList<String>(COPIES);
    for (String name : segment.nodes()) {
      NodeRecord node = fleet.table().named(name);
      if (node != null && node.alive() && !racks.contains(node.rack())) {
        racks.add(node.rack());
      }
    }
    return racks.size() >= COPIES || segment.frames().isEmpty();
  }

  int soundCopies() {
    return sound().size();
  }

  /** Nothing if all is well, or if nothing can be done until the fleet changes. */
  Optional<Remedy> remedy(RandomGenerator random) {
    if (segment.frames().isEmpty() || alive().isEmpty()) {
      return Optional.empty();
    }
    return mendingFails
        ? addCopy(random).or(this::mendInPlace)
        : mendInPlace().or(() -> addCopy(random)).or(() -> spreadOut(random));
  }

  /** Changes no list, so a suspicion that was wrong or is out of date costs only a read. */
  private Optional<Remedy> mendInPlace() {
    return alive().stream()
        .filter(node -> suspects.contains(node.name()) && node.writable())
        .findFirst()
        .map(node -> new Remedy(segment, urgency(), node, sourcesFor(node), segment.nodes()));
  }

  private Optional<Remedy> addCopy(RandomGenerator random) {
    List<NodeRecord> counted = counted();
    if (counted.size() >= COPIES) {
      return Optional.empty();
    }
    return target(node -> isNewRack(node, counted), random)
        .or(() -> target(node -> true, random))
        .map(target -> copyTo(target, counted));
  }

  private Optional<Remedy> spreadOut(RandomGenerator random) {
    List<NodeRecord> sound = sound();
    var onePerRack = new ArrayList<NodeRecord>();
    for (NodeRecord node : sound) {
      if (isNewRack(node, onePerRack)) {
        onePerRack.add(node);
      }
    }
    if (sound.size() < COPIES || onePerRack.size() >= COPIES) {
      return Optional.empty();
    }
    return target(node -> isNewRack(node, sound), random).map(node -> copyTo(node, onePerRack));
  }

  /** Others stay listed while there is room, because even a node that is gone may come back. */
  private Remedy copyTo(NodeRecord target, List<NodeRecord> kept) {
    List<String> after =
        Stream.concat(
                Stream.concat(kept.stream(), Stream.of(target)).map(NodeRecord::name),
                segment.nodes().stream().sorted(Comparator.comparing(fleet::isGone)))
            .distinct()
            .limit(COPIES)
            .toList();
    return new Remedy(segment, urgency(), target, sourcesFor(target), after);
  }

  private Urgency urgency() {
    return switch (soundCopies()) {
      case 0, 1 -> Urgency.LAST_COPY;
      case 2 -> Urgency.MISSING_COPY;
      default -> Urgency.SHARED_RACK;
    };
  }

  /** The copies that need no replacing. A node is waited for unless only one copy is left. */
  private List<NodeRecord> counted() {
    List<NodeRecord> sound = sound();
    return fleet.named(segment.nodes()).stream()
        .filter(
            node ->
                sound.contains(node)
                    || (!node.alive() && !fleet.isGone(node.name()) && sound.size() > 1))
        .toList();
  }

  private Optional<NodeRecord> target(Predicate<NodeRecord> wanted, RandomGenerator random) {
    List<NodeRecord> candidates =
        fleet.targets().stream()
            .filter(wanted.and(node -> !segment.nodes().contains(node.name())))
            .toList();
    return candidates.isEmpty()
        ? Optional.empty()
        : Optional.of(Draw.leaningToRoom(candidates, NodeRecord::tight, random));
  }

  /**
   * The sound copies take turns at coming first. Suspects come last, but do come: each may have the
   * part that another lacks.
   */
  private List<NodeRecord> sourcesFor(NodeRecord target) {
    var inTurn = new ArrayList<>(alive());
    Collections.rotate(inTurn, Long.hashCode(segment.id().random()));
    return inTurn.stream()
        .filter(node -> !node.equals(target))
        .sorted(Comparator.comparing(node -> suspects.contains(node.name())))
        .toList();
  }

  private List<NodeRecord> alive() {
    return fleet.named(segment.nodes()).stream().filter(NodeRecord::alive).toList();
  }

  private List<NodeRecord> sound() {
    return alive().stream().filter(node -> !suspects.contains(node.name())).toList();
  }

  private static boolean isNewRack(NodeRecord node, List<NodeRecord> others) {
    return others.stream().noneMatch(other -> other.rack().equals(node.rack()));
  }
}
