package io.refloat.protocol;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.ShardColumns;
import io.refloat.protocol.admin.ShardLocation;
import java.util.Arrays;
import java.util.List;

/** Turns the shards of a page into {@link ShardColumns}. {@link UnpackedPage} reads them. */
final class MapColumns {
  private MapColumns() {}

  static ShardColumns encode(List<ShardLocation> shards, boolean withKeys) {
    var columns = ShardColumns.newBuilder();
    ByteString.Output suffixes = ByteString.newOutput();
    ShardLocation last = ShardLocation.getDefaultInstance();
    for (ShardLocation shard : shards) {
      columns
          .addIdSteps(shard.getShardId() - last.getShardId())
          .addEpochSteps(shard.getEpoch() - last.getEpoch())
          .addIncarnationSteps(shard.getIncarnation() - last.getIncarnation())
          .addStatesValue(shard.getStateValue());
      if (withKeys) {
        addKey(last.getRange().getEnd(), shard.getRange().getStart(), columns, suffixes);
        addKey(shard.getRange().getStart(), shard.getRange().getEnd(), columns, suffixes);
      }
      last = shard;
    }
    return columns.setKeySuffixes(suffixes.toByteString()).build();
  }

  private static void addKey(
      ByteString before, ByteString key, ShardColumns.Builder columns, ByteString.Output suffixes) {
    byte[] bytes = key.toByteArray();
    int mismatch = Arrays.mismatch(before.toByteArray(), bytes);
    int shared = mismatch < 0 ? bytes.length : mismatch;
    columns.addSharedLengths(shared).addKeyLengths(bytes.length);
    suffixes.write(bytes, shared, bytes.length - shared);
  }
}
