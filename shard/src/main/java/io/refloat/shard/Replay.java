package io.refloat.shard;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.compaction.Reach;
import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.edit.Receipt;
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
  /** A replay that must spill cuts its memory into this many tables, to write them side by side. */
  private static final int TABLES_IN_MEMORY = 4;

  /** Each table is one more for every read to look in. */
  private static final long SMALLEST_TABLE_BYTES = 16 << 20;

  private static final int RECEIPTS_AT_ONCE = 1 << 14;

  private final History history;
  private final Spills spills;
  private final List<SortedFile> runs;
  private final long memoryBytes;
  private final long tableBytes;
  private final BooleanSupplier cancelled;

  private final List<Receipt> receipts = new ArrayList<>();
  private final List<ReplayedTable.Builder> filled = new ArrayList<>();
  private ReplayedTable.Builder building = new ReplayedTable.Builder();
  private boolean sawEdit;

  /** {@code runs} hold the inherited edits that need no replay. */
  Replay(
      History history,
      Spills spills,
      List<SortedFile> runs,
      long memoryBytes,
      BooleanSupplier cancelled) {
    this.history = history;
    this.spills = spills;
    this.runs = runs;
    this.memoryBytes = memoryBytes;
    this.tableBytes = Math.max(memoryBytes / TABLES_IN_MEMORY, SMALLEST_TABLE_BYTES);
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

  private void take(Strand strand, EditScanner edit) {
    if (strand.admit(edit)) {
      receipts.add(building.add(edit));
    }
    sawEdit = true;
  }

  /** Spills if memory is short, and throws if the opening has been cancelled. */
  private void endBuffer() {
    FileMaker.check(cancelled);
    if (receipts.size() >= RECEIPTS_AT_ONCE) {
      noteReceipts();
    }
    long bytes =
        building.heapBytes() + filled.stream().mapToLong(ReplayedTable.Builder::heapBytes).sum();
    if (bytes > memoryBytes || building.heapBytes() > tableBytes || building.isFull()) {
      finishTable();
      if (bytes > memoryBytes || spills.haveBegun()) {
        spill();
      }
    }
    spills.awaitHolding(memoryBytes - building.heapBytes());
  }

  private void noteReceipts() {
    history.addAll(receipts);
    receipts.clear();
  }

  private void spill() {
    // The runs of one epoch lie between its replayed edits and those of the epoch before.
    Reach reach = runs.isEmpty() ? Reach.UNBROKEN : Reach.SCATTERED;
    filled.forEach(table -> spills.begin(table, reach));
    filled.clear();
  }

  private void finishTable() {
    if (!building.isEmpty()) {
      filled.add(building);
    }
    building = new ReplayedTable.Builder();
  }

  Inherited finish() {
    noteReceipts();
    finishTable();
    List<MemoryTable> tables = filled.stream().<MemoryTable>map(it -> it.build()).toList();
    return new Inherited(runs, tables, spills.finish(), runs.isEmpty() && !sawEdit);
  }
}
