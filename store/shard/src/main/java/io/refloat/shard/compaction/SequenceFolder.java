package io.refloat.shard.compaction;

import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.expiry.Horizons;
import io.refloat.shard.file.SortedFile;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Gives the puts that a compaction keeps one sequence, which then takes no room. That is the newest
 * of its inputs. A kept put is already later than every tombstone among those that covers it, and
 * any other edit is earlier or later than all of them, so no read can tell. A lower sequence would
 * not do: it would make a change look older than the first piece of a row that is being read.
 */
public final class SequenceFolder implements UnaryOperator<StoredCell> {
  private final Sequence newest;
  private final Horizons horizons;
  private final StoredCell last = new StoredCell();

  private SequenceFolder(Sequence newest, Horizons horizons) {
    this.newest = newest;
    this.horizons = horizons;
  }

  /**
   * Returns one that changes nothing, unless the inputs are an unbroken stretch of the shard's
   * history.
   *
   * @param files all of the shard's. Every edit that is in none of them must be later than all that
   *     are
   */
  public static UnaryOperator<StoredCell> of(
      List<SortedFile> inputs, List<SortedFile> files, Horizons horizons) {
    return CompactionScope.of(inputs, files) == CompactionScope.SCATTERED
        ? UnaryOperator.identity()
        : new SequenceFolder(
            inputs.stream().map(SortedFile::newest).reduce(Sequence.FIRST, Sequence::max),
            horizons);
  }

  /** The result is valid until the next call. */
  @Override
  public StoredCell apply(StoredCell kept) {
    boolean wasReplaced =
        kept.timestamp() == last.timestamp()
            && last.kind() == CellType.PUT
            && kept.family() == last.family()
            && kept.hasQualifierOf(last)
            && kept.hasRowOf(last);
    last.moveTo(kept);
    if (kept.kind() == CellType.PUT && !wasReplaced && !horizons.hide(kept)) {
      last.setVersion(kept.timestamp(), newest.epoch(), newest.counter());
    }
    return last;
  }
}
