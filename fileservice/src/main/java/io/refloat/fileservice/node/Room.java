package io.refloat.fileservice.node;

/** How much of a node's disk is free. */
enum Room {
  AMPLE,

  /** Writers prefer other nodes, long before it would have to turn them away. */
  TIGHT,

  /** Only what the open segments need, of every node that shares the disk. */
  NONE;

  private static final long LEAST_RESERVE_BYTES = 64 << 20;
  private static final long LARGEST_RESERVE_BYTES = 512 << 20;

  /**
   * What a node that had this much room says now. It gets better only by a margin, because each
   * change is logged by the catalog and sent to every server.
   */
  Room after(Disk.Space space) {
    Room now = of(space.freeBytes(), space.totalBytes());
    Room byAMargin = of(space.freeBytes() - space.freeBytes() / 8, space.totalBytes());
    if (now.compareTo(this) > 0) {
      return now;
    }
    return byAMargin.compareTo(this) < 0 ? byAMargin : this;
  }

  private static Room of(long freeBytes, long totalBytes) {
    if (freeBytes <= Math.clamp(totalBytes / 32, LEAST_RESERVE_BYTES, LARGEST_RESERVE_BYTES)) {
      return NONE;
    }
    return freeBytes < totalBytes / 5 ? TIGHT : AMPLE;
  }
}
