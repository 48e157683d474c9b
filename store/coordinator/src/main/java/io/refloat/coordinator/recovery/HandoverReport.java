package io.refloat.coordinator.recovery;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.CheckpointRef;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.Limits;
import io.refloat.protocol.control.ClosedEpoch;
import io.refloat.protocol.control.ClosingCheckpoint;
import io.refloat.protocol.control.FileChange;
import java.util.Optional;

/**
 * A server's word that it has closed a shard.
 *
 * @param lastEdits what records the close with the edits that are in none of its files, if any
 */
public record HandoverReport(
    ShardId shard, AssignmentEpoch epoch, Optional<ClusterChange> lastEdits) {
  /** Of a shard whose files have all of its edits. */
  public static HandoverReport of(ClosedEpoch message) {
    return new HandoverReport(
        new ShardId(message.getShardId()),
        new AssignmentEpoch(message.getEpoch()),
        Optional.empty());
  }

  /** Empty if the message is a {@link FileReport}. */
  public static Optional<HandoverReport> of(FileChange message) {
    ByteString edits = message.getLastEdits();
    if (edits.isEmpty()) {
      return Optional.empty();
    }
    if (edits.size() > Limits.MAX_HANDOVER_BYTES) {
      throw new IllegalArgumentException(
          "a shard hands over at most " + Limits.MAX_HANDOVER_BYTES + " bytes");
    }
    var shard = new ShardId(message.getShardId());
    return Optional.of(
        new HandoverReport(
            shard,
            new AssignmentEpoch(message.getEpoch()),
            Optional.of(new ClusterChange.ShardHandedOver(shard, edits))));
  }

  public static HandoverReport of(
      ClosingCheckpoint.Part part, IncarnationId id, CheckpointRef.Place place) {
    var shard = new ShardId(part.getShardId());
    long bytes = Math.clamp(part.getBytes(), 0, place.offset());
    return new HandoverReport(
        shard,
        new AssignmentEpoch(part.getEpoch()),
        Optional.of(new ClusterChange.ShardCheckpointed(shard, id, place, bytes)));
  }

  /**
   * Records it, unless that has been done, and says whether the server may let go of the edits. A
   * living server's epoch ends only by its own word, so one that is over has had this, or a drop.
   */
  public boolean record(
      Transaction<ClusterState, ClusterChange, Effect> transaction, IncarnationId server) {
    ClusterState state = transaction.state();
    Optional<ShardState> held =
        state
            .findShard(shard)
            .filter(it -> it.epoch().equals(epoch) && it.phase() != Assignment.Phase.CLOSED);
    if (held.isEmpty()) {
      return state.servers().isLiving(server);
    }
    boolean isWanted =
        held.get().phase() == Assignment.Phase.CLOSING && held.get().server().equals(server);
    if (isWanted) {
      transaction.change(lastEdits.orElseThrow());
    }
    return isWanted;
  }
}
