package io.refloat.coordinator.shardmap;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The heirs of one table's orphans, from when they are durable until a round has told of them. */
final class HeirHints {
  /** By the last epoch in each. */
  private final NavigableMap<Long, ByteString> pages = new TreeMap<>();

  private long coveredEpoch;

  void add(long lastEpoch, ByteString page) {
    if (lastEpoch > coveredEpoch) {
      pages.put(lastEpoch, page);
    }
  }

  void dropThoseIn(ShardMapDelta round) {
    coveredEpoch = round.counters().epoch();
    pages.headMap(coveredEpoch, true).clear();
  }

  Optional<WatchMapReply> newsFor(WatchMapRequest follower) {
    NavigableMap<Long, ByteString> unheard = pages.tailMap(follower.getHintedEpoch(), false);
    return unheard.isEmpty() || !follower.getAcceptsColumns()
        ? Optional.empty()
        : Optional.of(
            WatchMapReply.newBuilder()
                .setVersion(follower.getKnownVersion())
                .setHintedEpoch(unheard.lastKey())
                .addAllPages(unheard.values())
                .build());
  }
}
