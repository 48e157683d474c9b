package io.refloat.protocol;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.ShardColumns;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.table.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Turns the shards of a page into {@link ShardColumns}, and back. */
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

  static List<ShardLocation> decode(ShardColumns columns) {
    List<ByteString> keys = keysIn(columns);
    var shards = new ArrayList<ShardLocation>(columns.getIdStepsCount());
    var shard = ShardLocation.newBuilder();
    for (int i = 0; i < columns.getIdStepsCount(); i++) {
      shard
          .setShardId(shard.getShardId() + columns.getIdSteps(i))
          .setEpoch(shard.getEpoch() + columns.getEpochSteps(i))
          .setIncarnation(shard.getIncarnation() + columns.getIncarnationSteps(i))
          .setStateValue(columns.getStatesValue(i));
      if (!keys.isEmpty()) {
        shard.setRange(KeyRange.newBuilder().setStart(keys.get(2 * i)).setEnd(keys.get(2 * i + 1)));
      }
      shards.add(shard.build());
    }
    return shards;
  }

  private static List<ByteString> keysIn(ShardColumns columns) {
    var keys = new ArrayList<ByteString>(columns.getKeyLengthsCount());
    var suffixes = columns.getKeySuffixes().asReadOnlyByteBuffer();
    byte[] key = {};
    for (int i = 0; i < columns.getKeyLengthsCount(); i++) {
      int shared = columns.getSharedLengths(i);
      int suffix = columns.getKeyLengths(i) - shared;
      if (shared < 0 || shared > key.length || suffix < 0 || suffix > suffixes.remaining()) {
        throw new IllegalArgumentException("a key in a page of the shard map is damaged");
      }
      key = Arrays.copyOf(key, shared + suffix);
      suffixes.get(key, shared, suffix);
      keys.add(ByteString.copyFrom(key));
    }
    return keys;
  }
}
