package io.refloat.client.routing;

import io.refloat.client.routing.ShardMap.Displaced;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One table's routes, by key and by id. One thread changes it, and any may look up a key.
 *
 * <p>Neighbours are kept in blocks. A new owner is put in its shard's place, and a split or a merge
 * makes one block afresh. Whoever still reads the old block finds routes that are right, or that
 * say that they have been replaced. See journal/decisions/client-at-600-servers.md.
 */
final class RouteIndex {
  private static final int MOST_IN_A_BLOCK = 128;

  private final RoutesById byId = new RoutesById();

  /** None of them is empty. */
  private volatile SortedStarts<SortedStarts<ShardRoute>> blocks = inOrder(List.of());

  boolean isEmpty() {
    return blocks.size() == 0;
  }

  @Nullable ShardRoute atOrBelow(byte[] row) {
    SortedStarts<ShardRoute> block = blocks.atOrBelow(row);
    return block == null ? null : block.atOrBelow(row);
  }

  int startsWithin(byte[] start, byte[] end) {
    SortedStarts<SortedStarts<ShardRoute>> known = blocks;
    int first = Math.max(known.countUpTo(start) - 1, 0);
    int beyond = countBelowEnd(known, end);
    int count = 0;
    for (int at = first; at < beyond; at++) {
      SortedStarts<ShardRoute> block = known.get(at);
      count += at == beyond - 1 ? countBelowEnd(block, end) : block.size();
      count -= at == first ? block.countUpTo(start) : 0;
    }
    return Math.max(count, 0);
  }

  @Nullable ShardRoute routeOf(long shardId) {
    return byId.get(shardId);
  }

  /** A hint of an heir may have come before older news, which must not undo it. */
  void update(ShardRoute known, ShardRoute next, Displaced displaced) {
    if (next.epoch >= known.epoch) {
      known.replace(displaced);
      SortedStarts<ShardRoute> block = Objects.requireNonNull(known.block);
      next.placeIn(block, known.place);
      block.set(known.place, next);
      byId.put(next);
    }
  }

  /** Each replaces those that start within it. */
  void put(List<ShardRoute> routes, Displaced displaced) {
    var neighbours = new ArrayList<ShardRoute>();
    for (ShardRoute route : routes) {
      if (!neighbours.isEmpty() && !route.follows(neighbours.get(neighbours.size() - 1))) {
        splice(neighbours, displaced);
      }
      ShardRoute same = byId.get(route.shardId);
      if (same != null
          && Arrays.equals(same.start, route.start)
          && Arrays.equals(same.end, route.end)) {
        update(same, route, displaced);
      } else {
        neighbours.add(route);
      }
    }
    if (!neighbours.isEmpty()) {
      splice(neighbours, displaced);
    }
  }

  /** Takes them out of their list, and puts them in place of all that start within them. */
  private void splice(List<ShardRoute> neighbours, Displaced displaced) {
    byte[] start = neighbours.get(0).start;
    byte[] end = neighbours.get(neighbours.size() - 1).end;
    int first = Math.max(blocks.countUpTo(start) - 1, 0);
    int beyond = countBelowEnd(blocks, end);
    var before = new ArrayList<ShardRoute>();
    var overlapped = new ArrayList<ShardRoute>();
    var after = new ArrayList<ShardRoute>();
    for (int at = first; at < beyond; at++) {
      SortedStarts<ShardRoute> block = blocks.get(at);
      int from = block.countBelow(start);
      int to = countBelowEnd(block, end);
      block.addTo(before, 0, from);
      block.addTo(overlapped, from, to);
      block.addTo(after, to, block.size());
    }
    for (ShardRoute old : overlapped) {
      old.replace(displaced);
      byId.remove(old);
    }
    before.addAll(neighbours);
    before.addAll(after);
    replaceBlocks(first, beyond, blocksOf(before));
    neighbours.forEach(byId::put);
    neighbours.clear();
  }

  private void replaceBlocks(int first, int beyond, List<SortedStarts<ShardRoute>> fresh) {
    if (fresh.size() == 1
        && beyond == first + 1
        && Arrays.equals(fresh.get(0).startAt(0), blocks.startAt(first))) {
      blocks.set(first, fresh.get(0));
      return;
    }
    var all = new ArrayList<SortedStarts<ShardRoute>>();
    blocks.addTo(all, 0, first);
    all.addAll(fresh);
    blocks.addTo(all, beyond, blocks.size());
    blocks = inOrder(all);
  }

  /** Of equal sizes, so that the next split finds room. */
  private static List<SortedStarts<ShardRoute>> blocksOf(List<ShardRoute> routes) {
    var blocks = new ArrayList<SortedStarts<ShardRoute>>();
    for (int from = 0, left = (routes.size() - 1) / MOST_IN_A_BLOCK + 1; left > 0; left--) {
      int size = (routes.size() - from) / left;
      var block = new SortedStarts<>(routes.subList(from, from + size), route -> route.start);
      for (int place = 0; place < size; place++) {
        block.get(place).placeIn(block, place);
      }
      blocks.add(block);
      from += size;
    }
    return blocks;
  }

  private static SortedStarts<SortedStarts<ShardRoute>> inOrder(
      List<SortedStarts<ShardRoute>> blocks) {
    return new SortedStarts<>(blocks, block -> block.startAt(0));
  }

  /** An empty end is the table's. */
  private static int countBelowEnd(SortedStarts<?> starts, byte[] end) {
    return end.length == 0 ? starts.size() : starts.countBelow(end);
  }

  /** Notes that no route counts any more. */
  void abandon(Displaced displaced) {
    for (int at = 0; at < blocks.size(); at++) {
      SortedStarts<ShardRoute> block = blocks.get(at);
      for (int place = 0; place < block.size(); place++) {
        block.get(place).replace(displaced);
      }
    }
  }
}
