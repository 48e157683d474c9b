package io.refloat.drill.history;

import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;

/**
 * An operation on a table, or a look at it, from submission until its end was known. Keys are text
 * that sorts as their bytes do, and families map to how many versions they keep.
 */
public record TableCall(String table, Action action, Ending ending, Window window)
    implements Timed {
  /** What was asked, or for a look what was seen. */
  public sealed interface Action {}

  public record Create(SortedMap<String, Integer> families, List<String> splits)
      implements Action {}

  public record Drop() implements Action {}

  public record SetFamily(String family, int versions) implements Action {}

  public record DropFamily(String family) implements Action {}

  public record Split(String key) implements Action {}

  public record Merge(String key) implements Action {}

  public record Move(String key, String server) implements Action {}

  /** Writes a cell in each family. It must outlive everything but a drop, and never that. */
  public record Mark(SortedSet<String> families) implements Action {}

  /**
   * The table as found: with no shards if there was none.
   *
   * @param marked the families that held a {@link Mark}
   * @param undisturbed whether no server has died or joined since before the previous look, and no
   *     shard was in quarantine then. A server may be emptied to try one, with no operation
   */
  public record Look(
      List<Shard> shards,
      SortedMap<String, Integer> families,
      SortedSet<String> marked,
      boolean undisturbed)
      implements Action {}

  /** A line of the shard map. The first start and the last end are empty. */
  public record Shard(String start, String end, String server) {
    @Override
    public String toString() {
      return start + "-" + end + "@" + server;
    }
  }

  /** How it ended. */
  public enum Ending {
    COMPLETED,
    /** It completed though a cancel had been accepted. */
    COMPLETED_DESPITE_CANCEL,
    ROLLED_BACK,
    /** It was not accepted. */
    REFUSED,
    /** Whether it was accepted was never learned. */
    UNKNOWN,
    /** It was accepted, and then did not end or was forgotten. */
    UNENDED
  }

  @Override
  public long invoked() {
    return window.from();
  }

  @Override
  public long deadline() {
    return ending == Ending.UNKNOWN || ending == Ending.UNENDED ? NEVER : window.to();
  }

  @Override
  public String toString() {
    return window + " " + table + " " + action + ": " + ending;
  }
}
