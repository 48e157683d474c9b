package io.refloat.fileservice.repair;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.refloat.fileservice.catalog.state.NodeRecord;
import java.util.Collection;
import java.util.Set;

/**
 * What repair has learned of one segment's copies, beyond what the catalog lists.
 *
 * @param suspects listed nodes whose copy may be missing, short or corrupt
 * @param strays nodes that are not listed, and yet have a copy, or a part of one
 * @param lacking nodes that have themselves answered that they have no good copy and can get none.
 *     Any change in a node, such as a restart with another disk, voids its answer
 * @param failures how many remedies in a row have failed
 * @param verified whether a listed copy has been read whole since the strays were found
 */
record CopyObservations(
    Set<String> suspects,
    Set<String> strays,
    Set<NodeRecord> lacking,
    int failures,
    boolean verified) {
  static final CopyObservations NONE = new CopyObservations(Set.of(), Set.of(), Set.of(), 0, false);

  CopyObservations {
    verified &= !strays.isEmpty();
  }

  /** Once that remedy has succeeded. A live node that it has unlisted still has its copy. */
  CopyObservations after(RepairTask remedy, FileNodeSnapshot fleet) {
    if (remedy.sources().isEmpty()) {
      return suspecting(remedy.target().name());
    }
    var holders = ImmutableSet.<String>builder().addAll(strays);
    fleet.named(remedy.segment().nodes()).stream()
        .filter(NodeRecord::alive)
        .map(NodeRecord::name)
        .forEach(holders::add);
    return new CopyObservations(
        suspects, without(holders.build(), remedy.nodesAfter()), lacking, failures, true);
  }

  CopyObservations suspecting(String node) {
    return new CopyObservations(with(suspects, node), strays, lacking, failures, verified);
  }

  CopyObservations trusting(String node) {
    return new CopyObservations(
        without(suspects, Set.of(node)), strays, lacking, failures, verified);
  }

  CopyObservations withStray(String node) {
    return new CopyObservations(suspects, with(strays, node), lacking, failures, false);
  }

  CopyObservations withoutStray(String node) {
    return new CopyObservations(
        suspects, without(strays, Set.of(node)), lacking, failures, verified);
  }

  CopyObservations withLacking(NodeRecord node) {
    return new CopyObservations(suspects, strays, with(lacking, node), failures, verified);
  }

  CopyObservations afterFailure() {
    return new CopyObservations(suspects, strays, lacking, failures + 1, verified);
  }

  CopyObservations withoutFailures() {
    return new CopyObservations(suspects, strays, Set.of(), 0, verified);
  }

  /** What still holds now that the segment is listed on these nodes. */
  CopyObservations listedOn(Collection<String> nodes) {
    return new CopyObservations(
        ImmutableSet.copyOf(Sets.filter(suspects, nodes::contains)),
        without(strays, nodes),
        lacking,
        failures,
        verified);
  }

  private static <T> Set<T> with(Set<T> set, T more) {
    return Sets.union(set, Set.of(more)).immutableCopy();
  }

  private static Set<String> without(Set<String> set, Collection<String> less) {
    return ImmutableSet.copyOf(Sets.filter(set, node -> !less.contains(node)));
  }
}
