package io.refloat.shard;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.edit.HistoryEntry;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.memtable.Memtable;
import io.refloat.shard.memtable.ReplayedMemtable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes logged edits back into memory. An edit holds its own results, and its cells their own
 * sequence, so nothing is evaluated again: each edit is checked, noted in the history, and indexed
 * where it lies. Edits must come in order of epoch.
 *
 * <p>Its tables, with the scratch of their sorts, stay within a given memory. That is checked after
 * every edit, so it holds for any shape of log, to within one edit.
 */
final class WalReplay {
  /** A replay that must spill cuts its memory into this many tables, to write them side by side. */
  private static final int TABLES_IN_MEMORY = 4;

  /** Each table is one more for every read to look in. */
  private static final long SMALLEST_TABLE_BYTES = 16 << 20;

  /** Two tables that share an array both pay for it, so an array is a small part of the memory. */
  private static final int ARRAYS_IN_MEMORY = 16;

  /** The edits, and an index of even the smallest cells. */
  private static final int HEAP_PER_LOG_BYTE = 3;

  /** Receipts are noted after this much log. Decoded, they take a few times as much at most. */
  private static final int UNNOTED_BYTES = 256 << 10;

  private final DedupLoader history;
  private final Spills spills;
  private final @Nullable WalBackedEdits left;
  private final List<SortedFile> runs;
  private final List<SortedFile> salvaged;
  private final long memoryBytes;
  private final long tableBytes;
  private final BooleanSupplier cancelled;
  private final List<HistoryEntry> receipts = new ArrayList<>();
  private final List<Memtable> kept = new ArrayList<>();
  private ReplayedMemtable.Builder building = new ReplayedMemtable.Builder();
  private long keptBytes;
  private long unnotedBytes;
  private boolean sawEdit;

  /**
   * {@code runs} and {@code salvaged} hold the inherited edits that need no replay. With {@code
   * left}, nothing is spilled.
   */
  WalReplay(
      DedupLoader history,
      Spills spills,
      @Nullable WalBackedEdits left,
      List<SortedFile> runs,
      List<SortedFile> salvaged,
      long memoryBytes,
      BooleanSupplier cancelled) {
    this.history = history;
    this.spills = spills;
    this.left = left;
    this.runs = runs;
    this.salvaged = salvaged;
    this.memoryBytes = memoryBytes;
    this.tableBytes = Math.max(memoryBytes / TABLES_IN_MEMORY, SMALLEST_TABLE_BYTES);
    this.cancelled = cancelled;
  }

  /** Runs have added to the history, which a flush must keep even if their rows are cleared. */
  void noteEarlierEdits() {
    sawEdit = true;
  }

  /** Throws if the opening is cancelled. */
  void takeAll(ReplayFilter strand, Iterator<ByteBuffer> buffers, IntFunction<ByteBuffer> again) {
    for (int place = 0; buffers.hasNext(); place++) {
      int at = place;
      ByteBuffer buffer = buffers.next().slice();
      while (buffer.hasRemaining()) {
        if (left != null && !strand.isCleared() && !hasRoomForPiece(buffer)) {
          leavePiece(left, strand, buffer, () -> again.apply(at));
        } else {
          for (var edit = new EditScanner(takePiece(buffer)); edit.next(); ) {
            take(strand, edit);
            keepWithinMemory(edit);
          }
        }
        FileMaker.check(cancelled);
      }
    }
  }

  private boolean hasRoomForPiece(ByteBuffer edits) {
    long bytes = EditScanner.wholeEditsWithin(edits, memoryBytes / ARRAYS_IN_MEMORY);
    return keptBytes + building.peakBytes() + HEAP_PER_LOG_BYTE * bytes <= memoryBytes;
  }

  private void leavePiece(
      WalBackedEdits left, ReplayFilter strand, ByteBuffer edits, Supplier<ByteBuffer> again) {
    int offset = edits.position();
    int bytes = EditScanner.wholeEditsWithin(edits, WalBackedEdits.PIECE_BYTES);
    var edit = new EditScanner(edits.slice(offset, bytes));
    edits.position(offset + bytes);
    var table = new ReplayedMemtable.Builder();
    var needed = new BitSet();
    for (int place = 0; edit.next(); place++) {
      if (strand.admit(edit)) {
        receipts.add(table.add(edit));
        needed.set(place);
      }
    }
    sawEdit = true;
    noteReceipts();
    if (!table.isEmpty()) {
      Supplier<ByteBuffer> piece = () -> again.get().slice().slice(offset, bytes);
      keptBytes += left.leave(table.build(), needed, piece).heapBytes();
    }
  }

  /**
   * A table keeps whole arrays. So edits are copied out of one that is too large, and out of one
   * that they share with other shards.
   */
  private ByteBuffer takePiece(ByteBuffer edits) {
    int bytes = EditScanner.wholeEditsWithin(edits, memoryBytes / ARRAYS_IN_MEMORY);
    ByteBuffer piece = edits.slice(edits.position(), bytes);
    edits.position(edits.position() + bytes);
    return bytes >= ByteReader.of(piece).array().length / 2 && !edits.hasRemaining()
        ? piece
        : ByteBuffer.allocate(bytes).put(piece).flip();
  }

  private void take(ReplayFilter strand, EditScanner edit) {
    if (strand.admit(edit)) {
      receipts.add(strand.isCleared() ? edit.read(_ -> {}) : building.add(edit));
    }
    sawEdit = true;
  }

  private void keepWithinMemory(EditScanner last) {
    unnotedBytes += last.length();
    if (unnotedBytes >= UNNOTED_BYTES) {
      noteReceipts();
    }
    long peak = building.peakBytes();
    if (peak > tableBytes || keptBytes + peak > memoryBytes || building.isFull()) {
      cutTable();
    } else {
      spills.awaitHolding(memoryBytes - peak);
    }
  }

  private void noteReceipts() {
    history.addAll(receipts);
    receipts.clear();
    unnotedBytes = 0;
  }

  /** A sorted table needs no scratch, so sorting it early may leave room enough for the rest. */
  private void cutTable() {
    if (spills.haveBegun()) {
      spills.begin(building::build, building.peakBytes());
    } else {
      keep(building.build());
    }
    building = new ReplayedMemtable.Builder();
    if (left == null && keptBytes > memoryBytes - memoryBytes / TABLES_IN_MEMORY) {
      kept.forEach(table -> spills.begin(() -> table, table.heapBytes()));
      kept.clear();
      keptBytes = 0;
    }
    spills.awaitHolding(memoryBytes);
  }

  private void keep(Memtable table) {
    kept.add(table);
    keptBytes += table.heapBytes();
  }

  RecoveredEdits finish() {
    noteReceipts();
    if (!building.isEmpty()) {
      keep(building.build());
    }
    List<SortedFile> unflushed = left == null ? runs : ReadView.plus(runs, left.files());
    return new RecoveredEdits(
        unflushed,
        List.copyOf(kept),
        ReadView.plus(salvaged, spills.finish()),
        !sawEdit,
        !salvaged.isEmpty());
  }
}
