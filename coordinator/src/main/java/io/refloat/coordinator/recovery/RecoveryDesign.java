package io.refloat.coordinator.recovery;

/** How a dead server's edits reach their heirs. docs/design.md calls these A and B. */
public enum RecoveryDesign {
  /** Survivors split the log into files, and the shards reopen when all of those are recorded. */
  STORAGE,

  /** The shards reopen at once, and their heirs gather the edits from the fenced log. */
  HEIRS
}
