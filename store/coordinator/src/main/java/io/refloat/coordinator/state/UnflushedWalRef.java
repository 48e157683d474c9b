package io.refloat.coordinator.state;

import io.refloat.protocol.StorageLayout;

/**
 * A shard's reference to the edits of one epoch that are still in a {@link FencedWalState}. Only
 * the rows in {@code range} count.
 *
 * @param flushedThrough the shard's files hold every edit of the epoch up to this counter
 * @param bytes a guess at how much an heir must replay, which only guides placement
 * @param cleared its rows have been deleted, and only the history of their writes still counts
 */
public record UnflushedWalRef(
    IncarnationId server,
    AssignmentEpoch epoch,
    RowKeyRange range,
    long flushedThrough,
    long bytes,
    boolean cleared) {
  public UnflushedWalRef(
      IncarnationId server,
      AssignmentEpoch epoch,
      RowKeyRange range,
      long flushedThrough,
      long bytes) {
    this(server, epoch, range, flushedThrough, bytes, false);
  }

  /** The path under which {@link FileRefCounts} counts it. */
  public String log() {
    return StorageLayout.serverLog(server.value());
  }

  UnflushedWalRef withRange(RowKeyRange other) {
    return new UnflushedWalRef(server, epoch, other, flushedThrough, bytes, cleared);
  }

  UnflushedWalRef asCleared() {
    return new UnflushedWalRef(server, epoch, range, flushedThrough, bytes, true);
  }
}
