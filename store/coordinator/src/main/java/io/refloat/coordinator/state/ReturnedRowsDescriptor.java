package io.refloat.coordinator.state;

import java.util.List;

/**
 * Rows that an undo put back. Limits that came and went while they were away hide none of their
 * cells.
 *
 * @param former all that apply to them, in place of the family's
 * @param leftEpoch they were in no later epoch, up to and including {@code returnedEpoch}
 */
public record ReturnedRowsDescriptor(
    RowKeyRange rows, List<FormerLimitsDescriptor> former, long leftEpoch, long returnedEpoch) {
  ReturnedRowsDescriptor withFormer(List<FormerLimitsDescriptor> other) {
    return new ReturnedRowsDescriptor(rows, other, leftEpoch, returnedEpoch);
  }
}
