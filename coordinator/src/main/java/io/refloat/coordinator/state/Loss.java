package io.refloat.coordinator.state;

/**
 * Something that the state refers to, and that shared storage has lost.
 *
 * @param server whose log or runs it is; none for a sorted file
 * @param fromEntry for a log, the first entry of its tail that cannot be read
 */
public record Loss(Kind kind, String path, Incarnation server, long fromEntry) {
  /** In place of an entry, for a log that could not be fenced. No tail is cut by it. */
  public static final long UNKNOWN_ENTRY = Long.MAX_VALUE;

  /** What the path was. */
  public enum Kind {
    SORTED_FILE,
    LOG,
    /** A file of the runs that a server split ahead. */
    RUNS
  }
}
