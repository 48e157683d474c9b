package io.refloat.client;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ShardLocation;
import java.util.HashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard as it stands: the keys from {@code start} up to {@code end}, which is empty for the last.
 *
 * @param server null while it is closed or being recovered
 */
public record ShardInfo(
    long id,
    ByteString start,
    ByteString end,
    ShardLocation.State state,
    long epoch,
    @Nullable ServerLocation server) {
  static Stream<ShardInfo> allOf(MapPage page) {
    var servers = new HashMap<Long, ServerLocation>();
    page.getServersList().forEach(server -> servers.put(server.getIncarnation(), server));
    return page.getShardsList().stream()
        .map(
            shard ->
                new ShardInfo(
                    shard.getShardId(),
                    shard.getRange().getStart(),
                    shard.getRange().getEnd(),
                    shard.getState(),
                    shard.getEpoch(),
                    servers.get(shard.getIncarnation())));
  }
}
