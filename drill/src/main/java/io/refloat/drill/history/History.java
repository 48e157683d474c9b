package io.refloat.drill.history;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A finished record of calls, in no order. Rows are spread over partitions by a hash, so that a
 * check needs only one partition in the heap at a time; scans have a partition of their own.
 */
public final class History {
  static final int ROW_PARTITIONS = 256;
  static final int SCANS = ROW_PARTITIONS;

  private final List<Piece> pieces;

  /** A block that can be fetched, and what to add to its times: see {@link Block#unpack}. */
  record Piece(int partition, Supplier<Block> block, long early, long late) {}

  History(List<Piece> pieces) {
    this.pieces = List.copyOf(pieces);
  }

  /** The history that {@link Recorder#onDisk} left in {@code file}. */
  public static History read(Path file) {
    return new History(BlockFile.index(file));
  }

  /**
   * This history together with another machine's. Adding {@code offset} to that one's clock gives
   * this one's to within {@code error}. Its calls are widened by the error, which can hide a
   * violation that brief but cannot make one up.
   */
  public History with(History other, Duration offset, Duration error) {
    long early = offset.minus(error).toNanos();
    long late = offset.plus(error).toNanos();
    Stream<Piece> moved =
        other.pieces.stream()
            .map(it -> new Piece(it.partition(), it.block(), it.early() + early, it.late() + late));
    return new History(Stream.concat(pieces.stream(), moved).toList());
  }

  public void forEach(Consumer<Call> action) {
    pieces.forEach(piece -> unpack(piece, action));
  }

  void forEachIn(int partition, Consumer<Call> action) {
    pieces.stream()
        .filter(piece -> piece.partition() == partition)
        .forEach(piece -> unpack(piece, action));
  }

  static int partitionOf(Call call) {
    long mixed = call.row() * 0x9E3779B97F4A7C15L;
    return call.kind() == Call.Kind.SCAN ? SCANS : (int) (mixed >>> 56);
  }

  private static void unpack(Piece piece, Consumer<Call> action) {
    piece.block().get().unpack(piece.early(), piece.late(), action);
  }
}
