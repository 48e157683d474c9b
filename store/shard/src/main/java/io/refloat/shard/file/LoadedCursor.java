package io.refloat.shard.file;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.CellDemand;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.FileRef;
import org.jspecify.annotations.Nullable;

/** Gives the cells of a bulk load's file the sequence at which it was attached. */
public final class LoadedCursor implements CellCursor {
  private final CellCursor stored;
  private final Sequence sequence;
  private final StoredCell view = new StoredCell();

  private LoadedCursor(CellCursor stored, Sequence sequence) {
    this.stored = stored;
    this.sequence = sequence;
  }

  /** Leaves the cursor of any other file as it is. */
  public static CellCursor of(FileRef ref, CellCursor stored) {
    return ref.loadEpoch() == 0 ? stored : new LoadedCursor(stored, sequenceOf(ref));
  }

  static Sequence sequenceOf(FileRef ref) {
    return new Sequence(ref.loadEpoch(), 1);
  }

  @Override
  public @Nullable StoredCell seek(StoredCell key) {
    return stamped(stored.seek(key));
  }

  @Override
  public @Nullable StoredCell next() {
    return stamped(stored.next());
  }

  @Override
  public void narrowTo(CellDemand demand) {
    stored.narrowTo(demand);
  }

  @Override
  public byte @Nullable [] rewindBelow(StoredCell beforeRow) {
    return stored.rewindBelow(beforeRow);
  }

  @Override
  public Sequence newest() {
    return sequence;
  }

  /** The stored cursor's own view stays as it is, since it decodes the next cell from that. */
  private @Nullable StoredCell stamped(@Nullable StoredCell cell) {
    if (cell == null) {
      return null;
    }
    view.moveTo(cell);
    view.setVersion(cell.timestamp(), sequence.epoch(), sequence.counter());
    return view;
  }
}
