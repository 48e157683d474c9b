package io.refloat.drill.history;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A finished record of calls, in no order. Rows are spread over partitions by a hash, so that a
 * check needs only one partition in the heap at a time; scans have a partition of their own.
 */
public final class History {
  static final int ROW_PARTITIONS = 256;
  static final int SCANS = ROW_PARTITIONS;

  public static final History EMPTY = new History(List.of());

  private static final int BLOCKS_IN_A_PAGE = 64;

  private final List<Piece> pieces;

  /** Where to get what {@link #page} gives. */
  public interface Pages {
    byte[] get(int partition, int number);
  }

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
   * A history that is fetched a partition at a time, whenever one is read. Reading fails unless the
   * partition has as many calls as its recorder counted.
   */
  public static History paged(List<Long> callsByPartition, Pages pages) {
    return new History(
        IntStream.rangeClosed(0, SCANS)
            .mapToObj(it -> new Piece(it, () -> fetch(it, callsByPartition.get(it), pages), 0, 0))
            .toList());
  }

  private static Block fetch(int partition, long calls, Pages pages) {
    var bytes = new ByteArrayOutputStream(Math.toIntExact(calls * Block.CALL_BYTES));
    byte[] page = pages.get(partition, 0);
    for (int next = 1; page.length > 0; next++) {
      bytes.writeBytes(page);
      page = pages.get(partition, next);
    }
    if (bytes.size() != calls * Block.CALL_BYTES) {
      throw new IllegalStateException(
          "partition %d of a history has %d calls, but %d were recorded"
              .formatted(partition, bytes.size() / Block.CALL_BYTES, calls));
    }
    return new Block(partition, bytes.toByteArray());
  }

  /** A few MB of one partition of a recorder's own history, packed; nothing past its end. */
  public byte[] page(int partition, int number) {
    var bytes = new ByteArrayOutputStream();
    pieces.stream()
        .filter(piece -> piece.partition() == partition)
        .skip((long) number * BLOCKS_IN_A_PAGE)
        .limit(BLOCKS_IN_A_PAGE)
        .forEach(piece -> bytes.writeBytes(piece.block().get().bytes()));
    return bytes.toByteArray();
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

  /** The calls on a row, and the scans that covered it, in order of invocation. */
  public List<Call> callsOn(long row) {
    var calls = new ArrayList<Call>();
    forEach(
        call -> {
          if (new RowRange(call.row(), call.lastRow()).contains(row)) {
            calls.add(call);
          }
        });
    calls.sort(Comparator.comparingLong(Call::invoked));
    return calls;
  }

  /** The most by which any call has been made to look longer than it was. */
  long wideningNanos() {
    return pieces.stream().mapToLong(piece -> piece.late() - piece.early()).max().orElse(0);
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
