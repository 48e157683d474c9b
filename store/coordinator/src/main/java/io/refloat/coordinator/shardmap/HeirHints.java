package io.refloat.coordinator.shardmap;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The heirs of one table's orphans, from when they are durable until a round has told of them. */
final class HeirHints {
  private record Hint(long lastEpoch, ByteString page) {}

  private final NavigableMap<Long, Hint> byNumber = new TreeMap<>();

  private long coveredEpoch;

  void add(long number, long lastEpoch, ByteString page) {
    if (lastEpoch > coveredEpoch) {
      byNumber.put(number, new Hint(lastEpoch, page));
    }
  }

  void dropThoseIn(ShardMapDelta round) {
    coveredEpoch = round.counters().epoch();
    byNumber.values().removeIf(it -> it.lastEpoch() <= coveredEpoch);
  }

  Optional<WatchMapReply> newsFor(WatchMapRequest follower) {
    NavigableMap<Long, Hint> unheard = byNumber.tailMap(follower.getHintNumber(), false);
    return unheard.isEmpty() || !follower.getAcceptsColumns()
        ? Optional.empty()
        : Optional.of(
            WatchMapReply.newBuilder()
                .setVersion(follower.getKnownVersion())
                .setHintNumber(unheard.lastKey())
                .addAllPages(unheard.values().stream().map(Hint::page).toList())
                .build());
  }
}
