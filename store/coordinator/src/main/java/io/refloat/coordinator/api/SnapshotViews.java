package io.refloat.coordinator.api;

import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotHead;
import io.refloat.procedure.View;
import io.refloat.protocol.admin.ListSnapshotsReply;
import io.refloat.protocol.admin.SnapshotSummary;
import java.util.concurrent.TimeUnit;

/** Snapshots as operators see them. */
final class SnapshotViews {
  private SnapshotViews() {}

  static ListSnapshotsReply page(View<ClusterState> view, String from, int limit, int mostBytes) {
    var reply = ListSnapshotsReply.newBuilder();
    int bytes = 0;
    for (Snapshot snapshot : view.state().snapshots().from(from)) {
      if (reply.getSnapshotsCount() == limit || bytes >= mostBytes) {
        return reply.setNextName(snapshot.name()).build();
      }
      SnapshotSummary summary = summary(view, snapshot);
      reply.addSnapshots(summary);
      bytes += summary.getSerializedSize();
    }
    return reply.build();
  }

  private static SnapshotSummary summary(View<ClusterState> view, Snapshot snapshot) {
    SnapshotHead head = snapshot.head();
    long expires = view.wallMicros() + TimeUnit.MICROSECONDS.convert(head.timeLeft(view.clock()));
    return SnapshotSummary.newBuilder()
        .setName(head.name())
        .setTable(snapshot.table())
        .setState(stateOf(snapshot, view.state()))
        .setOrigin(head.origin())
        .setRange(StateWire.range(head.range()))
        .setShards(snapshot.totals().shards())
        .setStoredBytes(snapshot.totals().storedBytes())
        .setCreatedMicros(head.createdMicros())
        .setExpiresMicros(head.isForUndo() ? expires : head.expiresMicros())
        .build();
  }

  private static SnapshotSummary.State stateOf(Snapshot snapshot, ClusterState state) {
    if (!snapshot.isComplete()) {
      return SnapshotSummary.State.TAKING;
    }
    return snapshot.isDamagedIn(state)
        ? SnapshotSummary.State.DAMAGED
        : SnapshotSummary.State.READY;
  }
}
