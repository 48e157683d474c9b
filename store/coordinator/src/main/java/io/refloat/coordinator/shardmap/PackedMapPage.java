package io.refloat.coordinator.shardmap;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.ServerState;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.ShardLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;

/** A page of a shard map, which is packed once for all who are sent it. For any thread. */
final class PackedMapPage {
  /** By rows, with keys, and before it is compressed. */
  private static final int PAGE_BYTES = 384 << 10;

  private static final int BYTES_BESIDE_KEYS = 24;
  private static final int ORDINARY_ENTRY_BYTES = 256;

  final List<MapEntry> entries;

  /** Roughly the memory that it holds. */
  final int weight;

  private final ByteString inColumns;

  /** Only older clients and listings need this. */
  private final Supplier<ByteString> inRows = Suppliers.memoize(() -> MapPages.pack(page(false)));

  private PackedMapPage(List<MapEntry> entries, int weight, boolean byId) {
    this.entries = List.copyOf(entries);
    this.weight = weight;
    inColumns = MapPages.packInColumns(page(byId));
  }

  /** With {@code byId}, the shards are named to followers who know their ranges already. */
  static List<PackedMapPage> of(List<MapEntry> entries, boolean byId) {
    var pages = new ArrayList<PackedMapPage>();
    int first = 0;
    int bytes = 0;
    for (int i = 0; i < entries.size(); i++) {
      var range = entries.get(i).range();
      bytes += BYTES_BESIDE_KEYS + range.start().bytes().length + range.end().bytes().length;
      if (bytes >= PAGE_BYTES || i == entries.size() - 1) {
        pages.add(new PackedMapPage(entries.subList(first, i + 1), bytes, byId));
        first = i + 1;
        bytes = 0;
      }
    }
    return pages;
  }

  /** One page by id, whatever its size. It looks at no key, which would be a cache miss each. */
  static ByteString hint(List<MapEntry> entries) {
    return new PackedMapPage(entries, 0, true).inColumns;
  }

  /** Long keys can pack into nearly nothing, and still take this much of the client's memory. */
  int bytesOfLongKeys() {
    return weight - ORDINARY_ENTRY_BYTES * entries.size();
  }

  ByteString bytes(boolean columns) {
    return columns ? inColumns : inRows.get();
  }

  private MapPage page(boolean byId) {
    var page = MapPage.newBuilder().setById(byId);
    var owners = new TreeMap<Long, ServerState>();
    long last = 0;
    for (MapEntry entry : entries) {
      var shard =
          ShardLocation.newBuilder()
              .setShardId(entry.id())
              .setEpoch(entry.epoch())
              .setState(entry.state());
      if (!byId) {
        shard.setRange(StateWire.range(entry.range()));
      }
      ServerState owner = entry.owner();
      if (owner != null) {
        shard.setIncarnation(owner.incarnation().value());
        if (shard.getIncarnation() != last) {
          last = shard.getIncarnation();
          owners.put(last, owner);
        }
      }
      page.addShards(shard);
    }
    owners.forEach(
        (incarnation, server) ->
            page.addServersBuilder()
                .setIncarnation(incarnation)
                .setName(server.name())
                .setAddress(server.address().toString()));
    return page.build();
  }
}
