package io.refloat.server.recovery;

import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.KeyRange;

/**
 * The edits of one epoch after {@code flushedThrough}, which are still in a dead server's log.
 *
 * @param range only rows in here count
 * @param cleared those rows have been deleted, and only their write history counts
 */
public record UnflushedEdits(
    FencedWal log, Epoch epoch, KeyRange range, long flushedThrough, boolean cleared) {
  public boolean isSameAs(UnflushedEdits other) {
    return log.hasContentsOf(other.log)
        && equals(
            new UnflushedEdits(log, other.epoch, other.range, other.flushedThrough, other.cleared));
  }
}
