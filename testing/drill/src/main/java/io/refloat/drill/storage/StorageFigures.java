package io.refloat.drill.storage;

import java.util.List;

/**
 * What the storage drill measured. Only {@code catalogOutages} has the waits that overlap one.
 *
 * @param reread the logs and files that were read in full after the last restart
 * @param disksRefused the corrupt disks that a node would not run on, and that had to be replaced
 */
record StorageFigures(
    int faults,
    long fences,
    double fenceP50Ms,
    double fenceP99Ms,
    double longestFenceMs,
    double appendP50Ms,
    double appendP99Ms,
    double longestAppendStallMs,
    CatalogOutages catalogOutages,
    int reread,
    int disksRefused,
    List<OfFault> byFault) {

  /**
   * From when the drill took away the catalog's leader or its majority, until the catalog answered
   * again. If it took away every node, until all were back. An election that the drill did not
   * force is no outage, so whatever it delays counts in full.
   */
  record CatalogOutages(
      int count,
      double totalS,
      double fenceP99Ms,
      double appendP99Ms,
      double longestAppendStallMs) {}

  record OfFault(String fault, int count, double longestFenceMs, double longestAppendStallMs) {}
}
