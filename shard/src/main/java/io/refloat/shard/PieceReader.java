package io.refloat.shard;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.LogPiece;
import io.refloat.storage.FileReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Feeds a shard's log pieces to its replay, in order of epoch and a window at a time. */
final class PieceReader {
  /** Just under a whole number of G1's regions, so that an array this large wastes none. */
  private static final int WINDOW_BYTES = (4 << 20) - 1024;

  private static final int SMALLEST_WINDOW_BYTES = 256;

  /** Far above any edit that a server accepts. */
  private static final int LARGEST_WINDOW_BYTES = 64 << 20;

  private record Origin(Epoch epoch, KeyRange range) {}

  /** A piece whose file is open, and whose first bytes have arrived. */
  private record Begun(FileReader file, ByteBuffer firstWindow) {}

  private final PieceFiles pieceFiles;
  private final KeyRange range;
  private final Replay replay;
  private final Sequence filed;
  private final int usualWindow;
  private final Queue<LogPiece> left;
  private final Fetches<LogPiece, Begun> fetches;
  private final Map<Origin, Strand> strands = new HashMap<>();

  /** No file holds a later edit than {@code filed}. */
  PieceReader(ShardContext context, Opening opening, Replay replay, Sequence filed) {
    this.pieceFiles = context.pieceFiles();
    this.range = opening.range();
    this.replay = replay;
    this.filed = filed;
    usualWindow = Math.clamp(opening.replayMemoryBytes() / 4, SMALLEST_WINDOW_BYTES, WINDOW_BYTES);
    Comparator<LogPiece> byEpoch = Comparator.comparingLong(piece -> piece.epoch().value());
    List<LogPiece> pieces = opening.pieces().stream().sorted(byEpoch).toList();
    left = new ArrayDeque<>(pieces);
    // Pieces are mostly far smaller than a window, and then more of them fit.
    long largest = pieces.stream().mapToLong(LogPiece::bytes).max().orElse(1);
    long fit = opening.replayMemoryBytes() / 2 / Math.clamp(largest, 1, usualWindow);
    int atOnce = Math.clamp(fit, 1, Fetches.MOST_AT_ONCE);
    fetches = new Fetches<>(context.environment(), pieces, this::begin, atOnce);
  }

  /** Replays those pieces of this epoch and earlier ones that are still left. */
  void replayThrough(Epoch epoch) {
    while (!left.isEmpty() && left.element().epoch().value() <= epoch.value()) {
      LogPiece piece = left.remove();
      try {
        replay(piece, fetches.next());
      } catch (CorruptDataException e) {
        throw new CorruptDataException("log piece " + piece.path() + " at " + piece.offset(), e);
      }
    }
  }

  private Begun begin(LogPiece piece) {
    FileReader file = pieceFiles.open(piece.path());
    long end = piece.offset() + piece.bytes();
    if (piece.offset() < 0 || end < piece.offset() || end > file.length()) {
      throw new CorruptDataException("it lies outside its file");
    }
    return new Begun(file, file.read(piece.offset(), (int) Math.min(usualWindow, piece.bytes())));
  }

  private void replay(LogPiece piece, Begun begun) {
    long end = piece.offset() + piece.bytes();
    long offset = piece.offset();
    long edits = 0;
    int window = usualWindow;
    Strand strand = null;
    while (offset < end) {
      long from = offset;
      var scanner =
          new EditScanner(
              from == piece.offset() && window == usualWindow
                  ? begun.firstWindow()
                  : begun.file().read(from, (int) Math.min(window, end - from)));
      while ((from + window >= end || scanner.hasWholeEdit()) && scanner.next()) {
        strand = strand == null ? strandOf(piece, scanner) : strand;
        replay.take(strand, scanner);
        offset += scanner.length();
        edits++;
      }
      window = offset > from ? usualWindow : 2 * window;
      if (window > LARGEST_WINDOW_BYTES) {
        throw new CorruptDataException("an edit is impossibly long");
      }
      replay.endBuffer();
    }
    if (edits != piece.edits()) {
      throw new CorruptDataException("it has " + edits + " edits, not " + piece.edits());
    }
  }

  private Strand strandOf(LogPiece piece, EditScanner first) {
    return strands.computeIfAbsent(
        new Origin(piece.epoch(), piece.range().intersect(range)),
        origin -> {
          Strand.requireFiled(origin.epoch(), first.counter() - 1, filed);
          return new Strand(origin.epoch(), origin.range(), first.counter() - 1);
        });
  }
}
