package io.refloat.shard;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.Row;
import io.refloat.shard.read.ReadPlan;
import io.refloat.shard.read.Reads;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A shard's current {@link Sources}, and reading them. Reads take no lock. */
final class Contents {
  private final AtomicReference<Sources> sources;

  Contents(Sources initial) {
    sources = new AtomicReference<>(initial);
  }

  Sources current() {
    return requireNonNull(sources.get());
  }

  /** Swaps the sources for others with the same meaning, and returns the old ones. */
  Sources replace(UnaryOperator<Sources> change) {
    return requireNonNull(sources.getAndUpdate(change));
  }

  /**
   * Runs a read over the edits up to a counter. That is asked for only after the sources are held:
   * with an earlier one, the read might need versions that a flush has since left out.
   */
  <T> T read(
      LongSupplier through, Predicate<SortedFile> mayMatter, Function<List<CellCursor>, T> read) {
    Sources held = hold();
    try {
      return read.apply(held.cursors(through.getAsLong(), mayMatter));
    } finally {
      held.readers().leave();
    }
  }

  /** Caches the block at {@code key} of each file that may matter, holding one at a time. */
  void prefetch(StoredCell key, Predicate<SortedFile> mayMatter) {
    Sources held = hold();
    try {
      held.allFiles().stream().filter(mayMatter).forEach(file -> file.prefetch(key));
    } finally {
      held.readers().leave();
    }
  }

  private Sources hold() {
    Sources held = current();
    while (!held.readers().enter()) {
      held = current();
    }
    return held;
  }

  Row row(LongSupplier through, byte[] row, ReadPlan plan, long maxBytes) {
    StoredCell start = StoredCell.beforeRow(row);
    return read(
        through, file -> file.mayHave(start), cursors -> Reads.row(cursors, start, plan, maxBytes));
  }
}
