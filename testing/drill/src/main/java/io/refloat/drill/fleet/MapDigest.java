package io.refloat.drill.fleet;

import com.google.protobuf.ByteString;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ShardLocation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** Sums up the map that a client has after applying some pages in order. */
final class MapDigest {
  private record Placed(ShardLocation shard, ServerLocation server) {}

  private final NavigableMap<ByteString, Placed> byStart =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());

  private final Map<Long, ShardLocation> byId = new HashMap<>();
  private final Set<Long> knownFromAHint = new HashSet<>();

  private MapDigest(List<ByteString> pages, Set<ByteString> hints) {
    pages.forEach(page -> apply(MapPages.unpack(page), hints.contains(page)));
  }

  /** Covers each shard's id, range, state, epoch and server, and that server's address. */
  static long of(List<ByteString> pages, Set<ByteString> hints) {
    long digest = 0;
    for (Placed placed : new MapDigest(pages, hints).byStart.values()) {
      var checksum = new CRC32C();
      checksum.update(placed.shard().toByteArray());
      checksum.update(placed.server().toByteArray());
      digest = digest * 1_000_003 + checksum.getValue();
    }
    return digest;
  }

  /** Whether some shard has no server, or one of those. */
  static boolean hasOrphans(List<ByteString> pages, Set<ByteString> hints, Set<Long> lost) {
    return new MapDigest(pages, hints)
        .byStart.values().stream()
            .map(it -> it.shard().getIncarnation())
            .anyMatch(owner -> owner == 0 || lost.contains(owner));
  }

  /** As news that a hint has overtaken is, or a hint that news has. */
  private static boolean isOlder(ShardLocation told, ShardLocation known) {
    return told.getEpoch() < known.getEpoch()
        || (told.getEpoch() == known.getEpoch() && told.getState() == ShardLocation.State.OPENING);
  }

  private void apply(MapPage page, boolean isHint) {
    Map<Long, ServerLocation> servers = new HashMap<>();
    page.getServersList().forEach(server -> servers.put(server.getIncarnation(), server));
    for (ShardLocation told : page.getShardsList()) {
      ShardLocation known = byId.get(told.getShardId());
      boolean mayBeOvertaken = isHint || knownFromAHint.contains(told.getShardId());
      if (known == null ? page.getById() : mayBeOvertaken && isOlder(told, known)) {
        continue;
      }
      if (isHint) {
        knownFromAHint.add(told.getShardId());
      } else {
        knownFromAHint.remove(told.getShardId());
      }
      ShardLocation shard =
          known != null && page.getById()
              ? told.toBuilder().setRange(known.getRange()).build()
              : told;
      byId.put(shard.getShardId(), shard);
      ByteString start = shard.getRange().getStart();
      ByteString end = shard.getRange().getEnd();
      (end.isEmpty() ? byStart.tailMap(start) : byStart.subMap(start, end)).clear();
      byStart.put(
          start,
          new Placed(
              shard,
              servers.getOrDefault(shard.getIncarnation(), ServerLocation.getDefaultInstance())));
    }
  }
}
