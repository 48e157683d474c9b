package io.refloat.coordinator.state;

import java.util.List;
import java.util.stream.Stream;

/**
 * The timestamps of a load's cells that have none. A row has the same one in every file, so that
 * the later of two such cells replaces the other.
 *
 * @param all the first that has a row counts
 */
public record LoadStamps(List<Stamp> all) {
  public static final LoadStamps NONE = new LoadStamps(List.of());

  /** As the owner of the rows picked it. */
  public record Stamp(RowKeyRange rows, long micros, long floorMicros) {
    /** Whether some rows may be ahead of it, which then get timestamps of their own. */
    boolean dependsOnRow() {
      return floorMicros >= micros;
    }
  }

  public List<Stamp> within(RowKeyRange rows) {
    return all.stream().filter(it -> it.rows().clippedTo(rows).isPresent()).toList();
  }

  public boolean cover(RowKeyRange rows) {
    List<RowKeyRange> left = List.of(rows);
    for (Stamp stamp : within(rows)) {
      left = left.stream().flatMap(it -> it.minus(stamp.rows()).stream()).toList();
    }
    return left.isEmpty();
  }

  public LoadStamps plus(Stamp stamp) {
    return new LoadStamps(Stream.concat(all.stream(), Stream.of(stamp)).toList());
  }
}
