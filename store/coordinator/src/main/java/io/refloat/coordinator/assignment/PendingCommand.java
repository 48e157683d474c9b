package io.refloat.coordinator.assignment;

import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.TargetState;
import java.util.Optional;

/**
 * A command that a shard's server must carry out, until it is done or the shard's state calls for
 * another. Compared by identity: an answer counts only if its order is still the shard's own.
 */
final class PendingCommand {
  enum Kind {
    OPEN,
    FLUSH,
    COMPACT,
    CLOSE,
    DISCARD
  }

  /** What the state calls for. */
  record Need(
      Kind kind, ShardId shard, IncarnationId server, AssignmentEpoch epoch, long flushRequest) {
    static Optional<Need> of(ShardState shard) {
      return switch (shard.phase()) {
        case OPENING -> of(shard, Kind.OPEN, 0);
        case OPEN ->
            switch (shard.goal()) {
              case TargetState.Flush(long request) -> of(shard, Kind.FLUSH, request);
              case TargetState.Maintain(long request, boolean compact) ->
                  of(shard, compact ? Kind.COMPACT : Kind.FLUSH, request);
              case TargetState _ -> Optional.empty();
            };
        case CLOSING ->
            of(shard, shard.goal() instanceof TargetState.Discarded ? Kind.DISCARD : Kind.CLOSE, 0);
        case CLOSED, RECOVERING -> Optional.empty();
      };
    }

    private static Optional<Need> of(ShardState shard, Kind kind, long flushRequest) {
      return Optional.of(new Need(kind, shard.id(), shard.server(), shard.epoch(), flushRequest));
    }
  }

  /** Ample for a path and the numbers that go with it. */
  private static final int REFERENCE_BYTES = 128;

  /** A request takes thrice its size of a server's heap, of which 84 MiB are always allowed. */
  private static final int MOST_BYTES_OF_OPEN = 16 << 20;

  final Need need;
  final ShardTasks.Task task;
  final long bytesToReplay;

  /** Roughly the size of its command. */
  final long bytes;

  final long givenNanos;

  /** Since when the server has been to blame for not having finished. */
  long sinceNanos;

  /** When the server was last seen to get on. */
  long advancedNanos;

  /** What the server has said of its progress, first and last. Negative until it has answered. */
  private long firstProgress = -1;

  private long progress = -1;

  /** Whether the server's last word was that it is working on it. */
  boolean begun;

  boolean wasSentAhead;
  boolean foundServerFull;
  int calls;
  int failures;

  PendingCommand(
      Need need, ShardTasks.Task task, ShardState shard, long handedOverBytes, long nowNanos) {
    this.need = need;
    this.task = task;
    this.bytesToReplay = shard.contents().bytesToReplay();
    this.bytes = need.kind() == Kind.OPEN ? bytesOfOpen(shard) + handedOverBytes : 0;
    this.givenNanos = nowNanos;
    this.sinceNanos = nowNanos;
    this.advancedNanos = nowNanos;
  }

  void advanceTo(long told, long nowNanos) {
    advancedNanos = progress >= 0 && told > progress ? nowNanos : advancedNanos;
    firstProgress = firstProgress < 0 ? told : firstProgress;
    progress = Math.max(progress, told);
  }

  /** The work that its server has done since it first answered. */
  long bytesDone() {
    return progress - firstProgress;
  }

  /** Whether the server must be sent all that it takes to open the shard. */
  boolean isNewOpen() {
    return need.kind() == Kind.OPEN && !begun;
  }

  boolean beginsReplay() {
    return isNewOpen() && bytesToReplay > 0;
  }

  boolean leavesFilesOut() {
    return bytes > MOST_BYTES_OF_OPEN;
  }

  static boolean fitsOneOpen(ShardState shard) {
    return bytesOfOpen(shard) <= MOST_BYTES_OF_OPEN;
  }

  private static long bytesOfOpen(ShardState shard) {
    long bytes = bytesOfReference(shard.range()) * (1 + shard.contents().bequests().size());
    for (SortedFileRef file : shard.contents().files()) {
      bytes += bytesOfReference(file.range()) + file.locator().size();
    }
    return bytes;
  }

  private static long bytesOfReference(RowKeyRange range) {
    return (long) REFERENCE_BYTES + range.start().bytes().length + range.end().bytes().length;
  }
}
