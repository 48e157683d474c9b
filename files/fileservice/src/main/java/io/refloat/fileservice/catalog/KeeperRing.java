package io.refloat.fileservice.catalog;

import io.refloat.environment.RackNames;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.NodeTable;
import io.refloat.protocol.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which nodes keep each file node's lengths while the catalog cannot: those after it in a ring in
 * which racks and zones take turns, and then the catalog's members. Immutable.
 *
 * @param hash differs once the file nodes or the members do
 */
record KeeperRing(int hash, List<NodeRecord> ring, Map<String, Integer> places, VoterSet members) {
  /** Three times as many as are used, so that enough are left when a zone is down too. */
  private static final int FILE_NODES_OFFERED = 12;

  static int hashOf(NodeTable table, VoterSet members) {
    return Objects.hash(table.version(), members);
  }

  static KeeperRing of(NodeTable table, VoterSet members) {
    var zones = new TreeMap<String, Map<String, List<NodeRecord>>>();
    for (NodeRecord node : table.all()) {
      if (node.alive() && !node.isLeaving()) {
        zones
            .computeIfAbsent(RackNames.zoneOf(node.rack()), _ -> new TreeMap<>())
            .computeIfAbsent(node.rack(), _ -> new ArrayList<>())
            .add(node);
      }
    }
    List<NodeRecord> ring =
        inTurn(zones.values().stream().map(racks -> inTurn(racks.values())).toList());
    var places = new HashMap<String, Integer>();
    ring.forEach(node -> places.put(node.name(), places.size()));
    return new KeeperRing(hashOf(table, members), ring, places, members);
  }

  /** Their addresses, best first. */
  List<String> keepersOf(String node) {
    int place = places.getOrDefault(node, 0);
    Stream<Address> fileNodes =
        IntStream.range(0, ring.size())
            .mapToObj(step -> ring.get((place + step) % ring.size()))
            .filter(other -> !other.name().equals(node))
            .limit(FILE_NODES_OFFERED)
            .map(NodeRecord::address);
    return Stream.concat(fileNodes, members.everyone().stream()).map(Address::toString).toList();
  }

  /** The first of each group, then the second of each, and so on. */
  private static List<NodeRecord> inTurn(Collection<List<NodeRecord>> groups) {
    return IntStream.range(0, groups.stream().mapToInt(List::size).max().orElse(0))
        .boxed()
        .flatMap(turn -> groups.stream().filter(it -> turn < it.size()).map(it -> it.get(turn)))
        .toList();
  }
}
