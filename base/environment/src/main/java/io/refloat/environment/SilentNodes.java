package io.refloat.environment;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * The racks and machines whose every node has just fallen silent. It is a hint that may be wrong:
 * it says whom not to wait for, and no answer may rest on it. A zone shows as several racks.
 *
 * @param suspected the {@code HOST:PORT} of each of their nodes, of any role
 * @param lost those of the suspected that have been given up
 * @param suspectedRacks the racks that are silent as a whole
 * @param lostRacks those of the suspected racks that have been given up
 */
public record SilentNodes(
    Set<String> suspected, Set<String> lost, Set<String> suspectedRacks, Set<String> lostRacks) {
  public static final SilentNodes NONE = new SilentNodes(Set.of(), Set.of(), Set.of(), Set.of());

  public SilentNodes {
    suspected = sorted(suspected);
    lost = sorted(lost);
    suspectedRacks = sorted(suspectedRacks);
    lostRacks = sorted(lostRacks);
  }

  private static Set<String> sorted(Set<String> names) {
    return Collections.unmodifiableSet(new TreeSet<>(names));
  }
}
