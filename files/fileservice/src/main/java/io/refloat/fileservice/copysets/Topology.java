package io.refloat.fileservice.copysets;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.refloat.environment.RackNames;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says how far apart racks are. Zones count while every live node has one, or three zones each have
 * as many nodes as lack one. If they counted sooner, the first rack to be given a zone would have
 * to take a copy of everything. Nodes with none are placed as one more zone.
 *
 * @param zones how many count, from 1 to 3
 */
public record Topology(int zones) {
  public static final Topology ONE_ZONE = new Topology(1);

  /** From the racks of all nodes, and of those that are alive. */
  public static Topology of(Stream<String> all, Stream<String> alive) {
    long without = alive.map(RackNames::zoneOf).filter(String::isEmpty).count();
    long large =
        all
            .map(RackNames::zoneOf)
            .filter(zone -> !zone.isEmpty())
            .collect(groupingBy(zone -> zone, counting()))
            .values()
            .stream()
            .filter(nodes -> nodes >= without)
            .count();
    return without > 0 && large < Copysets.SIZE
        ? ONE_ZONE
        : new Topology(Math.clamp(large, 1, Copysets.SIZE));
  }

  public String zoneOf(String rack) {
    return zones > 1 ? RackNames.zoneOf(rack) : "";
  }

  /** Of a node in each of these racks. Stops at the first few, if none could be spread better. */
  public Spread spreadOf(Stream<String> racks) {
    var racksSeen = new HashSet<String>();
    var zonesSeen = new HashSet<String>();
    int copies = 0;
    for (Iterator<String> rest = racks.iterator();
        (racksSeen.size() < Copysets.SIZE || zonesSeen.size() < zones) && rest.hasNext();
        copies++) {
      String rack = rest.next();
      racksSeen.add(rack);
      zonesSeen.add(zoneOf(rack));
    }
    return new Spread(
        Math.min(copies, Copysets.SIZE),
        Math.min(racksSeen.size(), Copysets.SIZE),
        Math.min(zonesSeen.size(), zones));
  }

  /** The same, but racks that name no zone never make the second one. */
  public Spread sureSpreadOf(List<String> racks) {
    Spread spread = spreadOf(racks.stream());
    return spread.zones() > 1 && mayShareAZone(racks.stream())
        ? new Spread(spread.copies(), spread.racks(), 1)
        : spread;
  }

  /** Whether one zone's loss could take them all. A rack that names no zone may be in any. */
  public boolean mayShareAZone(Stream<String> racks) {
    return racks.map(this::zoneOf).filter(zone -> !zone.isEmpty()).distinct().limit(2).count() < 2;
  }

  public boolean areInOneZone(String rack, String other) {
    return zoneOf(rack).equals(zoneOf(other));
  }
}
