package io.refloat.server.rpc;

import io.refloat.protocol.data.Refusal;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShardId;
import io.refloat.server.hosting.HostedShards;
import io.refloat.shard.Shard;

/** The check of ownership: whether this server answers for a key of a shard. */
sealed interface OwnershipCheck {
  record Here(HostedShard hosted, Shard shard) implements OwnershipCheck {}

  record Elsewhere(Refusal refusal) implements OwnershipCheck {}

  static OwnershipCheck find(HostedShards shards, long shardId, byte[] key) {
    HostedShard hosted = shards.find(new HostedShardId(shardId));
    if (hosted == null) {
      return new Elsewhere(RequestRefusals.NOT_HERE);
    }
    Shard shard = hosted.serving();
    if (shard == null) {
      return new Elsewhere(hosted.isOpening() ? RequestRefusals.OPENING : RequestRefusals.NOT_HERE);
    }
    if (!hosted.range().contains(key)) {
      return new Elsewhere(RequestRefusals.OUTSIDE);
    }
    hosted.countRequest(key);
    return new Here(hosted, shard);
  }
}
