package io.refloat.fileservice.copysets;

import static io.refloat.fileservice.copysets.Copysets.SIZE;

import io.refloat.fileservice.copysets.Copysets.Slot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Revises the table of copysets for the nodes that there are now. Every slot that changes hands
 * moves data, so it changes few. A node that is away is replaced slot by slot, and gets the same
 * slots back if it returns; so the number of copysets follows the size of the cluster, and not its
 * history.
 */
public final class CopysetPlanner {
  /** How many copysets each node is in. journal/decisions/storage-copysets.md has the trade-off. */
  public static final int USUAL_COPYSETS_PER_NODE = 10;

  /** With fewer, those that avoid one rack of a small cluster would load the others unevenly. */
  private static final int FEWEST_COPYSETS = 512;

  private final Map<String, Holder> byName = new HashMap<>();
  private final List<Holder> live = new ArrayList<>();
  private final List<Slot> slots;
  private final RandomGenerator random;
  private final Topology topology;

  /**
   * How many partners in its own zone a slot may have to put up with, given the zones that are up.
   */
  private final int unavoidableCrowding;

  /** Whether a node keeps its slots, and may take more. */
  public enum Presence {
    LIVE,
    /** Dead, but not for long. It keeps what it has. */
    AWAITED,
    /** Dead for so long that others stand in. */
    GONE,
    /** Others stand in, and it does not count towards the size of the cluster. */
    LEAVING
  }

  /** A file node, whose share of the slots is in proportion to {@code weight}. */
  public record Candidate(String name, String rack, double weight, Presence presence) {}

  private static final class Holder {
    final Candidate node;
    final List<Integer> slots = new ArrayList<>();

    Holder(Candidate node) {
      this.node = node;
    }

    double load() {
      return slots.size() / node.weight;
    }

    double loadWithOneMore() {
      return (slots.size() + 1) / node.weight;
    }
  }

  private CopysetPlanner(List<Slot> slots, List<Candidate> nodes, RandomGenerator random) {
    this.slots = slots;
    this.random = random;
    for (Candidate node : nodes) {
      var holder = new Holder(node);
      byName.put(node.name, holder);
      if (node.presence == Presence.LIVE) {
        live.add(holder);
      }
    }
    for (int i = 0; i < slots.size(); i++) {
      holderOf(slots.get(i).node()).slots.add(i);
    }
    List<String> liveRacks = live.stream().map(it -> it.node.rack).toList();
    this.topology = Topology.of(liveRacks.stream(), liveRacks.stream());
    this.unavoidableCrowding = SIZE - topology.zones();
  }

  /** The next version, or {@code table} itself if it is as good as can be. */
  public static Copysets revise(
      Copysets table, List<Candidate> nodes, int copysetsPerNode, RandomGenerator random) {
    List<Slot> before = table.slots();
    long staying = nodes.stream().filter(node -> node.presence != Presence.LEAVING).count();
    int wanted = copysetsFor(staying, copysetsPerNode);
    // Dissolving a copyset moves all three copies of its data, so a cluster must halve first.
    int kept = table.all().size() > 2 * wanted ? wanted : table.all().size();
    var planner =
        new CopysetPlanner(new ArrayList<>(before.subList(0, kept * SIZE)), nodes, random);
    if (planner.live.size() < SIZE) {
      return table;
    }
    planner.returnToOwners();
    planner.replaceAbsentAndSpread();
    planner.grow(copysetsFor(planner.live.size(), copysetsPerNode));
    planner.evenOut();
    return planner.slots.equals(before) ? table : Copysets.of(table.version() + 1, planner.slots);
  }

  private static int copysetsFor(long nodes, int copysetsPerNode) {
    return (int) Math.max(nodes * copysetsPerNode / SIZE, FEWEST_COPYSETS);
  }

  private void returnToOwners() {
    for (int i = 0; i < slots.size(); i++) {
      Holder owner = holderOf(slots.get(i).owner());
      if (owner.node.presence == Presence.LIVE && !owner.node.name.equals(slots.get(i).node())) {
        boolean isMember = partnersOf(i).contains(owner);
        give(i, isMember ? holderOf(slots.get(i).node()) : owner, true);
      }
    }
  }

  private void replaceAbsentAndSpread() {
    for (int i = 0; i < slots.size(); i++) {
      if (isAway(holderOf(slots.get(i).node()))) {
        int slot = i;
        bestBeside(partnersOf(i)).ifPresent(standIn -> give(slot, standIn, false));
      }
    }
    for (int i = 0; i < slots.size(); i++) {
      int slot = i;
      List<Holder> partners = partnersOf(i);
      Holder holder = holderOf(slots.get(i).node());
      if (holder.node.presence == Presence.LIVE && crowding(holder, partners) > 0) {
        bestBeside(partners)
            .filter(other -> crowding(other, partners) < crowding(holder, partners))
            .ifPresent(other -> handOver(slot, other));
      }
    }
  }

  private void grow(int copysets) {
    while (slots.size() < copysets * SIZE) {
      var members = new ArrayList<Holder>();
      while (members.size() < SIZE) {
        Holder member = bestBeside(members).orElseThrow();
        members.add(member);
        member.slots.add(slots.size());
        slots.add(new Slot(member.node.name, member.node.name));
      }
    }
  }

  /** Ends, since each step leaves both of its nodes below the load that one of them had. */
  private void evenOut() {
    for (boolean changed = true; changed; ) {
      changed = false;
      List<Holder> takers =
          live.stream().sorted(Comparator.comparingDouble(Holder::loadWithOneMore)).toList();
      var givers = new ArrayList<>(live);
      for (Holder taker : takers) {
        givers.sort(Comparator.comparingDouble(Holder::load).reversed());
        if (taker.loadWithOneMore() >= givers.getFirst().load()) {
          break;
        }
        // A stand-in's slot first, so that the table is as it was once the owners are back.
        changed |= takeOne(taker, givers, Slot::isStandIn) || takeOne(taker, givers, _ -> true);
      }
    }
  }

  private boolean takeOne(Holder taker, List<Holder> givers, Predicate<Slot> wanted) {
    for (Holder giver : givers) {
      if (taker.loadWithOneMore() >= giver.load()) {
        break;
      }
      int first = random.nextInt(giver.slots.size());
      for (int i = 0; i < giver.slots.size(); i++) {
        int slot = giver.slots.get((first + i) % giver.slots.size());
        List<Holder> partners = partnersOf(slot);
        if (wanted.test(slots.get(slot))
            && !partners.contains(taker)
            && crowding(taker, partners) <= crowding(giver, partners)) {
          handOver(slot, taker);
          return true;
        }
      }
    }
    return false;
  }

  /** In another zone and rack if possible, then the least loaded, and among those any. */
  private Optional<Holder> bestBeside(List<Holder> partners) {
    Comparator<Holder> order =
        Comparator.<Holder>comparingInt(holder -> crowding(holder, partners))
            .thenComparingDouble(Holder::loadWithOneMore);
    var best = new ArrayList<Holder>();
    for (Holder holder : live) {
      int worse = best.isEmpty() ? 0 : order.compare(holder, best.getFirst());
      if (worse <= 0 && !partners.contains(holder)) {
        if (worse < 0) {
          best.clear();
        }
        best.add(holder);
      }
    }
    return best.isEmpty() ? Optional.empty() : Optional.of(best.get(random.nextInt(best.size())));
  }

  /** The node gets the slot on the terms that its holder had. */
  private void handOver(int slot, Holder to) {
    give(slot, to, !slots.get(slot).isStandIn());
  }

  private void give(int slot, Holder to, boolean asOwner) {
    holderOf(slots.get(slot).node()).slots.remove(Integer.valueOf(slot));
    to.slots.add(slot);
    slots.set(slot, new Slot(to.node.name, asOwner ? to.node.name : slots.get(slot).owner()));
  }

  private List<Holder> partnersOf(int slot) {
    int first = slot - slot % SIZE;
    return List.of(
        holderOf(slots.get(first + (slot + 1) % SIZE).node()),
        holderOf(slots.get(first + (slot + 2) % SIZE).node()));
  }

  private Holder holderOf(String name) {
    return byName.computeIfAbsent(name, _ -> new Holder(new Candidate(name, "", 1, Presence.GONE)));
  }

  private static boolean isAway(Holder holder) {
    return holder.node.presence == Presence.GONE || holder.node.presence == Presence.LEAVING;
  }

  /** One for each partner in its zone and one if any is in its rack, less what is unavoidable. */
  private int crowding(Holder holder, List<Holder> partners) {
    int inZone = 0;
    boolean inRack = false;
    for (Holder partner : partners) {
      inZone += topology.areInOneZone(partner.node.rack, holder.node.rack) ? 1 : 0;
      inRack |= partner.node.rack.equals(holder.node.rack);
    }
    return Math.max(inZone - unavoidableCrowding, 0) + (inRack ? 1 : 0);
  }
}
