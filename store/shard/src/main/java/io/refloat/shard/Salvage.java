package io.refloat.shard;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.compaction.CompactionScope;
import io.refloat.shard.file.FileLayout;
import io.refloat.shard.file.LoadedCursor;
import io.refloat.shard.file.SalvagedCells;
import io.refloat.shard.file.SalvagedCells.Place;
import io.refloat.shard.file.SalvagedCells.Shape;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.file.WriteHistorySnapshot;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.LostRuns;
import io.refloat.shard.model.ReplaySource;
import io.refloat.storage.FileRemains;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Copies what live disks still have of the files that an operator has given up, into new files. */
record Salvage(SharedStorage storage, ShardHost host, FileMaker files, BooleanSupplier cancelled) {
  /** The files that take its place, which are none if nothing is left. */
  List<SortedFile> ofSortedFile(FileRef ref) {
    List<FileRemains> remains = storage.salvageFile(ref.path());
    List<SortedFile> copied = copy(ref, remains);
    if (bytesOf(storage.salvageFile(ref.path())) > bytesOf(remains)) {
      throw new StorageException(
          StorageException.Reason.UNAVAILABLE,
          "more of " + ref.path() + " has turned up, so it is copied again");
    }
    return copied;
  }

  private static long bytesOf(List<FileRemains> remains) {
    return remains.stream().mapToLong(it -> it.end() - it.start()).sum();
  }

  private List<SortedFile> copy(FileRef ref, List<FileRemains> remains) {
    List<Place> whole =
        remains.stream().limit(1).map(it -> new Place(0, it.file().length())).toList();
    var shape = new Shape(false, whole, FileLayout.small(files.blockBytes()));
    var sound =
        SalvagedCells.in(ref.path(), remains, shape, it -> isIn(ref.range(), it), this::read);
    Iterator<WriteHistorySnapshot> left = sound.checkpoints(_ -> true);
    boolean hasCheckpoint = left.hasNext();
    List<CellCursor> cursors =
        sound.cursors().stream().map(it -> LoadedCursor.of(ref, it)).toList();
    if (cursors.isEmpty() && !hasCheckpoint) {
      return List.of();
    }
    WriteHistorySnapshot checkpoint = hasCheckpoint ? left.next() : Spills.NO_CHECKPOINT;
    return List.of(
        files
            .within(ref.range())
            .write(_ -> cursors, CompactionScope.SCATTERED, checkpoint, cancelled));
  }

  /** Files like spilled ones. The log or other runs may have some of the same cells. */
  List<SortedFile> ofRuns(ReplaySource inheritance, KeyRange range, DedupLoader dedup) {
    long epoch = inheritance.epoch().value();
    long flushed = inheritance.flushedThrough();
    var written = new ArrayList<SortedFile>();
    inheritance
        .lostRuns()
        .remains()
        .forEach(
            (path, left) -> {
              var sound =
                  SalvagedCells.in(
                      path,
                      left.stretches(),
                      new Shape(true, placesOf(left), FileLayout.small(files.blockBytes())),
                      it -> it.epoch() == epoch && it.counter() > flushed && isIn(range, it),
                      this::read);
              sound
                  .checkpoints(asOf -> asOf.epoch() == epoch && asOf.counter() > flushed)
                  .forEachRemaining(dedup::absorb);
              List<CellCursor> cursors = sound.cursors();
              if (!cursors.isEmpty() && !inheritance.cleared()) {
                written.add(
                    files.write(
                        _ -> cursors, CompactionScope.SCATTERED, Spills.NO_CHECKPOINT, cancelled));
              }
            });
    if (storage.hasAnyReturned(inheritance.lostRuns().silentNodes())) {
      throw new StorageException(
          StorageException.Reason.UNAVAILABLE,
          "a file node is back, so lost runs are copied again");
    }
    return written;
  }

  private static List<Place> placesOf(LostRuns.File file) {
    return file.runs().entrySet().stream()
        .map(it -> new Place(it.getKey(), it.getKey() + it.getValue()))
        .toList();
  }

  private static boolean isIn(KeyRange range, StoredCell cell) {
    return range.contains(cell.array(), cell.rowFrom(), cell.rowTo());
  }

  private void read(long bytes) {
    FileMaker.check(cancelled);
    host.salvaged(bytes);
  }
}
