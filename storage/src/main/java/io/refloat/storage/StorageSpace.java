package io.refloat.storage;

/**
 * How much room shared storage has. It gives up what it can do in steps, so that whatever frees
 * space still has some to work in.
 *
 * @param unflushedBytes the most log that a server should leave unflushed, so that the files for it
 *     will fit even if the storage fills up meanwhile
 * @param detail tells an operator which disks are full; empty if none is
 */
public record StorageSpace(Level level, long unflushedBytes, String detail) {
  /** Far from full. */
  public static final StorageSpace AMPLE = new StorageSpace(Level.AVAILABLE, Long.MAX_VALUE, "");

  /** From best to worst. */
  public enum Level {
    AVAILABLE,
    /** Only the reserve is left. It takes logs and files, but no new data should be accepted. */
    FULL,
    /** Files are refused. What remains is for the small appends of leases and procedures. */
    EXHAUSTED
  }

  /** Whether new data should be refused. */
  public boolean isFull() {
    return level != Level.AVAILABLE;
  }
}
