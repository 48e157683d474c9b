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
 * @param strays nodes that are not listed, and yet seem to have a whole copy
 * @param lacking nodes that have themselves answered that they have no good copy and can get none.
 *     Any change in a node, such as a restart with another disk, voids its answer
 * @param failures how many remedies in a row have failed
 */
record CopyObservations(
    Set<String> suspects, Set<String> strays, Set<NodeRecord> lacking, int failures) {
  static final CopyObservations NONE = new CopyObservations(Set.of(), Set.of(), Set.of(), 0);

  CopyObservations suspecting(String node) {
    return new CopyObservations(with(suspects, node), strays, lacking, failures);
  }

  CopyObservations trusting(String node) {
    return new CopyObservations(without(suspects, Set.of(node)), strays, lacking, failures);
  }

  CopyObservations withStray(String node) {
    return new CopyObservations(suspects, with(strays, node), lacking, failures);
  }

  CopyObservations withoutStray(String node) {
    return new CopyObservations(suspects, without(strays, Set.of(node)), lacking, failures);
  }

  CopyObservations withLacking(NodeRecord node) {
    return new CopyObservations(suspects, strays, with(lacking, node), failures);
  }

  CopyObservations afterFailure() {
    return new CopyObservations(suspects, strays, lacking, failures + 1);
  }

  CopyObservations withoutFailures() {
    return new CopyObservations(suspects, strays, Set.of(), 0);
  }

  /** What still holds now that the segment is listed on these nodes. */
  CopyObservations listedOn(Collection<String> nodes) {
    return new CopyObservations(
        ImmutableSet.copyOf(Sets.filter(suspects, nodes::contains)),
        without(strays, nodes),
        lacking,
        failures);
  }

  private static <T> Set<T> with(Set<T> set, T more) {
    return Sets.union(set, Set.of(more)).immutableCopy();
  }

  private static Set<String> without(Set<String> set, Collection<String> less) {
    return ImmutableSet.copyOf(Sets.filter(set, node -> !less.contains(node)));
  }
}
