package io.refloat.shard;

import static java.util.Objects.requireNonNull;

import io.refloat.environment.Environment;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.file.FileSample;
import io.refloat.shard.file.HotBlocks;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.Row;
import io.refloat.shard.read.ReadPlan;
import io.refloat.shard.read.Reads;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
      LongSupplier through, ReadStart start, ReadScope scope, Function<List<CellCursor>, T> read) {
    Sources held = hold();
    try {
      if (scope.mayWait()) {
        fetchSideBySide(held.stored(), start, scope);
      }
      Predicate<SortedFile> needed = file -> start.mayNeed(file, scope);
      return read.apply(
          held.cursors(through.getAsLong(), needed, file -> start.cursorOf(file, scope)));
    } finally {
      held.readers().leave();
    }
  }

  /**
   * A merge seeks in one file after another, and on a cold shard would add up their round trips.
   */
  private void fetchSideBySide(List<SortedFile> stored, ReadStart start, ReadScope scope) {
    List<SortedFile> cold = stored.stream().filter(start::wouldWaitFor).toList();
    if (cold.size() >= 2) {
      scope.rehearse(() -> Fetches.forEach(environment, cold, file -> start.prefetch(file, scope)));
    }
  }

  Midpoint midpoint(Function<SortedFile, FileSample> sample) {
    Sources held = hold();
    try {
      return Midpoint.of(held.files().stream().map(sample).toList());
    } finally {
      held.readers().leave();
    }
  }

  void prefetch(HotBlocks.Batch batch, ReadScope scope) {
    Sources held = hold();
    try {
      batch.fetch(held.stored(), scope);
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

  Row row(
      LongSupplier through, byte[] row, Supplier<ReadPlan> plan, long maxBytes, ReadScope scope) {
    ReadStart start = ReadStart.ofRow(row);
    return read(
        through,
        start,
        scope,
        cursors -> Reads.row(cursors, start.key(), plan.get(), maxBytes, scope));
  }
}
