package io.refloat.server.rpc;

import io.refloat.protocol.ScanKeys;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.security.Rights;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShardId;
import io.refloat.server.hosting.HostedShards;
import io.refloat.shard.Shard;
import io.refloat.shard.model.Access;
import io.refloat.shard.model.KeyRange;
import org.jspecify.annotations.Nullable;

/** The check of ownership: whether this server answers for a key of a shard, and to this caller. */
sealed interface OwnershipCheck {
  record Here(HostedShard hosted, Shard shard) implements OwnershipCheck {
    boolean isDisabled() {
      return hosted.schema().access() == Access.DISABLED;
    }
  }

  record Elsewhere(Refusal refusal) implements OwnershipCheck {}

  static OwnershipCheck find(
      HostedShards shards, long shardId, byte[] key, Rights rights, Level level) {
    return find(shards, shardId, key, null, rights, level);
  }

  /**
   * A key that is counted may become a split key, and a reversed scan's first is padded to 4 KB.
   */
  static OwnershipCheck find(HostedShards shards, ScanRequest scan, Rights rights) {
    byte[] first = ScanKeys.firstOf(scan).toByteArray();
    if (!scan.getReversed()) {
      return find(shards, scan.getShardId(), first, rights, Level.READ);
    }
    byte[] end = scan.getRange().getEnd().toByteArray();
    return find(shards, scan.getShardId(), first, end, rights, Level.READ);
  }

  private static OwnershipCheck find(
      HostedShards shards,
      long shardId,
      byte[] key,
      byte @Nullable [] reversedFrom,
      Rights rights,
      Level level) {
    HostedShard hosted = shards.find(new HostedShardId(shardId));
    if (hosted == null) {
      return new Elsewhere(RequestRefusals.NOT_HERE);
    }
    Shard shard = hosted.serving();
    if (shard == null || hosted.isHandedOver()) {
      return new Elsewhere(hosted.isOpening() ? RequestRefusals.OPENING : RequestRefusals.NOT_HERE);
    }
    // First, since the next answer shows where the shard ends, and a counted key may split it.
    String table = hosted.schema().tableName();
    if (!rights.check(level, table)) {
      return new Elsewhere(RequestRefusals.denied(rights.whyNot(level, table)));
    }
    KeyRange range = hosted.range();
    if (!range.contains(key)) {
      return new Elsewhere(RequestRefusals.OUTSIDE);
    }
    hosted.countRequest(
        reversedFrom == null ? key : range.contains(reversedFrom) ? reversedFrom : range.start());
    return new Here(hosted, shard);
  }
}
