package io.refloat.coordinator.api;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.protocol.control.ListShardFilesReply;
import io.refloat.protocol.control.ListShardFilesRequest;
import io.refloat.protocol.control.SortedFile;
import java.util.HashMap;
import java.util.List;

/** Lists in pages the files of a shard that has too many for the command which opens it. */
final class ShardFilePages {
  private static final int FULL_PAGE_BYTES = 1 << 20;

  private ShardFilePages() {}

  static ListShardFilesReply page(ClusterState state, ListShardFilesRequest request) {
    List<SortedFileRef> files =
        state
            .findShard(new ShardId(request.getShardId()))
            .filter(it -> it.phase() == Assignment.Phase.OPENING)
            .filter(it -> it.epoch().value() == request.getEpoch())
            .map(it -> it.contents().files())
            .orElse(List.of());
    var page = ListShardFilesReply.newBuilder().setTotal(files.size());
    var indexes = new HashMap<RowKey, Integer>();
    long bytes = 0;
    for (int i = request.getFromIndex();
        i >= 0 && i < files.size() && bytes < FULL_PAGE_BYTES;
        i++) {
      SortedFileRef file = files.get(i);
      SortedFile encoded =
          StateWire.located(file).setGivenUp(file.givenUp()).setCleared(file.cleared()).build();
      page.addFiles(encoded);
      bytes += encoded.getSerializedSize();
      for (RowKey key : List.of(file.range().start(), file.range().end())) {
        Integer known = indexes.putIfAbsent(key, page.getKeysCount());
        page.addBounds(known != null ? known : page.getKeysCount());
        if (known == null) {
          page.addKeys(ByteString.copyFrom(key.bytes()));
          bytes += key.bytes().length;
        }
      }
    }
    return page.build();
  }
}
