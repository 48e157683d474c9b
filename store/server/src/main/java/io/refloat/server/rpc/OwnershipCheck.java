package io.refloat.server.rpc;

import io.refloat.protocol.ScanKeys;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShardId;
import io.refloat.server.hosting.HostedShards;
import io.refloat.shard.Shard;
import io.refloat.shard.model.Access;
import io.refloat.shard.model.KeyRange;
import java.util.function.Function;

/** The check of ownership: whether this server answers for a key of a shard. */
sealed interface OwnershipCheck {
  record Here(HostedShard hosted, Shard shard) implements OwnershipCheck {
    boolean isDisabled() {
      return hosted.schema().access() == Access.DISABLED;
    }
  }

  record Elsewhere(Refusal refusal) implements OwnershipCheck {}

  static OwnershipCheck find(HostedShards shards, long shardId, byte[] key) {
    return find(shards, shardId, key, _ -> key);
  }

  /**
   * A key that is counted may become a split key, and a reversed scan's first is padded to 4 KB.
   */
  static OwnershipCheck find(HostedShards shards, ScanRequest scan) {
    byte[] first = ScanKeys.firstOf(scan).toByteArray();
    if (!scan.getReversed()) {
      return find(shards, scan.getShardId(), first);
    }
    byte[] end = scan.getRange().getEnd().toByteArray();
    return find(
        shards, scan.getShardId(), first, range -> range.contains(end) ? end : range.start());
  }

  private static OwnershipCheck find(
      HostedShards shards, long shardId, byte[] key, Function<KeyRange, byte[]> counted) {
    HostedShard hosted = shards.find(new HostedShardId(shardId));
    if (hosted == null) {
      return new Elsewhere(RequestRefusals.NOT_HERE);
    }
    Shard shard = hosted.serving();
    if (shard == null || hosted.isHandedOver()) {
      return new Elsewhere(hosted.isOpening() ? RequestRefusals.OPENING : RequestRefusals.NOT_HERE);
    }
    if (!hosted.range().contains(key)) {
      return new Elsewhere(RequestRefusals.OUTSIDE);
    }
    hosted.countRequest(counted.apply(hosted.range()));
    return new Here(hosted, shard);
  }
}
