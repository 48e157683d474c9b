package io.refloat.cli.cluster;

import io.refloat.cli.catalog.CatalogLayout;
import io.refloat.environment.RackNames;
import io.refloat.localcluster.Role;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.NodeUsage;
import io.refloat.protocol.files.Retirement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** Says why a cluster that is spread over zones would not bear the loss of one. */
final class ZoneWarnings {
  /** Writers begin to shun a disk that is fuller. */
  private static final double FULLEST = 0.8;

  private static final int COPIES = 3;

  private ZoneWarnings() {}

  /**
   * None for a cluster with under two zones.
   *
   * @param racks of each node in service, by role
   */
  static List<String> of(Map<Role, List<String>> racks, CatalogStatus storage) {
    List<String> all =
        racks.values().stream().flatMap(List::stream).map(RackNames::zoneOf).toList();
    if (all.stream().distinct().count() < 2) {
      return List.of();
    }
    if (all.contains("")) {
      return List.of(
          "Some nodes have no zone. Copies are sure to be kept apart by zone only once every file node has one");
    }
    var warnings = new ArrayList<String>();
    CatalogLayout.weakness("zone", zonesOf(racks, Role.CATALOG)).ifPresent(warnings::add);
    tooFew(racks, Role.COORDINATOR, _ -> 1, "nothing is recovered").ifPresent(warnings::add);
    tooFew(
            racks,
            Role.SERVER,
            count -> Math.ceilDiv(count, 2),
            "the load on the others more than doubles")
        .ifPresent(warnings::add);
    tooFew(racks, Role.FILE_NODE, _ -> COPIES, "new data has under three copies")
        .ifPresent(warnings::add);
    tooLittleRoom(storage).ifPresent(warnings::add);
    return warnings;
  }

  private static Optional<String> tooFew(
      Map<Role, List<String>> racks, Role role, IntUnaryOperator needed, String outcome) {
    List<String> zones = zonesOf(racks, role);
    return zones.stream()
        .distinct()
        .filter(
            zone ->
                zones.size() - Collections.frequency(zones, zone) < needed.applyAsInt(zones.size()))
        .findFirst()
        .map(
            zone ->
                "Zone %s has %d of the %d %ss. If it is lost, %s. Add some in other zones"
                    .formatted(
                        zone,
                        Collections.frequency(zones, zone),
                        zones.size(),
                        role.label(),
                        outcome));
  }

  private static Optional<String> tooLittleRoom(CatalogStatus storage) {
    long bytes = storage.getUsageList().stream().mapToLong(NodeUsage::getBytes).sum();
    var disks = new TreeMap<String, Double>();
    storage.getFileNodesList().stream()
        .filter(node -> node.getRetirement() == Retirement.IN_SERVICE)
        .forEach(
            node ->
                disks.merge(
                    RackNames.zoneOf(node.getRack()), (double) node.getDiskBytes(), Double::sum));
    double total = disks.values().stream().mapToDouble(it -> it).sum();
    return disks.entrySet().stream()
        .filter(zone -> bytes > FULLEST * (total - zone.getValue()))
        .findFirst()
        .map(
            zone ->
                "If zone %s is lost, three copies of the data would fill the other disks to over four fifths. Add file nodes"
                    .formatted(zone.getKey()));
  }

  private static List<String> zonesOf(Map<Role, List<String>> racks, Role role) {
    return racks.getOrDefault(role, List.of()).stream().map(RackNames::zoneOf).toList();
  }
}
