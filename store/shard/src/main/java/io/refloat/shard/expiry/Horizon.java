package io.refloat.shard.expiry;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.ReturnedRows;
import java.util.stream.Stream;

/**
 * A tombstone by timestamp: it hides the puts of one family that were written before it and lie
 * below {@code oldestKept}. Like any tombstone it spares later puts, whose timestamps may be lower
 * still if the time has gone back.
 *
 * @param rows those of the shard that logged it. Sequences say nothing about the order of edits to
 *     two shards, so after a merge it must not reach the rows of the other
 */
public record Horizon(int family, KeyRange rows, Sequence loggedAt, long oldestKept) {
  boolean hides(StoredCell put) {
    return put.timestamp() < oldestKept
        && put.family() == family
        && put.sequence().isBefore(loggedAt)
        && rows.contains(put.array(), put.rowFrom(), put.rowTo());
  }

  /** Whether it hides all that the other does. */
  boolean covers(Horizon other) {
    return family == other.family
        && oldestKept >= other.oldestKept
        && !loggedAt.isBefore(other.loggedAt)
        && rows.covers(other.rows);
  }

  /** What is left of it without rows that were away when it was logged. */
  Stream<Horizon> sparing(ReturnedRows returned) {
    KeyRange hole = returned.rows();
    if (!returned.wereAwayIn(loggedAt.epoch()) || !rows.overlaps(hole)) {
      return Stream.of(this);
    }
    return rows.without(hole).map(this::within);
  }

  Horizon within(KeyRange range) {
    return new Horizon(family, rows.intersect(range), loggedAt, oldestKept);
  }
}
