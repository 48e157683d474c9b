package io.refloat.fileservice.node;

import io.refloat.storage.StorageSpace;
import io.refloat.storage.StorageSpace.Level;

/** How much of a node's disk is free. */
enum DiskSpace {
  AMPLE,

  /** Writers prefer other nodes, long before it would have to turn them away. */
  TIGHT,

  /** Servers keep their logs short, so that what they have to flush would fit in the reserve. */
  SCARCE,
  /** Only the reserve is left. */
  FULL,
  /** The half of the reserve that large files may take is gone too. */
  EXHAUSTED;

  private static final long LEAST_RESERVE_BYTES = 96 << 20;

  /** Has room to rewrite a shard of the size at which it is split by default. */
  private static final long LARGEST_RESERVE_BYTES = 2L << 30;

  private static final long MOST_BYTES_WHEN_SCARCE = 2 * LARGEST_RESERVE_BYTES;
  private static final long MOST_UNFLUSHED_BYTES = 64 << 20;

  /**
   * What a node that had this much room says now. It gets better only by a margin, because each
   * change is logged by the catalog and sent to every server.
   */
  DiskSpace after(Disk.Space space) {
    DiskSpace now = of(space.freeBytes(), space.totalBytes());
    DiskSpace byAMargin = of(space.freeBytes() - space.freeBytes() / 8, space.totalBytes());
    if (now.compareTo(this) > 0) {
      return now;
    }
    return byAMargin.compareTo(this) < 0 ? byAMargin : this;
  }

  /** What this much room, on a disk of that size, means to the node's clients. */
  StorageSpace toSpace(long totalBytes) {
    // Three copies of it take under half of the reserve. Rounded, as some disks' sizes waver.
    long unflushed = Math.min(Long.highestOneBit(reserveOf(totalBytes) / 8), MOST_UNFLUSHED_BYTES);
    return switch (this) {
      case AMPLE, TIGHT -> StorageSpace.AMPLE;
      case SCARCE -> new StorageSpace(Level.AVAILABLE, unflushed, "");
      case FULL -> new StorageSpace(Level.FULL, unflushed, "");
      case EXHAUSTED -> new StorageSpace(Level.EXHAUSTED, unflushed, "");
    };
  }

  static long reserveOf(long totalBytes) {
    return Math.clamp(totalBytes / 32, LEAST_RESERVE_BYTES, LARGEST_RESERVE_BYTES);
  }

  private static DiskSpace of(long freeBytes, long totalBytes) {
    long reserve = reserveOf(totalBytes);
    if (freeBytes <= reserve) {
      return freeBytes <= reserve / 2 ? EXHAUSTED : FULL;
    }
    if (freeBytes
        < Math.clamp(totalBytes / 5, 2 * reserve, Math.min(8 * reserve, MOST_BYTES_WHEN_SCARCE))) {
      return SCARCE;
    }
    return freeBytes < totalBytes / 5 ? TIGHT : AMPLE;
  }
}
