package io.refloat.client;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ShardLocation;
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
    @Nullable ServerLocation server) {}
