package io.refloat.console;

import io.refloat.protocol.admin.Blocker;
import io.refloat.protocol.admin.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A list of operations, arranged by parent and by who waits for whom. It is immutable. Its pages
 * were read at different instants, so an operation that another names may be missing, and the waits
 * may even form a circle.
 */
final class OperationIndex {
  static final int PAGE = 50;
  private static final int MOST_CHILDREN_SHOWN = 20;
  private static final int MOST_HOLDERS_SHOWN = 5;
  private static final int LONGEST_CHAIN = 30;

  private final Map<Long, Operation> byId = new LinkedHashMap<>();
  private final Map<Long, List<Operation>> children = new HashMap<>();
  private final Map<Long, Integer> keptWaiting = new HashMap<>();
  private final boolean complete;

  /**
   * @param keepsWaiting how many wait for it, directly or behind others
   * @param childCount of which {@code children} are the first few
   */
  record Tree(Operation operation, int keepsWaiting, int childCount, List<Tree> children) {}

  /**
   * @param matching how many rows all pages have
   * @param complete false if the cluster has more than were read
   * @param holders those that are stuck or keep others waiting, the worst first
   */
  record Page(List<Tree> rows, int matching, boolean complete, List<Tree> holders) {}

  /** One that is in the way of {@code depth - 1}'s lock. Each follows the one that it blocks. */
  record Link(int depth, String resource, boolean holds, Operation operation) {}

  OperationIndex(List<Operation> operations, boolean complete) {
    this.complete = complete;
    var waiters = new HashMap<Long, List<Long>>();
    for (Operation operation : operations) {
      byId.put(operation.getId(), operation);
      children.computeIfAbsent(operation.getParentId(), _ -> new ArrayList<>()).add(operation);
      for (Blocker blocker : operation.getBlockersList()) {
        waiters
            .computeIfAbsent(blocker.getOperationId(), _ -> new ArrayList<>())
            .add(operation.getId());
      }
    }
    countWaiting(waiters);
  }

  /** With no words to look for, it lists those without a parent, and their children under them. */
  Page page(String search, int offset) {
    List<String> words = List.of(search.strip().toLowerCase(Locale.ROOT).split("\\s+", -1));
    List<Operation> rows =
        byId.values().stream()
            .filter(
                it ->
                    search.isBlank()
                        ? !byId.containsKey(it.getParentId())
                        : words.stream().allMatch(textOf(it)::contains))
            .toList();
    Stream<Operation> holders =
        byId.values().stream()
            .filter(it -> isStuck(it) || keptWaitingBy(it) > 0)
            .sorted(
                Comparator.comparing(OperationIndex::isStuck)
                    .thenComparingInt(this::keptWaitingBy)
                    .reversed());
    return new Page(
        rows.stream().skip(offset).limit(PAGE).map(this::tree).toList(),
        rows.size(),
        complete,
        holders.limit(MOST_HOLDERS_SHOWN).map(this::tree).toList());
  }

  /** Children that are stuck come first. */
  Tree tree(Operation root) {
    List<Operation> all = children.getOrDefault(root.getId(), List.of());
    List<Tree> first =
        all.stream()
            .sorted(Comparator.comparing(it -> !isStuck(it)))
            .limit(MOST_CHILDREN_SHOWN)
            .map(this::tree)
            .toList();
    return new Tree(root, keptWaitingBy(root), all.size(), first);
  }

  /** Those in the way of its locks, those in their way, and so on down to the ones that run. */
  List<Link> chain(Operation waiter) {
    var chain = new ArrayList<Link>();
    follow(waiter, 1, new HashSet<>(Set.of(waiter.getId())), chain);
    return chain;
  }

  private void follow(Operation waiter, int depth, Set<Long> seen, List<Link> chain) {
    for (Blocker blocker : waiter.getBlockersList()) {
      Operation next = byId.get(blocker.getOperationId());
      if (next != null && chain.size() < LONGEST_CHAIN && seen.add(next.getId())) {
        chain.add(new Link(depth, blocker.getResource(), blocker.getHolds(), next));
        follow(next, depth + 1, seen, chain);
      }
    }
  }

  /** A waiter counts once, for the oldest that is in its way and waits for nobody itself. */
  private void countWaiting(Map<Long, List<Long>> waiters) {
    var counted = new HashSet<Long>();
    for (Operation holder : byId.values()) {
      if (holder.getBlockersCount() == 0 && waiters.containsKey(holder.getId())) {
        int before = counted.size();
        var next = new ArrayDeque<>(List.of(holder.getId()));
        while (!next.isEmpty()) {
          waiters.getOrDefault(next.remove(), List.of()).stream()
              .filter(counted::add)
              .forEach(next::add);
        }
        keptWaiting.put(holder.getId(), counted.size() - before);
      }
    }
  }

  private int keptWaitingBy(Operation operation) {
    return keptWaiting.getOrDefault(operation.getId(), 0);
  }

  private static boolean isStuck(Operation operation) {
    return operation.getState() == Operation.State.STUCK;
  }

  private static String textOf(Operation operation) {
    return String.join(
            " ",
            "#" + operation.getId(),
            operation.getKind(),
            operation.getDescription(),
            operation.getState().name(),
            operation.getSubmitter())
        .toLowerCase(Locale.ROOT);
  }
}
