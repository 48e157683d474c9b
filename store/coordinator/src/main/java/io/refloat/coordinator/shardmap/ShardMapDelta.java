package io.refloat.coordinator.shardmap;

import io.refloat.coordinator.state.IdCounters;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.table.TableSchema;
import java.util.List;
import java.util.stream.Stream;

/**
 * Every shard that changed after {@code since}, as it stood at {@code version}, ready to be sent.
 * It also serves a follower at any version in between, who is told some things again.
 *
 * @param since 0 for the whole map
 * @param counters the cluster's, at that version
 * @param isLayered later pages replace shards of earlier ones, so it is no plain listing
 */
record ShardMapDelta(
    TableSchema schema,
    long since,
    long version,
    IdCounters counters,
    List<PackedMapPage> pages,
    boolean isLayered) {
  /** A reply ends with the page that passes this. A client has one at a time on its way. */
  private static final int REPLY_BYTES = 128 << 10;

  ShardMapDelta(
      TableSchema schema,
      long since,
      long version,
      IdCounters counters,
      List<PackedMapPage> pages) {
    this(schema, since, version, counters, pages, false);
  }

  ShardMapDelta followedBy(ShardMapDelta next) {
    List<PackedMapPage> both = Stream.concat(pages.stream(), next.pages.stream()).toList();
    return new ShardMapDelta(next.schema, since, next.version, next.counters, both, true);
  }

  boolean isWhole() {
    return since == 0;
  }

  long weight() {
    return pages.stream().mapToLong(page -> page.weight).sum();
  }

  Stream<MapEntry> entries() {
    return pages.stream().flatMap(page -> page.entries.stream());
  }

  boolean serves(WatchMapRequest follower) {
    long known = follower.getKnownVersion();
    return isWhole()
        || (follower.getKnownTableId() == schema.getId() && since <= known && known <= version);
  }

  /** As many pages as make one reply. If some are left, its bookmark lacks only a ticket. */
  WatchMapReply.Builder replyFrom(int firstPage, boolean columns) {
    var reply =
        WatchMapReply.newBuilder().setSchema(schema).setVersion(version).setWhole(isWhole());
    int next = firstPage;
    for (int bytes = 0; next < pages.size() && bytes < REPLY_BYTES; next++) {
      PackedMapPage page = pages.get(next);
      reply.addPages(page.bytes(columns));
      bytes += Math.max(page.bytes(columns).size(), page.bytesOfLongKeys());
    }
    if (next < pages.size()) {
      reply.getRestBuilder().setPage(next);
    }
    return reply;
  }
}
