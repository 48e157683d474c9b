package io.refloat.server.bulkload;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.server.hosting.HostedShard;
import io.refloat.shard.Shard;
import io.refloat.shard.model.LoadTimestamp;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Gives the rows of one file the timestamp of their cells that have none. Not thread-safe. */
final class RowTimestamps {
  private final HostedShard hosted;
  private final List<LoadTimestamp> settled;
  private byte[] lastRow = {};
  private long lastMicros = -1;
  private boolean hasReadRows;

  /**
   * @param settled the first that has a row counts. A row has none if another load might get the
   *     same
   */
  RowTimestamps(HostedShard hosted, List<LoadTimestamp> settled) {
    this.hosted = hosted;
    this.settled = settled;
  }

  long of(byte[] row) {
    if (lastMicros < 0 || !Arrays.equals(row, lastRow)) {
      LoadTimestamp picked =
          settled.stream()
              .filter(it -> it.rows().contains(row))
              .findFirst()
              .orElseThrow(RowTimestamps::contested);
      lastMicros =
          picked.dependsOnRow() ? serving(hosted).timestampForLoad(picked, row) : picked.micros();
      hasReadRows |= picked.dependsOnRow();
      lastRow = row;
    }
    return lastMicros;
  }

  /** Returns once no put can get what the rows have got. */
  void confirm() throws InterruptedException, ExecutionException {
    if (hasReadRows) {
      confirm(hosted);
    }
  }

  /** The same for all that this shard has picked for loads. */
  static void confirm(HostedShard hosted) throws InterruptedException, ExecutionException {
    if (!serving(hosted).confirmLoadTimestamps().get()) {
      throw closed();
    }
  }

  private static Shard serving(HostedShard hosted) {
    Shard shard = hosted.serving();
    if (shard == null) {
      throw closed();
    }
    return shard;
  }

  private static StatusRuntimeException contested() {
    return Status.FAILED_PRECONDITION
        .withDescription(
            "another bulk load is staged in a shard whose timestamps are ahead, since clocks were wrong; load again once that has ended, or give every cell a timestamp")
        .asRuntimeException();
  }

  private static StatusRuntimeException closed() {
    return Status.UNAVAILABLE
        .withDescription("the shard is no longer open here")
        .asRuntimeException();
  }
}
