package io.refloat.coordinator.api;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.TableId;
import io.refloat.protocol.control.CountReferencesReply;
import io.refloat.protocol.control.CountReferencesRequest;

/** Tells a server who else refers to its shards' files, which only the coordinator knows. */
final class ReferenceCounts {
  private ReferenceCounts() {}

  static CountReferencesReply of(ClusterState state, CountReferencesRequest request) {
    var reply = CountReferencesReply.newBuilder();
    for (CountReferencesRequest.File file : request.getFilesList()) {
      reply
          .addCountsBuilder()
          .setInTable(
              state
                  .findTable(new TableId(file.getTableId()))
                  .map(it -> it.files().referencesTo(file.getPath()))
                  .orElse(0))
          .setInAll(
              Math.max(
                  state.files().references(file.getPath())
                      + (state.files().isPinned(file.getPath()) ? 1 : 0),
                  1));
    }
    return reply.build();
  }
}
