package io.refloat.shard.edit;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.Outcome;
import java.util.List;

/** What the edit of a change tells its shard besides its cells. */
public record EditHeader(ChangeId id, Outcome.Decided outcome, long pickedTimestamp)
    implements HistoryEntry {
  /**
   * Of no client, since theirs are random. Its stamp is the lowest, so forgetting it costs nothing.
   */
  static final ChangeId OF_THE_SHARD = new ChangeId(0x6c6f_6164_7374_616dL, 0, 0, 0);

  /** Of a change that does nothing but use up a timestamp. */
  public static EditHeader reserving(long timestamp) {
    return new EditHeader(OF_THE_SHARD, new Outcome.Applied(List.of()), timestamp);
  }

  public boolean isReservation() {
    return id.client() == OF_THE_SHARD.client();
  }

  /** As an edit with no cells. */
  public byte[] encodeAlone(byte[] row, Sequence sequence) {
    return EditFormat.encode(row, sequence, this, new NewCell[0]);
  }
}
