package io.refloat.client;

import io.refloat.protocol.tenants.CallerLimitEdit;
import io.refloat.protocol.tenants.RulesEdit;
import io.refloat.protocol.tenants.SpaceLimit;

/**
 * A change of one caller's limits, which leaves what it does not name as it is. Immutable.
 *
 * <pre>{@code
 * admin.run(LimitChange.of("team-a").writeBytesPerSecond(5_000_000).lowPriority(true).request());
 * }</pre>
 */
public final class LimitChange {
  /** In place of a rate or a size, it removes that limit. */
  public static final long NONE = 0;

  private final CallerLimitEdit edit;

  private LimitChange(CallerLimitEdit.Builder edit) {
    this.edit = edit.build();
  }

  /** The empty name stands for all callers that give none. */
  public static LimitChange of(String caller) {
    return new LimitChange(CallerLimitEdit.newBuilder().setCaller(caller));
  }

  /** Across the whole cluster, counting changes as they are sent. */
  public LimitChange writeBytesPerSecond(long bytes) {
    return new LimitChange(edit.toBuilder().setWriteBytesPerSecond(bytes));
  }

  /** Across the whole cluster, counting the cells that gets and scans pass over too. */
  public LimitChange examinedCellsPerSecond(long cells) {
    return new LimitChange(edit.toBuilder().setExaminedCellsPerSecond(cells));
  }

  /** At low priority the caller gets a small share of a server that others want too. */
  public LimitChange lowPriority(boolean isLow) {
    return new LimitChange(edit.toBuilder().setLowPriority(isLow));
  }

  /** Its gets and scans then fail with {@link RefloatException.Code#PAUSED}. */
  public LimitChange readsPaused(boolean arePaused) {
    return new LimitChange(edit.toBuilder().setReadsPaused(arePaused));
  }

  /** The same for its changes and bulk loads. */
  public LimitChange writesPaused(boolean arePaused) {
    return new LimitChange(edit.toBuilder().setWritesPaused(arePaused));
  }

  public OperationRequest request() {
    return OperationRequest.changeRules(RulesEdit.newBuilder().setSetLimit(edit));
  }

  /** Removes all of a caller's limits, and ends its pause. */
  public static OperationRequest removeAll(String caller) {
    return OperationRequest.changeRules(RulesEdit.newBuilder().setRemoveLimit(caller));
  }

  /** Limits the bytes, counting one copy, of whichever table has that name now or later. */
  public static OperationRequest space(String table, long bytes) {
    return OperationRequest.changeRules(
        RulesEdit.newBuilder()
            .setSetSpace(SpaceLimit.newBuilder().setTable(table).setBytes(bytes)));
  }
}
