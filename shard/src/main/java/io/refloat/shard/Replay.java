package io.refloat.shard;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.compaction.Reach;
import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.file.Checkpoint;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.memory.MemoryTable;
import io.refloat.shard.memory.ReplayedTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Takes logged edits back into memory. An edit holds its own results, and its cells their own
 * sequence, so nothing is evaluated again and nothing is copied: each edit is checked, noted in the
 * history, and indexed where it lies. Edits must come in order of epoch.
 */
final class Replay {
  /** A spilled file is only ever reported beside a flushed one, which has the checkpoint. */
  private static final Checkpoint NO_CHECKPOINT = new History(0).checkpoint(Sequence.FIRST);

  private final History history;
  private final FileMaker files;
  private final List<SortedFile> runs;
  private final long memoryBytes;
  private final BooleanSupplier cancelled;

  private final List<MemoryTable> tables = new ArrayList<>();
  private final List<SortedFile> spilled = new ArrayList<>();
  private ReplayedTable.Builder building = new ReplayedTable.Builder();
  private boolean sawEdit;

  /** {@code runs} hold the inherited edits that need no replay. */
  Replay(
      History history,
      FileMaker files,
      List<SortedFile> runs,
      long memoryBytes,
      BooleanSupplier cancelled) {
    this.history = history;
    this.files = files;
    this.runs = runs;
    this.memoryBytes = memoryBytes;
    this.cancelled = cancelled;
  }

  void takeAll(Strand strand, Iterator<ByteBuffer> buffers) {
    while (buffers.hasNext()) {
      var edits = new EditScanner(compact(buffers.next()));
      while (edits.next()) {
        take(strand, edits);
      }
      endBuffer();
    }
  }

  /**
   * A table keeps whole arrays, and a small part of one that many shards share would pin it all.
   */
  private static ByteBuffer compact(ByteBuffer edits) {
    return edits.remaining() >= ByteReader.of(edits).array().length / 2
        ? edits
        : ByteBuffer.allocate(edits.remaining()).put(edits.duplicate()).flip();
  }

  void take(Strand strand, EditScanner edit) {
    if (strand.admit(edit)) {
      history.add(building.add(edit));
    }
    sawEdit = true;
  }

  /** Spills if memory is short, and throws if the opening has been cancelled. */
  void endBuffer() {
    FileMaker.check(cancelled);
    long bytes = building.heapBytes() + tables.stream().mapToLong(MemoryTable::heapBytes).sum();
    if (bytes > memoryBytes) {
      finishTable();
      spill();
    } else if (building.isFull()) {
      finishTable();
    }
  }

  private void spill() {
    if (!tables.isEmpty()) {
      // The runs of one epoch lie between its replayed edits and those of the epoch before.
      Reach reach = runs.isEmpty() ? Reach.UNBROKEN : Reach.SCATTERED;
      var cursors = tables.stream().map(table -> table.cursor(Long.MAX_VALUE)).toList();
      spilled.add(files.write(cursors, reach, NO_CHECKPOINT, cancelled));
      tables.clear();
    }
  }

  private void finishTable() {
    if (!building.isEmpty()) {
      tables.add(building.build());
    }
    building = new ReplayedTable.Builder();
  }

  Inherited finish() {
    finishTable();
    boolean isEmpty = runs.isEmpty() && !sawEdit;
    return new Inherited(runs, List.copyOf(tables), List.copyOf(spilled), isEmpty);
  }
}
