package io.refloat.shard.model;

/**
 * All that must be recorded of a run besides its place. Within an epoch, equal outlines mean the
 * same run.
 *
 * @param after it holds the edits above this counter, and up to {@code through}
 * @param tailBytes how much of its end an opening needs
 */
public record RunOutline(long after, long through, long bytes, int tailBytes) {
  /** Storage takes about as long for this much as for the tail alone. */
  private static final int SMALL_BYTES = 16 << 10;

  /**
   * How much of its end an heir reads ahead. That is all of a small run, since the shard's first
   * scan would need another read of it, and most runs are small.
   */
  public int bytesToReadAhead() {
    return bytes <= SMALL_BYTES ? Math.max((int) bytes, tailBytes) : tailBytes;
  }
}
