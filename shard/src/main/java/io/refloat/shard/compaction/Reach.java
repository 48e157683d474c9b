package io.refloat.shard.compaction;

/** How much of its rows' history a rewrite sees, which decides what it can know to be dead. */
public enum Reach {
  /**
   * Edits in between lie elsewhere. One of them may delete a version and spare a later put with a
   * lower timestamp, so versions cannot be counted.
   */
  SCATTERED,
  /** An unbroken stretch. Earlier edits lie elsewhere, so tombstones are still needed. */
  UNBROKEN,
  /** Everything from the first edit on, so tombstones have done their work. */
  FROM_THE_START
}
