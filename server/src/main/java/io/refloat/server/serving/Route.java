package io.refloat.server.serving;

import io.refloat.protocol.data.Refusal;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShards;
import io.refloat.server.hosting.ShardId;
import io.refloat.shard.Shard;

/** The check of ownership: whether this server answers for a key of a shard. */
sealed interface Route {
  record Here(HostedShard hosted, Shard shard) implements Route {}

  record Elsewhere(Refusal refusal) implements Route {}

  static Route find(HostedShards shards, long shardId, byte[] key) {
    HostedShard hosted = shards.find(new ShardId(shardId));
    if (hosted == null) {
      return new Elsewhere(Refusals.NOT_HERE);
    }
    Shard shard = hosted.serving();
    if (shard == null) {
      return new Elsewhere(hosted.isOpening() ? Refusals.OPENING : Refusals.NOT_HERE);
    }
    if (!hosted.range().contains(key)) {
      return new Elsewhere(Refusals.OUTSIDE);
    }
    hosted.countRequest(key);
    return new Here(hosted, shard);
  }
}
