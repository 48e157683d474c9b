package io.refloat.fileservice.repair;

import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.copysets.Copysets;
import io.refloat.fileservice.segment.NodeTieBreak;
import io.refloat.protocol.files.Retirement;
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
 * What is wrong with the copies of one sealed segment, and what to do about it next. No step leaves
 * it with fewer sound copies, and none that is made by choice leaves it in fewer racks or zones.
 *
 * @param slow the nodes that get a new copy only if no other is as well placed
 */
record RepairPlanner(
    Sealed segment, FileNodeSnapshot fleet, CopyObservations evidence, Set<String> slow) {
  static final int COPIES = 3;

  private static final int FAILURES_BEFORE_LEAVING_A_NODE = 3;

  RepairPlanner(Sealed segment, FileNodeSnapshot fleet, CopyObservations evidence) {
    this(segment, fleet, evidence, Set.of());
  }

  /**
   * The quick test that nearly every placement passes: alive and staying on three racks, in as many
   * zones as are up.
   */
  static boolean isPlainlyHealthy(List<String> nodes, FileNodeSnapshot fleet) {
    var racks = new ArrayList<String>(COPIES);
    for (String name : nodes) {
      NodeRecord node = fleet.table().named(name);
      if (node != null && node.alive() && !node.isLeaving() && !racks.contains(node.rack())) {
        racks.add(node.rack());
      }
    }
    return racks.size() == Math.max(COPIES, nodes.size())
        && (fleet.zonesUp() <= 1
            || fleet.topology().spreadOf(racks.stream()).zones() >= fleet.zonesUp());
  }

  /**
   * Whether two of three nodes are alive and the third is waited for. There is then no remedy for a
   * segment on them, unless something has been found out about its copies.
   */
  static boolean isOnlyWaiting(List<String> nodes, FileNodeSnapshot fleet) {
    return nodes.size() == COPIES
        && fleet.aliveAmong(nodes) == COPIES - 1
        && nodes.stream().noneMatch(fleet::isGone);
  }

  int soundCopies() {
    return sound().size();
  }

  /**
   * Whether each node that might have it has been silent for the whole wait, or has itself said
   * that it has no good copy. That a live node does not answer proves nothing.
   */
  boolean isLost() {
    return !segment.frames().isEmpty()
        && Stream.of(segment.nodes(), List.copyOf(evidence.strays()))
            .flatMap(names -> fleet.named(names).stream())
            .allMatch(node -> fleet.isSilent(node.name()) || evidence.lacking().contains(node));
  }

  /** Nothing if all is well, or if nothing can be done until the fleet changes. */
  Optional<RepairTask> remedy(RandomGenerator random) {
    if (segment.frames().isEmpty() || (alive().isEmpty() && lastResorts().isEmpty())) {
      return Optional.empty();
    }
    Optional<RepairTask> listing = listStray().filter(_ -> alive().isEmpty() || isLost());
    if (listing.isPresent()) {
      return listing;
    }
    // Every other try, so that each doubtful copy still gets its turn.
    if (keepsFailing() && evidence.failures() % 2 == 1 && !doubtful().isEmpty()) {
      return addCopy(random).or(this::verifyNext);
    }
    return verifyNext()
        .or(() -> addCopy(random))
        .or(() -> spreadOut(random))
        .or(this::unlistExtra)
        .or(this::verifyForStrays);
  }

  /**
   * Whether that node's copy would outlast a loss of a rack or zone that the listed ones might not.
   */
  boolean wouldWidenSpread(String node) {
    List<String> with = Stream.concat(segment.nodes().stream(), Stream.of(node)).toList();
    return fleet.spreadOf(segment.nodes()).isBelow(fleet.spreadOf(with));
  }

  /** The listed copies may all have rotted unseen, so one is read before a stray is deleted. */
  private Optional<RepairTask> verifyForStrays() {
    if (strays().isEmpty() || evidence.verified() || soundCopies() < COPIES) {
      return Optional.empty();
    }
    NodeRecord node = sound().get(Math.floorMod(segment.id().random(), soundCopies()));
    return Optional.of(new RepairTask(segment, urgency(), node, sourcesFor(node), segment.nodes()));
  }

  /**
   * Readers ask only listed nodes, and a stray may have a part that none of those can give. They
   * verify what they read, so they need not wait for repair to read it all.
   */
  private Optional<RepairTask> listStray() {
    return strays().stream()
        .filter(node -> node.retirement() != Retirement.RETIRED)
        .findFirst()
        .map(
            node -> {
              List<String> after =
                  Stream.concat(segment.nodes().stream(), Stream.of(node.name())).toList();
              return new RepairTask(segment, RepairPriority.UNREADABLE, node, List.of(), after);
            });
  }

  /** The next step towards lying on {@code copyset}, if the segment lacks nothing. */
  Optional<RepairTask> moveTo(List<String> copyset) {
    if (soundCopies() < Math.max(COPIES, segment.nodes().size())) {
      return Optional.empty();
    }
    RepairPriority urgency =
        fleet.copysets().contains(segment.nodes())
            ? RepairPriority.UNEVEN_DISKS
            : RepairPriority.OUTSIDE_COPYSETS;
    for (NodeRecord target : fleet.named(copyset)) {
      if (target.takesCopies() && !segment.nodes().contains(target.name())) {
        return segment.nodes().stream()
            .filter(node -> !copyset.contains(node))
            .map(left -> replacing(left, target.name()))
            .filter(this::losesNoSpread)
            .findFirst()
            .map(after -> new RepairTask(segment, urgency, target, sourcesFor(target), after));
      }
    }
    return Optional.empty();
  }

  /**
   * The doubtful copies take turns, so that a slow node hides no other. A suspect is mended in
   * place, so a suspicion that was wrong or is out of date costs only a read.
   */
  private Optional<RepairTask> verifyNext() {
    List<NodeRecord> doubtful = doubtful();
    if (doubtful.isEmpty()) {
      return Optional.empty();
    }
    int turn = keepsFailing() ? evidence.failures() / 2 : evidence.failures();
    NodeRecord node = doubtful.get(turn % doubtful.size());
    return Optional.of(
        isSuspect(node)
            ? new RepairTask(segment, urgency(), node, sourcesFor(node), segment.nodes())
            : copyTo(node, counted()));
  }

  /** The suspects that could be mended, and the strays if there is nothing better. */
  private List<NodeRecord> doubtful() {
    return Stream.concat(
            sound().isEmpty() ? strays().stream() : Stream.empty(),
            alive().stream().filter(node -> isSuspect(node) && node.writable()))
        .toList();
  }

  /** Whether the obvious remedy has been tried in vain, so that another node should be. */
  private boolean keepsFailing() {
    return evidence.failures() >= FAILURES_BEFORE_LEAVING_A_NODE;
  }

  private Optional<RepairTask> addCopy(RandomGenerator random) {
    List<NodeRecord> counted = counted();
    if (counted.size() >= COPIES) {
      return Optional.empty();
    }
    return inNewZone(counted, random)
        .or(() -> target(counted, node -> isNewRack(node, counted), random))
        .or(() -> target(counted, node -> true, random))
        .map(target -> copyTo(target, counted))
        .filter(remedy -> soundCopies() < COPIES || losesNoSpread(remedy.nodesAfter()));
  }

  private Optional<RepairTask> spreadOut(RandomGenerator random) {
    List<NodeRecord> staying = staying();
    List<NodeRecord> onePerRack = onePerRack(staying);
    if (staying.size() < COPIES) {
      return Optional.empty();
    }
    List<NodeRecord> kept = onePerRack.stream().limit(COPIES - 1).toList();
    Optional<NodeRecord> target = Optional.empty();
    if (fleet.spreadOf(names(staying)).zones() < fleet.zonesUp()) {
      target = inNewZone(kept, random);
    } else if (onePerRack.size() < COPIES) {
      target = target(kept, node -> isNewRack(node, staying), random);
    }
    return target.map(node -> copyTo(node, kept));
  }

  private Optional<NodeRecord> inNewZone(List<NodeRecord> kept, RandomGenerator random) {
    return fleet.spreadOf(names(kept)).zones() < fleet.topology().zones()
        ? target(kept, node -> isNewZone(node, kept), random)
        : Optional.empty();
  }

  /** A writer can list a fourth copy. One of the three that stay is verified before it goes. */
  private Optional<RepairTask> unlistExtra() {
    List<NodeRecord> staying = staying();
    if (segment.nodes().size() <= COPIES || staying.size() < COPIES) {
      return Optional.empty();
    }
    List<NodeRecord> kept = onePerRack(staying);
    List<String> after =
        Stream.concat(kept.stream(), staying.stream())
            .map(NodeRecord::name)
            .distinct()
            .limit(COPIES)
            .toList();
    NodeRecord first = kept.getFirst();
    return Optional.of(new RepairTask(segment, urgency(), first, sourcesFor(first), after))
        .filter(_ -> losesNoSpread(after));
  }

  /**
   * Others stay listed while there is room, because even a node that is gone may come back. Of
   * those that retire, one that adds no rack goes first.
   */
  private RepairTask copyTo(NodeRecord target, List<NodeRecord> kept) {
    List<String> sound = names(sound());
    List<NodeRecord> first = Stream.concat(kept.stream(), Stream.of(target)).toList();
    List<NodeRecord> spread = onePerRack(Stream.concat(first.stream(), sound().stream()).toList());
    List<String> surplus =
        names(sound().stream().filter(node -> node.isLeaving() && !spread.contains(node)).toList());
    List<String> after =
        Stream.concat(
                names(first).stream(),
                segment.nodes().stream()
                    .sorted(
                        Comparator.<String, Boolean>comparing(node -> !sound.contains(node))
                            .thenComparing(fleet::isGone)
                            .thenComparing(surplus::contains)))
            .distinct()
            .limit(COPIES)
            .toList();
    return new RepairTask(segment, urgency(), target, sourcesFor(target), after);
  }

  private List<String> replacing(String left, String target) {
    return segment.nodes().stream().map(node -> node.equals(left) ? target : node).toList();
  }

  private boolean losesNoSpread(List<String> after) {
    return !fleet.spreadOf(after).isBelow(fleet.spreadOf(names(sound())));
  }

  private RepairPriority urgency() {
    return switch (soundCopies()) {
      case 0, 1 -> RepairPriority.LAST_COPY;
      case 2 -> RepairPriority.MISSING_COPY;
      default -> RepairPriority.MISPLACED_COPY;
    };
  }

  /**
   * The copies that need no replacing. A node is waited for unless only one copy is left. Meanwhile
   * a retiring node keeps its copy, which it may give up only to three that are alive.
   */
  private List<NodeRecord> counted() {
    List<NodeRecord> sound = sound();
    List<NodeRecord> listed = fleet.named(segment.nodes());
    Predicate<NodeRecord> awaited =
        node -> !node.alive() && !fleet.isGone(node.name()) && sound.size() > 1;
    return listed.stream().anyMatch(awaited)
        ? listed.stream().filter(awaited.or(sound::contains)).toList()
        : staying();
  }

  /** One that shares a copyset with as many of {@code kept} as can be, or failing that any. */
  private Optional<NodeRecord> target(
      List<NodeRecord> kept, Predicate<NodeRecord> wanted, RandomGenerator random) {
    Predicate<NodeRecord> fit =
        wanted.and(node -> node.takesCopies() && !segment.nodes().contains(node.name()));
    return targetAmong(kept, fit.and(node -> !slow.contains(node.name())), random)
        .or(() -> slow.isEmpty() ? Optional.empty() : targetAmong(kept, fit, random));
  }

  private Optional<NodeRecord> targetAmong(
      List<NodeRecord> kept, Predicate<NodeRecord> fit, RandomGenerator random) {
    Optional<NodeRecord> partner =
        keepsFailing() ? Optional.empty() : draw(partners(kept, fit), random);
    if (partner.isPresent() && !partner.get().tight()) {
      return partner;
    }
    return draw(fleet.targets().stream().filter(fit).toList(), random)
        .map(any -> any.tight() ? partner.orElse(any) : any);
  }

  /**
   * Two nodes can share several copysets. The segment's own comes first, since its stand-in was
   * chosen so that all take equal shares of a repair.
   */
  private List<NodeRecord> partners(List<NodeRecord> kept, Predicate<NodeRecord> fit) {
    Copysets table = fleet.copysets();
    List<List<String>> nearest =
        table.nearest(names(kept), copyset -> fleet.named(copyset).stream().anyMatch(fit));
    List<List<String>> own =
        nearest.stream().filter(copyset -> table.takesOver(copyset, segment.nodes())).toList();
    return (own.isEmpty() ? nearest : own)
        .stream().flatMap(copyset -> fleet.named(copyset).stream().filter(fit)).toList();
  }

  private static Optional<NodeRecord> draw(List<NodeRecord> nodes, RandomGenerator random) {
    return nodes.isEmpty()
        ? Optional.empty()
        : Optional.of(NodeTieBreak.leaningToRoom(nodes, NodeRecord::tight, random));
  }

  /**
   * The sound copies take turns at coming first. Suspects come later, and the target itself last,
   * but they do come: each may have the part that another lacks.
   */
  private List<NodeRecord> sourcesFor(NodeRecord target) {
    var inTurn = new ArrayList<>(alive());
    Collections.rotate(inTurn, Long.hashCode(segment.id().random()));
    inTurn.sort(Comparator.comparing(this::isSuspect));
    inTurn.addAll(lastResorts());
    if (inTurn.remove(target)) {
      inTurn.addLast(target);
    }
    return inTurn;
  }

  /** Copies that do not count, and yet may be all there is. A dead disk may still be read. */
  private List<NodeRecord> lastResorts() {
    return Stream.concat(
            strays().stream(), fleet.named(segment.nodes()).stream().filter(NodeRecord::diskDead))
        .toList();
  }

  private List<NodeRecord> strays() {
    return fleet.named(List.copyOf(evidence.strays())).stream().filter(NodeRecord::alive).toList();
  }

  private boolean isSuspect(NodeRecord node) {
    return evidence.suspects().contains(node.name());
  }

  private List<NodeRecord> alive() {
    return fleet.named(segment.nodes()).stream().filter(NodeRecord::alive).toList();
  }

  private List<NodeRecord> sound() {
    return alive().stream().filter(node -> !isSuspect(node)).toList();
  }

  private List<NodeRecord> staying() {
    return sound().stream().filter(node -> !node.isLeaving()).toList();
  }

  /** One of each zone comes first. */
  private List<NodeRecord> onePerRack(List<NodeRecord> nodes) {
    var found = new ArrayList<NodeRecord>();
    for (NodeRecord node : nodes) {
      if (isNewZone(node, found)) {
        found.add(node);
      }
    }
    for (NodeRecord node : nodes) {
      if (isNewRack(node, found)) {
        found.add(node);
      }
    }
    return found;
  }

  private static List<String> names(List<NodeRecord> nodes) {
    return nodes.stream().map(NodeRecord::name).toList();
  }

  private boolean isNewZone(NodeRecord node, List<NodeRecord> others) {
    return others.stream()
        .noneMatch(other -> fleet.topology().areInOneZone(other.rack(), node.rack()));
  }

  private static boolean isNewRack(NodeRecord node, List<NodeRecord> others) {
    return others.stream().noneMatch(other -> other.rack().equals(node.rack()));
  }
}
