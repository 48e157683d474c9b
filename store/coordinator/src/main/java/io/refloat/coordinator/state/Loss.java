package io.refloat.coordinator.state;

/**
 * Something that the state refers to, and that shared storage has lost.
 *
 * @param server whose log or runs it is; none for a sorted file, or a log found to be cut short
 */
public record Loss(Kind kind, String path, IncarnationId server) {
  /** What the path was. */
  public enum Kind {
    /** Or a snapshot's manifest, which stands for the sorted files of some rows. */
    SORTED_FILE,
    LOG,
    /** A file of the runs that a server split ahead. */
    RUNS
  }
}
