package io.refloat.cli.catalog;

import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Judges where the catalog's members stand. */
public final class CatalogLayout {
  private CatalogLayout() {}

  /**
   * A member that restarts must hear over half of the group besides itself, since its disk may be
   * an old one. Says so if that is more than a lost rack leaves.
   *
   * @param racks of each member, or its host where the rack is not known. A lone one, such as a
   *     NameNode, is not meant to bear anything
   */
  public static Optional<String> weakness(List<String> racks) {
    return weakness("rack", racks);
  }

  /** The same for the loss of another {@code unit}, given that of each member. */
  public static Optional<String> weakness(String unit, List<String> racks) {
    int together = racks.stream().mapToInt(it -> Collections.frequency(racks, it)).max().orElse(0);
    int left = racks.size() - together;
    if (racks.size() <= 1 || left - 1 > (racks.size() - 1) / 2) {
      return Optional.empty();
    }
    return Optional.of(
        ("A lost %s can leave %d of the catalog's %d members. If one of those then restarts,"
                + " nothing is recovered until a lost one is started again. Five members on five"
                + " %ss bear that, as do seven on four, or nine on three")
            .formatted(unit, left, racks.size(), unit));
  }
}
