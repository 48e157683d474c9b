package io.refloat.coordinator.state;

import io.refloat.coordinator.state.Assignment.Phase;
import java.util.Comparator;

/**
 * A shard at one moment. Being immutable, it can be handed to another thread without copying.
 *
 * @param version that of its table's map when its place in the map last changed
 */
public record ShardState(
    ShardId id,
    TableId table,
    RowKeyRange range,
    ShardContents contents,
    Assignment assignment,
    TargetState goal,
    long version) {
  /** Of {@link #handedOverBytes}, what one open should carry at most. */
  public static final long MOST_HANDED_OVER_BYTES = 4 << 20;

  /** Table by table, and within each in order of key. */
  public static final Comparator<ShardState> BY_KEY =
      Comparator.<ShardState>comparingLong(shard -> shard.table().value())
          .thenComparing(shard -> shard.range().start());

  /** An open takes a moment, so even two deaths within one are rare. But racks do fail in turn. */
  public static final int DEATHS_FOR_QUARANTINE = 3;

  static ShardState closed(
      ShardId id, TableId table, RowKeyRange range, ShardContents contents, TargetState goal) {
    return new ShardState(id, table, range, contents, Assignment.NEW, goal, 0);
  }

  public Phase phase() {
    return assignment.phase();
  }

  /** The owner or, while closed, the last one. */
  public IncarnationId server() {
    return assignment.server();
  }

  public AssignmentEpoch epoch() {
    return assignment.epoch();
  }

  /** Whether it serves, and nothing more is wanted of it. */
  public boolean isSettled() {
    return phase() == Phase.OPEN && goal instanceof TargetState.Open;
  }

  /** Whether it has never been given to a server. */
  public boolean isNew() {
    return assignment.equals(Assignment.NEW);
  }

  /** Whether it should serve, and does not. */
  public boolean isMissed() {
    return goal.isServing() && phase() != Phase.OPEN;
  }

  /** Whether it seems to kill its servers, and so must be kept apart from others. */
  public boolean isQuarantined() {
    CrashCount crashes = assignment.crashes();
    return (crashes.blocksOpening() || crashes.singledOut()) && goal.isServing();
  }

  /** Whether a server has crashed under it, and it has yet to serve long enough to be cleared. */
  public boolean isOnProbation() {
    return assignment.crashes().inARow() > 0;
  }

  /** Whether its contents are complete, and no server has it. */
  public boolean isAtRest() {
    return phase() == Phase.CLOSED;
  }

  /** Whether some of its edits lie, or may lie, only where a dead server has left them. */
  public boolean hasEditsInDeadLog(ClusterState state) {
    return phase() == Phase.RECOVERING
        || contents.bequests().stream().anyMatch(it -> !state.deadLogs().isHandedOver(it));
  }

  /** The size of the edits that earlier owners have handed over, and that each open carries. */
  public long handedOverBytes(ClusterState state) {
    return contents.handedOverBytes(state);
  }

  /** With a reference to what its owner has logged and not flushed, of about so many bytes. */
  public ShardState withEditsIn(IncarnationId log, long bytes) {
    return with(
        contents.with(
            new UnflushedWalRef(log, epoch(), range, assignment.flushedThrough(), bytes)));
  }

  /** With the rows and contents that a child of its split would have. */
  public ShardState clippedTo(RowKeyRange part) {
    return closed(id, table, part, contents.clippedTo(part), goal);
  }

  /** With the rows and contents that the child of its merge with {@code upper} would have. */
  public ShardState followedBy(ShardState upper) {
    return closed(
        id, table, range.spanning(upper.range), contents.followedBy(upper.contents), goal);
  }

  ShardState with(ShardContents other) {
    return new ShardState(id, table, range, other, assignment, goal, version);
  }

  ShardState with(ShardContents otherContents, Assignment otherAssignment) {
    return new ShardState(id, table, range, otherContents, otherAssignment, goal, version);
  }

  ShardState with(Assignment other) {
    return new ShardState(id, table, range, contents, other, goal, version);
  }

  ShardState with(TargetState other) {
    return new ShardState(id, table, range, contents, assignment, other, version);
  }

  ShardState atVersion(long other) {
    return new ShardState(id, table, range, contents, assignment, goal, other);
  }
}
