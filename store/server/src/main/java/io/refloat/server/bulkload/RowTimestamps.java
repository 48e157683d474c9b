package io.refloat.server.bulkload;

import io.grpc.Status;
import io.refloat.server.hosting.HostedShard;
import io.refloat.shard.Shard;
import io.refloat.shard.model.LoadTimestamp;
import java.util.Arrays;
import java.util.List;

/** Gives the rows of one file the timestamp of their cells that have none. Not thread-safe. */
final class RowTimestamps {
  private final HostedShard hosted;
  private final List<LoadTimestamp> settled;
  private final LoadTimestamp proposed;
  private byte[] lastRow = {};
  private long lastMicros = -1;

  /**
   * @param settled the first that has a row counts. Below cluster version 9 there are none
   */
  RowTimestamps(HostedShard hosted, List<LoadTimestamp> settled, LoadTimestamp proposed) {
    this.hosted = hosted;
    this.settled = settled;
    this.proposed = proposed;
  }

  long of(byte[] row) {
    if (lastMicros < 0 || !Arrays.equals(row, lastRow)) {
      LoadTimestamp picked =
          settled.stream().filter(it -> it.rows().contains(row)).findFirst().orElse(proposed);
      lastMicros =
          picked.dependsOnRow() ? serving().timestampForLoad(picked, row) : picked.micros();
      lastRow = row;
    }
    return lastMicros;
  }

  private Shard serving() {
    Shard shard = hosted.serving();
    if (shard == null) {
      throw Status.UNAVAILABLE
          .withDescription("the shard is no longer open here")
          .asRuntimeException();
    }
    return shard;
  }
}
