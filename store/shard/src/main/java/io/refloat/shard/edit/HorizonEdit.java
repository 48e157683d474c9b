package io.refloat.shard.edit;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.expiry.Horizons;

/** An edit that a shard makes by itself, to keep expired cells hidden. It has no row or cell. */
public record HorizonEdit(Horizons horizons) implements HistoryEntry {
  public byte[] encode(Sequence sequence) {
    return EditFormat.encode(sequence, horizons);
  }
}
