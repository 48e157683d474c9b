package io.refloat.server.rpc;

import io.refloat.protocol.data.DroppedFamilies;
import io.refloat.server.hosting.HostedShard;
import io.refloat.shard.model.FamilySet;
import io.refloat.shard.model.Selection;
import java.util.Set;

/** Keeps a read to the families with which its sender's work began. */
record FamilyCheck(HostedShard shard, FamilySet pinned) {
  /** Made before the read, so that the first one of some work is held to the token it returns. */
  static FamilyCheck of(HostedShard shard, boolean hasToken, long token) {
    return new FamilyCheck(
        shard, hasToken && token == 0 ? shard.schema().familySet() : FamilySet.fromToken(token));
  }

  /** Asked after the read. A family that is there now was there all along, as none comes back. */
  boolean fails(Selection selection, DroppedFamilies dropped) {
    return (dropped.getNamesCount() > 0
            && selection.selectsAnyOf(Set.copyOf(dropped.getNamesList())))
        || selection.selectsDropped(pinned, shard.schema());
  }
}
