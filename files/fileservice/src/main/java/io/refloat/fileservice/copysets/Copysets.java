package io.refloat.fileservice.copysets;

import io.refloat.protocol.files.CopysetTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;

/** One version of the table of copysets, each given as the names of its nodes. Immutable. */
public final class Copysets {
  public static final int SIZE = 3;
  public static final Copysets NONE = new Copysets(CopysetTable.getDefaultInstance());

  /** Enough to find a usable copyset nearly always, if a quarter of them are. */
  private static final int DRAWS = 32;

  private final CopysetTable table;
  private final List<List<String>> all;
  private final Map<String, List<List<String>>> byNode = new HashMap<>();
  private final Map<List<String>, Set<String>> replaced = new HashMap<>();

  /**
   * One place in a copyset.
   *
   * @param owner differs from {@code node} while that only stands in for a node that is away
   */
  record Slot(String node, String owner) {
    boolean isStandIn() {
      return !node.equals(owner);
    }
  }

  /** Fails with an {@link IllegalArgumentException} if the table is malformed. */
  public Copysets(CopysetTable table) {
    this.table = table;
    List<Slot> slots = slotsOf(table);
    this.all = slots.stream().map(Slot::node).gather(Gatherers.windowFixed(SIZE)).toList();
    for (List<String> copyset : all) {
      require(new HashSet<>(copyset).size() == SIZE);
      copyset.forEach(node -> byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(copyset));
    }
    for (int i = 0; i < table.getOwnersCount(); i += 2) {
      int index = table.getOwners(i);
      replaced
          .computeIfAbsent(all.get(index / SIZE), _ -> new HashSet<>())
          .add(slots.get(index).owner);
    }
  }

  /** From three slots for each copyset. */
  static Copysets of(long version, List<Slot> slots) {
    var numbers = new LinkedHashMap<String, Integer>();
    var table = CopysetTable.newBuilder().setVersion(version);
    for (Slot slot : slots) {
      if (slot.isStandIn()) {
        numbers.putIfAbsent(slot.owner, numbers.size());
        table.addOwners(table.getMembersCount()).addOwners(numbers.get(slot.owner));
      }
      numbers.putIfAbsent(slot.node, numbers.size());
      table.addMembers(numbers.get(slot.node));
    }
    return new Copysets(table.addAllNames(numbers.keySet()).build());
  }

  public long version() {
    return table.getVersion();
  }

  public CopysetTable toProto() {
    return table;
  }

  /** In a small cluster some come more than once, which evens out the nodes' shares. */
  public List<List<String>> all() {
    return all;
  }

  /** Those that a node is in. */
  public List<List<String>> with(String node) {
    return byNode.getOrDefault(node, List.of());
  }

  /** Whether these nodes are all of one copyset, and no more. */
  public boolean contains(List<String> nodes) {
    if (nodes.size() == SIZE) {
      for (List<String> copyset : with(nodes.getFirst())) {
        if (copyset.contains(nodes.get(1)) && copyset.contains(nodes.get(2))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether each of the nodes is in the copyset, or has a stand-in there. */
  public boolean takesOver(List<String> copyset, List<String> nodes) {
    Set<String> away = replaced.getOrDefault(copyset, Set.of());
    return nodes.stream().allMatch(node -> copyset.contains(node) || away.contains(node));
  }

  /** A usable one that has all of {@code chosen}, at random, if a few draws find any. */
  public Optional<List<String>> draw(
      List<String> chosen, Predicate<List<String>> usable, RandomGenerator random) {
    List<List<String>> fitting = chosen.isEmpty() ? all : with(chosen.getFirst());
    if (chosen.size() > 1) {
      fitting = fitting.stream().filter(copyset -> copyset.containsAll(chosen)).toList();
    }
    for (int i = 0; i < DRAWS && !fitting.isEmpty(); i++) {
      List<String> copyset = fitting.get(random.nextInt(fitting.size()));
      if (usable.test(copyset)) {
        return Optional.of(copyset);
      }
    }
    return Optional.empty();
  }

  /** The usable ones that have as many of {@code nodes} as any has, and at least one. */
  public List<List<String>> nearest(List<String> nodes, Predicate<List<String>> usable) {
    for (int shared = Math.min(nodes.size(), SIZE); shared > 0; shared--) {
      var found = new ArrayList<List<String>>();
      // One that has this many has one of the first few.
      for (String node : nodes.subList(0, nodes.size() - shared + 1)) {
        for (List<String> copyset : with(node)) {
          if (overlap(copyset, nodes) == shared && usable.test(copyset)) {
            found.add(copyset);
          }
        }
      }
      if (!found.isEmpty()) {
        return found;
      }
    }
    return List.of();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Copysets that && table.equals(that.table);
  }

  @Override
  public int hashCode() {
    return table.hashCode();
  }

  List<Slot> slots() {
    return slotsOf(table);
  }

  private static int overlap(List<String> copyset, List<String> nodes) {
    int shared = 0;
    for (String node : nodes) {
      shared += copyset.contains(node) ? 1 : 0;
    }
    return shared;
  }

  private static List<Slot> slotsOf(CopysetTable table) {
    List<String> names = table.getNamesList().stream().map(String::intern).toList();
    var slots = new ArrayList<Slot>();
    for (int member : table.getMembersList()) {
      slots.add(new Slot(at(names, member), at(names, member)));
    }
    require(table.getOwnersCount() % 2 == 0);
    for (int i = 0; i < table.getOwnersCount(); i += 2) {
      int index = table.getOwners(i);
      slots.set(index, new Slot(at(slots, index).node, at(names, table.getOwners(i + 1))));
    }
    return slots;
  }

  private static <T> T at(List<T> list, int index) {
    require(index >= 0 && index < list.size());
    return list.get(index);
  }

  private static void require(boolean condition) {
    if (!condition) {
      throw new IllegalArgumentException("a table of copysets is malformed");
    }
  }
}
