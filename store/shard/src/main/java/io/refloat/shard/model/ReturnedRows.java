package io.refloat.shard.model;

import java.util.List;

/**
 * Rows that an undo put back. Limits that came and went while they were away hide none of their
 * cells, and nor do the horizons of that time.
 *
 * @param former all that apply to them, in place of the family's
 * @param leftEpoch they were in no later epoch, up to and including {@code returnedEpoch}
 */
public record ReturnedRows(
    KeyRange rows, List<FormerLimits> former, long leftEpoch, long returnedEpoch) {
  public boolean wereAwayIn(long epoch) {
    return leftEpoch < epoch && epoch <= returnedEpoch;
  }
}
