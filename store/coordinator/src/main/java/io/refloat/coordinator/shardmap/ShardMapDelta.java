package io.refloat.coordinator.shardmap;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.table.TableSchema;
import java.util.List;

/**
 * Every shard that changed after {@code since}, as it stood at {@code version}, ready to be sent.
 * It also serves a follower at any version in between, who is told some things again.
 *
 * @param since 0 for the whole map
 */
record ShardMapDelta(TableSchema schema, long since, long version, List<ByteString> pages) {
  boolean isWhole() {
    return since == 0;
  }

  /** Whether it takes more than one reply. */
  boolean isLong() {
    return pages.size() > 1;
  }

  long bytes() {
    return pages.stream().mapToLong(ByteString::size).sum();
  }

  boolean serves(WatchMapRequest follower) {
    long known = follower.getKnownVersion();
    return isWhole()
        || (follower.getKnownTableId() == schema.getId() && since <= known && known <= version);
  }

  /** A reply that lacks only its pages. */
  WatchMapReply.Builder heading() {
    return WatchMapReply.newBuilder().setSchema(schema).setVersion(version).setWhole(isWhole());
  }
}
