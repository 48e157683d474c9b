package io.refloat.storage;

/**
 * How much room shared storage has. It gives up what it can do in steps, so that whatever frees
 * space still has some to work in.
 *
 * @param unflushedBytes the most log that a server should leave unflushed, so that the files for it
 *     will fit even if the storage fills up meanwhile
 * @param detail tells an operator which disks are full; empty if none is
 * @param isForWantOfNodes there would be more room if the nodes that are away came back
 * @param lacksNodes nodes are away, whose room is missed or whose copies may be made again on
 *     others
 */
public record StorageSpace(
    Level level, long unflushedBytes, String detail, boolean isForWantOfNodes, boolean lacksNodes) {
  /** Far from full. */
  public static final StorageSpace AMPLE = new StorageSpace(Level.AVAILABLE, Long.MAX_VALUE, "");

  /** A file of up to this size may still be written when storage is {@link Level#EXHAUSTED}. */
  public static final long SMALL_FILE_BYTES = 1 << 20;

  /** What every refusal for want of room advises. */
  public static final String WAY_OUT =
      "drop a table with --purge, delete snapshots (those for undo too), or add space";

  /** From best to worst. */
  public enum Level {
    AVAILABLE,
    /** Only the reserve is left. It takes logs and files, but no new data should be accepted. */
    FULL,
    /**
     * What remains is for confirming reads and for procedures, and for a small file that lets a log
     * go.
     */
    EXHAUSTED
  }

  public StorageSpace(Level level, long unflushedBytes, String detail) {
    this(level, unflushedBytes, detail, false, false);
  }

  /** The same room, with nodes away or not. */
  public StorageSpace lackingNodes(boolean lacks) {
    return new StorageSpace(level, unflushedBytes, detail, isForWantOfNodes, lacks);
  }

  /** Whether so little is left that servers keep their logs short. */
  public boolean isShort() {
    return unflushedBytes != AMPLE.unflushedBytes;
  }

  /** From 0 for ample room, through short and full, to 3 for exhausted. */
  public int severity() {
    return switch (level) {
      case AVAILABLE -> isShort() ? 1 : 0;
      case FULL -> 2;
      case EXHAUSTED -> 3;
    };
  }

  /** Whether new data should be refused. */
  public boolean isFull() {
    return level != Level.AVAILABLE;
  }
}
