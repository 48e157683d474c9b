package io.refloat.storage;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The half of storage's nodes on which a file or log should lie, so that two of them are not lost
 * with the same disks. It is a wish, which yields to the spread over racks and to nodes' health.
 */
public enum Side {
  ANY,
  FIRST,
  SECOND;

  /** Those of all nodes that are on this side. The sides take turns, so each has every rack. */
  public <N> List<N> among(Stream<N> nodes, Comparator<N> byRackAndName) {
    List<N> all = nodes.sorted(byRackAndName).toList();
    return IntStream.range(0, all.size())
        .filter(place -> this == ANY || (place % 2 == 0) == (this == FIRST))
        .mapToObj(all::get)
        .toList();
  }
}
