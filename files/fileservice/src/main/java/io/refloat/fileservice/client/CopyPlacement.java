package io.refloat.fileservice.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.refloat.fileservice.copysets.Spread;
import io.refloat.fileservice.segment.NodeTieBreak;
import io.refloat.storage.CopyMap;
import io.refloat.storage.Side;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses nodes for copies: those of a copyset that is in good order, or failing that any, over as
 * many zones and racks as there are. Among equals it draws at random, with a leaning towards those
 * that have room.
 *
 * <p>Given a side, it takes a copyset that lies there, or else one that mostly does. Either way the
 * other side never gets the same three nodes.
 */
record CopyPlacement(NodeDirectory nodes, Side side) {
  static final int COPIES = CopyMap.COPIES;

  /** Enough for one bad disk, and allowed only while no third node answers. */
  static final int MIN_COPIES = 2;

  CopyPlacement(NodeDirectory nodes) {
    this(nodes, Side.ANY);
  }

  Spread spreadOf(Collection<FileNodeInfo> some) {
    return spreadOf(some.stream());
  }

  Spread spreadOf(Stream<FileNodeInfo> some) {
    return nodes.topology().spreadOf(some.map(FileNodeInfo::rack));
  }

  /**
   * Lower is better. Leaving one zone and one rack comes before all else: a segment that can be
   * lost whole can block a fence, even an empty spare.
   */
  private record Rank(
      boolean inTheOnlyZone,
      boolean inTheOnlyRack,
      boolean suspect,
      long inZone,
      long neighbours,
      long slowInRack,
      boolean offSide) {
    static final Comparator<Rank> ORDER =
        Comparator.comparing(Rank::inTheOnlyZone)
            .thenComparing(Rank::inTheOnlyRack)
            .thenComparing(Rank::suspect)
            .thenComparingLong(Rank::inZone)
            .thenComparingLong(Rank::neighbours)
            .thenComparingLong(Rank::slowInRack)
            .thenComparing(Rank::offSide);
  }

  /** The best node to join {@code chosen}, of those that {@code allowed} accepts. */
  Optional<FileNodeInfo> next(List<FileNodeInfo> chosen, Predicate<FileNodeInfo> allowed) {
    Predicate<String> onSide = onSide();
    return inCopyset(chosen, allowed, copyset -> copyset.stream().allMatch(onSide))
        .or(
            () ->
                side == Side.ANY
                    ? Optional.empty()
                    : inCopyset(
                        chosen,
                        allowed,
                        copyset -> 2 * copyset.stream().filter(onSide).count() > COPIES))
        .or(() -> bestOf(candidates(allowed), chosen));
  }

  private Predicate<String> onSide() {
    if (side == Side.ANY) {
      return _ -> true;
    }
    var order = Comparator.comparing(FileNodeInfo::rack).thenComparing(FileNodeInfo::name);
    return side.among(nodes.unretired(), order).stream().map(FileNodeInfo::name).collect(toSet())
        ::contains;
  }

  /** No writer waits for the sake of a copyset: repair later moves what was placed outside one. */
  private Optional<FileNodeInfo> inCopyset(
      List<FileNodeInfo> chosen, Predicate<FileNodeInfo> allowed, Predicate<List<String>> wanted) {
    List<String> taken = chosen.stream().map(FileNodeInfo::name).toList();
    Predicate<FileNodeInfo> fit =
        node -> taken.contains(node.name()) || (allowed.test(node) && isBest(node));
    Predicate<List<String>> usable =
        copyset -> {
          List<FileNodeInfo> members = nodes.named(copyset);
          return members.size() == COPIES
              && wanted.test(copyset)
              && members.stream().allMatch(fit)
              && isSpreadWell(members);
        };
    return NodeTieBreak.leaningToRoom(
            () ->
                nodes
                    .copysets()
                    .draw(taken, usable, nodes.environment().random())
                    .map(nodes::named)
                    .orElse(List.of()),
            members -> members.stream().anyMatch(FileNodeInfo::tight))
        .stream()
        .filter(node -> !taken.contains(node.name()))
        .findFirst();
  }

  /** Whether no node could have a better {@link Rank}, racks apart. */
  private boolean isBest(FileNodeInfo node) {
    return nodes.freeSpace().takesCopies(node)
        && !isSuspect(node)
        && nodes.health().suspectsInRack(node.rack()) == 0;
  }

  /** Whether no choice of nodes could do better. It looks at none. */
  boolean isWidest(Spread spread) {
    return spread.racks() == COPIES && spread.zones() >= nodes.topology().zones();
  }

  private boolean isSpreadWell(List<FileNodeInfo> members) {
    Spread spread = spreadOf(members);
    return isWidest(spread) || !spread.isBelow(best(node -> true));
  }

  /**
   * The same among full nodes too, for a log's segment that would otherwise lack a copy. If it
   * would not even be durable, a node that is said to be dead or failing is worth trying: making
   * the copy tests it.
   */
  Optional<FileNodeInfo> lastResort(List<FileNodeInfo> chosen, Predicate<FileNodeInfo> allowed) {
    FreeSpace space = nodes.freeSpace();
    boolean desperate = !isDurable(chosen);
    Predicate<FileNodeInfo> worthTrying =
        node -> space.takesLastCopy(node) || (desperate && !space.isFull(node));
    return bestOf(nodes.unretired().filter(allowed.and(worthTrying)), chosen);
  }

  /** The candidate that is farthest from {@code chosen}. */
  Optional<FileNodeInfo> bestOf(Stream<FileNodeInfo> candidates, List<FileNodeInfo> chosen) {
    List<String> taken = chosen.stream().map(FileNodeInfo::name).toList();
    List<String> racks = chosen.stream().map(FileNodeInfo::rack).toList();
    Predicate<String> onSide = onSide();
    return candidates
        .filter(node -> !taken.contains(node.name()))
        .collect(groupingBy(node -> rankOf(node, racks, onSide)))
        .entrySet()
        .stream()
        .min(Map.Entry.comparingByKey(Rank.ORDER))
        .map(
            best ->
                NodeTieBreak.leaningToRoom(
                    best.getValue(), FileNodeInfo::tight, nodes.environment().random()));
  }

  /**
   * Whether what is on these nodes may be acknowledged: it must outlive a disk, and a rack. Only a
   * cluster of one or two racks writes in one, since it could not otherwise go on after a loss.
   * Racks that are silent or dead count, or the rule would lapse just when it is needed. The same
   * goes for zones.
   */
  boolean isDurable(List<FileNodeInfo> holders) {
    Spread spread = spreadOf(holders);
    return spread.copies() >= MIN_COPIES
        && (spread.racks() > 1 || spreadOf(nodes.unretired()).racks() < COPIES)
        && (nodes.topology().zones() < COPIES
            || !nodes.topology().mayShareAZone(holders.stream().map(FileNodeInfo::rack)));
  }

  /**
   * Whether it has fewer copies, racks or zones than the cluster could give it with every node up.
   */
  boolean isNarrow(Spread spread) {
    return spread.isBelow(spreadOf(nodes.unretired()));
  }

  /** The best spread that allowed nodes in good standing could give. */
  Spread best(Predicate<FileNodeInfo> allowed) {
    return spreadOf(inGoodStanding(allowed));
  }

  /** The same, but nodes without a zone never make the second one. */
  Spread surelyBest(Predicate<FileNodeInfo> allowed) {
    return nodes.topology().sureSpreadOf(inGoodStanding(allowed).map(FileNodeInfo::rack).toList());
  }

  Stream<FileNodeInfo> inGoodStanding(Predicate<FileNodeInfo> allowed) {
    return candidates(allowed.and(node -> !isSuspect(node)));
  }

  /** Whether a node is silent or has been slow, or two others in its rack have been slow. */
  boolean isSuspect(FileNodeInfo node) {
    return nodes.isSilent(node)
        || nodes.health().isSuspect(node)
        || nodes.health().suspectsInRack(node.rack()) > 1;
  }

  Stream<FileNodeInfo> candidates(Predicate<FileNodeInfo> allowed) {
    return nodes.all().stream().filter(nodes.freeSpace()::takesCopies).filter(allowed);
  }

  private Rank rankOf(FileNodeInfo node, List<String> racksChosen, Predicate<String> onSide) {
    int neighbours = Collections.frequency(racksChosen, node.rack());
    long inZone =
        racksChosen.stream().filter(it -> nodes.topology().areInOneZone(it, node.rack())).count();
    return new Rank(
        nodes.topology().mayShareAZone(Stream.concat(racksChosen.stream(), Stream.of(node.rack()))),
        neighbours == racksChosen.size(),
        isSuspect(node),
        inZone,
        neighbours,
        nodes.health().suspectsInRack(node.rack()),
        !onSide.test(node.name()));
  }
}
