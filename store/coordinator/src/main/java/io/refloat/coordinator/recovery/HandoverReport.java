package io.refloat.coordinator.recovery;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.Limits;
import io.refloat.protocol.control.ClosedEpoch;
import io.refloat.protocol.control.FileChange;
import java.util.Optional;

/** A server's word that it has closed a shard, with the edits that are in none of its files. */
public record HandoverReport(ShardId shard, AssignmentEpoch epoch, ByteString edits) {
  public HandoverReport {
    if (edits.size() > Limits.MAX_HANDOVER_BYTES) {
      throw new IllegalArgumentException(
          "a shard hands over at most " + Limits.MAX_HANDOVER_BYTES + " bytes");
    }
  }

  /** Of a shard whose files have all of its edits. */
  public static HandoverReport of(ClosedEpoch message) {
    return new HandoverReport(
        new ShardId(message.getShardId()),
        new AssignmentEpoch(message.getEpoch()),
        ByteString.EMPTY);
  }

  /** Empty if the message is a {@link FileReport}. */
  public static Optional<HandoverReport> of(FileChange message) {
    return Optional.of(message)
        .filter(it -> !it.getLastEdits().isEmpty())
        .map(
            it ->
                new HandoverReport(
                    new ShardId(it.getShardId()),
                    new AssignmentEpoch(it.getEpoch()),
                    it.getLastEdits()));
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
      transaction.change(new ClusterChange.ShardHandedOver(shard, edits));
    }
    return isWanted;
  }
}
