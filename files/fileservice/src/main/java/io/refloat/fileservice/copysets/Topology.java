package io.refloat.fileservice.copysets;

import io.refloat.environment.RackNames;
import java.util.HashSet;
import java.util.Iterator;
import java.util.stream.Stream;

/**
 * Says how far apart racks are. Zones count only while every live node has one, or else the first
 * rack to be given a zone would have to take a copy of everything.
 *
 * @param zones how many count, from 1 to 3
 */
public record Topology(int zones) {
  public static final Topology ONE_ZONE = new Topology(1);

  /** From the racks of all nodes, and of those that are alive. */
  public static Topology of(Stream<String> all, Stream<String> alive) {
    long named = all.map(RackNames::zoneOf).filter(zone -> !zone.isEmpty()).distinct().count();
    return alive.map(RackNames::zoneOf).anyMatch(String::isEmpty)
        ? ONE_ZONE
        : new Topology(Math.clamp(named, 1, Copysets.SIZE));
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

  public boolean areInOneZone(String rack, String other) {
    return zoneOf(rack).equals(zoneOf(other));
  }
}
