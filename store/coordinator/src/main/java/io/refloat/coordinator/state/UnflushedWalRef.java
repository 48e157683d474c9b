package io.refloat.coordinator.state;

import io.refloat.protocol.StorageLayout;

/**
 * A shard's reference to the edits of one epoch that are still in a {@link FencedWalState}. Only
 * the rows in {@code range} count.
 *
 * @param flushedThrough the shard's files hold every edit of the epoch up to this counter
 * @param bytes a guess at how much an heir must replay, which only guides placement
 */
public record UnflushedWalRef(
    IncarnationId server,
    AssignmentEpoch epoch,
    RowKeyRange range,
    long flushedThrough,
    long bytes) {

  /** The path under which {@link FileRefCounts} counts it. */
  public String log() {
    return StorageLayout.serverLog(server.value());
  }

  UnflushedWalRef withRange(RowKeyRange other) {
    return new UnflushedWalRef(server, epoch, other, flushedThrough, bytes);
  }
}
