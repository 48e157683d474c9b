package io.refloat.drill.fleet;

import com.google.protobuf.ByteString;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ShardLocation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** Sums up the map that a client has after applying some pages in order. */
final class MapDigest {
  private MapDigest() {}

  /** Covers each shard's id, range, state, epoch and server, and that server's address. */
  static long of(List<ByteString> pages) {
    NavigableMap<ByteString, Long> byStart =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    pages.forEach(page -> apply(MapPages.unpack(page), byStart));
    return byStart.values().stream().reduce(0L, (digest, shard) -> digest * 1_000_003 + shard);
  }

  private static void apply(MapPage page, NavigableMap<ByteString, Long> byStart) {
    Map<Long, ServerLocation> servers = new HashMap<>();
    page.getServersList().forEach(server -> servers.put(server.getIncarnation(), server));
    for (ShardLocation shard : page.getShardsList()) {
      ByteString start = shard.getRange().getStart();
      ByteString end = shard.getRange().getEnd();
      (end.isEmpty() ? byStart.tailMap(start) : byStart.subMap(start, end)).clear();
      var checksum = new CRC32C();
      checksum.update(shard.toByteArray());
      checksum.update(
          servers
              .getOrDefault(shard.getIncarnation(), ServerLocation.getDefaultInstance())
              .toByteArray());
      byStart.put(start, checksum.getValue());
    }
  }
}
