package io.refloat.shard;

import static java.util.Objects.requireNonNull;

import io.refloat.environment.Environment;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.SmallRead;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.Row;
import io.refloat.shard.read.ReadPlan;
import io.refloat.shard.read.Reads;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** A shard's current {@link Sources}, and reading them. Reads take no lock. */
final class Contents {
  private final Environment environment;
  private final AtomicReference<Sources> sources;

  Contents(Environment environment, Sources initial) {
    this.environment = environment;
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
      LongSupplier through, ReadStart start, ReadSize size, Function<List<CellCursor>, T> read) {
    Sources held = hold();
    try {
      fetchSideBySide(held.stored(), start);
      if (size == ReadSize.ANY) {
        return read.apply(held.cursors(through.getAsLong(), start::mayNeed, SortedFile::cursor));
      }
      var cursors = held.cursors(through.getAsLong(), start::mayNeed, SortedFile::smallCursor);
      cursors.replaceAll(new SmallRead()::meter);
      return read.apply(cursors);
    } finally {
      held.readers().leave();
    }
  }

  /**
   * A merge seeks in one file after another, and on a cold shard would add up their round trips.
   */
  private void fetchSideBySide(List<SortedFile> stored, ReadStart start) {
    if (stored.size() < 2) {
      return;
    }
    List<SortedFile> cold = stored.stream().filter(start::wouldWaitFor).toList();
    if (cold.size() >= 2) {
      Fetches.forEach(environment, cold, start::prefetch);
    }
  }

  /** Caches the blocks with which a read would begin. A busy row has one in every run. */
  void prefetch(ReadStart start) {
    Sources held = hold();
    try {
      List<SortedFile> cold = held.stored().stream().filter(start::wouldWaitFor).toList();
      if (cold.size() == 1) {
        start.prefetch(cold.getFirst());
      } else {
        Fetches.forEach(environment, cold, start::prefetch);
      }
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

  Row row(LongSupplier through, byte[] row, ReadPlan plan, long maxBytes, ReadSize size) {
    ReadStart start = ReadStart.ofRow(row);
    return read(through, start, size, cursors -> Reads.row(cursors, start.key(), plan, maxBytes));
  }
}
