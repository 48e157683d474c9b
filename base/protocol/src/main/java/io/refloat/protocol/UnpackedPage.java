package io.refloat.protocol;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ShardColumns;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.table.KeyRange;
import java.util.Arrays;
import java.util.List;

/**
 * A page of a shard map, whose shards are known by their places in it. A message for each would
 * cost a client more than all else that it does with them. Immutable, so nobody may change a key.
 */
public final class UnpackedPage {
  private static final byte[] NO_KEY = {};

  private final boolean isById;
  private final List<ServerLocation> servers;
  private final ShardColumns columns;
  private final long[] ids;
  private final long[] epochs;
  private final long[] incarnations;

  /** The start and the end of each in turn, or none. Neighbours share the key between them. */
  private final byte[][] keys;

  UnpackedPage(MapPage page) {
    isById = page.getById();
    servers = page.getServersList();
    columns =
        page.hasColumns() ? page.getColumns() : MapColumns.encode(page.getShardsList(), !isById);
    ids = new long[columns.getIdStepsCount()];
    epochs = new long[ids.length];
    incarnations = new long[ids.length];
    long id = 0;
    long epoch = 0;
    long incarnation = 0;
    for (int at = 0; at < ids.length; at++) {
      id += columns.getIdSteps(at);
      epoch += columns.getEpochSteps(at);
      incarnation += columns.getIncarnationSteps(at);
      ids[at] = id;
      epochs[at] = epoch;
      incarnations[at] = incarnation;
    }
    keys = keysIn(columns);
  }

  private static byte[][] keysIn(ShardColumns columns) {
    var keys = new byte[columns.getKeyLengthsCount()][];
    byte[] suffixes = columns.getKeySuffixes().toByteArray();
    byte[] key = NO_KEY;
    for (int at = 0, read = 0; at < keys.length; at++) {
      int shared = columns.getSharedLengths(at);
      int suffix = columns.getKeyLengths(at) - shared;
      if (shared < 0 || shared > key.length || suffix < 0 || suffix > suffixes.length - read) {
        throw new IllegalArgumentException("a key in a page of the shard map is damaged");
      }
      if (suffix > 0 || shared < key.length) {
        key = Arrays.copyOf(key, shared + suffix);
        System.arraycopy(suffixes, read, key, shared, suffix);
        read += suffix;
      }
      keys[at] = key;
    }
    return keys;
  }

  /** If so, its reader knows these shards, and it has no keys. */
  public boolean isById() {
    return isById;
  }

  /** Those that its shards name. */
  public List<ServerLocation> servers() {
    return servers;
  }

  public int size() {
    return ids.length;
  }

  public long shardId(int at) {
    return ids[at];
  }

  public long epoch(int at) {
    return epochs[at];
  }

  public long incarnation(int at) {
    return incarnations[at];
  }

  public ShardLocation.State state(int at) {
    return columns.getStates(at);
  }

  public byte[] start(int at) {
    return keys.length == 0 ? NO_KEY : keys[2 * at];
  }

  public byte[] end(int at) {
    return keys.length == 0 ? NO_KEY : keys[2 * at + 1];
  }

  /** The same page with a message for each shard. */
  MapPage toMessage() {
    var page = MapPage.newBuilder().setById(isById).addAllServers(servers);
    for (int at = 0; at < size(); at++) {
      var shard =
          ShardLocation.newBuilder()
              .setShardId(ids[at])
              .setEpoch(epochs[at])
              .setIncarnation(incarnations[at])
              .setStateValue(columns.getStatesValue(at));
      if (keys.length > 0) {
        shard.setRange(
            KeyRange.newBuilder()
                .setStart(ByteString.copyFrom(start(at)))
                .setEnd(ByteString.copyFrom(end(at))));
      }
      page.addShards(shard);
    }
    return page.build();
  }
}
