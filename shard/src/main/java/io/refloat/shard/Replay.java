package io.refloat.shard;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.file.Checkpoint;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.memory.LiveTable;
import io.refloat.shard.memory.MemoryTable;
import io.refloat.shard.memory.ReplayedTable;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.LogPiece;
import io.refloat.storage.FileReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Reads a shard's log pieces back into memory. An edit holds its own results, and its cells their
 * own sequence, so nothing is evaluated again and nothing is copied: each edit is checked, noted in
 * the history, and indexed where it lies.
 */
final class Replay {
  /** Just under a whole number of G1's regions, so that an array this large wastes none. */
  private static final int WINDOW_BYTES = (4 << 20) - 1024;

  private static final int SMALLEST_WINDOW_BYTES = 256;

  /** Far above any edit that a server accepts. */
  private static final int LARGEST_WINDOW_BYTES = 64 << 20;

  /** A spilled file is only ever reported beside a flushed one, which has the checkpoint. */
  private static final Checkpoint NO_CHECKPOINT = new History(0).checkpoint(Sequence.FIRST, 0);

  /** The pieces of one epoch, as one ancestor of this shard inherited them. */
  private record Strand(Epoch epoch, KeyRange range) {}

  /** A piece whose file is open, and whose first bytes have arrived. */
  private record Begun(FileReader file, ByteBuffer firstWindow) {}

  private final ShardContext context;
  private final Opening opening;
  private final History history;
  private final FileMaker files;
  private final BooleanSupplier cancelled;
  private final int usualWindow;

  private final Map<Strand, Long> lastCounters = new HashMap<>();
  private final List<MemoryTable> tables = new ArrayList<>();
  private final List<SortedFile> spilled = new ArrayList<>();
  private ReplayedTable.Builder building = new ReplayedTable.Builder();

  Replay(
      ShardContext context,
      Opening opening,
      History history,
      FileMaker files,
      BooleanSupplier cancelled) {
    this.context = context;
    this.opening = opening;
    this.history = history;
    this.files = files;
    this.cancelled = cancelled;
    usualWindow = Math.clamp(opening.replayMemoryBytes() / 4, SMALLEST_WINDOW_BYTES, WINDOW_BYTES);
  }

  /** Replays every piece, and returns the shard's sources with {@code recorded} as its files. */
  Sources run(List<SortedFile> recorded) {
    // In order of epoch, so that what is spilled together is an unbroken stretch of each row.
    Comparator<LogPiece> byEpoch = Comparator.comparingLong(piece -> piece.epoch().value());
    List<LogPiece> pieces = opening.pieces().stream().sorted(byEpoch).toList();
    // Pieces are mostly far smaller than a window, and then more of them fit.
    long largest = pieces.stream().mapToLong(LogPiece::bytes).max().orElse(1);
    long fit = opening.replayMemoryBytes() / 2 / Math.clamp(largest, 1, usualWindow);
    int atOnce = Math.clamp(fit, 1, Fetches.MOST_AT_ONCE);
    var fetches = new Fetches<>(context.environment(), pieces, this::begin, atOnce);
    Sequence filed =
        recorded.stream().map(SortedFile::checkpointAsOf).reduce(Sequence.FIRST, Sequence::max);
    for (LogPiece piece : pieces) {
      try {
        replay(piece, fetches.next(), filed);
      } catch (CorruptDataException e) {
        throw new CorruptDataException("log piece " + piece.path() + " at " + piece.offset(), e);
      }
    }
    finishTable();
    return new Sources(
        new LiveTable(opening.epoch()),
        List.copyOf(tables),
        List.copyOf(spilled),
        recorded,
        new Readers());
  }

  private Begun begin(LogPiece piece) {
    FileReader file = context.pieceFiles().open(piece.path());
    long end = piece.offset() + piece.bytes();
    if (piece.offset() < 0 || end < piece.offset() || end > file.length()) {
      throw new CorruptDataException("it lies outside its file");
    }
    return new Begun(file, file.read(piece.offset(), (int) Math.min(usualWindow, piece.bytes())));
  }

  private void replay(LogPiece piece, Begun begun, Sequence filed) {
    long end = piece.offset() + piece.bytes();
    var strand = new Strand(piece.epoch(), piece.range().intersect(opening.range()));
    var progress = new Progress(strand, piece.offset(), filed);
    int window = usualWindow;
    while (progress.offset < end) {
      FileMaker.check(cancelled);
      long from = progress.offset;
      ByteBuffer bytes =
          from == piece.offset() && window == usualWindow
              ? begun.firstWindow()
              : begun.file().read(from, (int) Math.min(window, end - from));
      progress.takeAll(new EditScanner(bytes), from + window >= end);
      window = progress.offset > from ? usualWindow : 2 * window;
      if (window > LARGEST_WINDOW_BYTES) {
        throw new CorruptDataException("an edit is impossibly long");
      }
      keepWithinMemory();
    }
    if (progress.edits != piece.edits()) {
      throw new CorruptDataException("it has " + progress.edits + " edits, not " + piece.edits());
    }
    lastCounters.put(strand, progress.counter);
  }

  private void keepWithinMemory() {
    long bytes = building.heapBytes() + tables.stream().mapToLong(MemoryTable::heapBytes).sum();
    if (bytes > opening.replayMemoryBytes()) {
      finishTable();
      if (!tables.isEmpty()) {
        spilled.add(files.flush(tables, NO_CHECKPOINT, cancelled));
        tables.clear();
      }
    } else if (building.isFull()) {
      finishTable();
    }
  }

  private void finishTable() {
    if (!building.isEmpty()) {
      tables.add(building.build());
    }
    building = new ReplayedTable.Builder();
  }

  /** How far one piece has been replayed. */
  private final class Progress {
    private static final long NONE_YET = 0;

    private final Strand strand;

    /** No file holds a later edit than this. */
    private final Sequence filed;

    private long offset;
    private long edits;
    private long counter;

    Progress(Strand strand, long offset, Sequence filed) {
      this.strand = strand;
      this.filed = filed;
      this.offset = offset;
      this.counter = lastCounters.getOrDefault(strand, NONE_YET);
    }

    void takeAll(EditScanner scanner, boolean endsPiece) {
      while ((endsPiece || scanner.hasWholeEdit()) && scanner.next()) {
        take(scanner);
      }
    }

    private void take(EditScanner edit) {
      if (edit.epoch() != strand.epoch().value()) {
        throw new CorruptDataException("it has an edit of another epoch, " + edit.epoch());
      }
      if (counter == NONE_YET) {
        requireFiledBefore(edit);
      } else if (edit.counter() != counter + 1) {
        throw new CorruptDataException("edit " + edit.counter() + " follows edit " + counter);
      }
      counter = edit.counter();
      offset += edit.length();
      edits++;
      if (edit.isIn(strand.range())) {
        history.add(building.add(edit));
      }
    }

    /** An epoch counts from 1, so whatever came before its first piece must have been flushed. */
    private void requireFiledBefore(EditScanner first) {
      long previous = first.counter() - 1;
      if (previous > 0 && filed.isBefore(new Sequence(first.epoch(), previous))) {
        throw new CorruptDataException("edit " + previous + " is in no file and no earlier piece");
      }
    }
  }
}
