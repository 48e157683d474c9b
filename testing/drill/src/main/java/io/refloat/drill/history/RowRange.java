package io.refloat.drill.history;

import com.google.common.base.Preconditions;
import java.math.BigInteger;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows from {@code first} to {@code last}, both included, as {@link RowKeys} numbers them. */
public record RowRange(long first, long last) {
  public static final RowRange ALL = new RowRange(0, -1);

  public RowRange {
    Preconditions.checkArgument(Long.compareUnsigned(first, last) <= 0, "the range is empty");
  }

  /** The rows of a shard: from {@code start} up to {@code end}, which is unbounded if empty. */
  public static RowRange ofKeys(byte[] start, byte[] end) {
    long first = RowKeys.lastBefore(start).orElse(-1) + 1;
    return new RowRange(first, end.length == 0 ? -1 : RowKeys.lastBefore(end).orElseThrow());
  }

  /** All rows, cut just before each of {@code firstRows}. */
  public static List<RowRange> cutAt(Collection<Long> firstRows) {
    List<Long> edges =
        Stream.concat(Stream.of(0L), firstRows.stream())
            .distinct()
            .sorted(Long::compareUnsigned)
            .toList();
    return IntStream.range(0, edges.size())
        .mapToObj(at -> new RowRange(edges.get(at), edges.get((at + 1) % edges.size()) - 1))
        .toList();
  }

  public boolean contains(long row) {
    return Long.compareUnsigned(row - first, last - first) <= 0;
  }

  public byte[] startKey() {
    return RowKeys.bytes(first);
  }

  /** The key just past the range, or no bytes if there is none. */
  public byte[] endKey() {
    return last == -1 ? new byte[0] : RowKeys.bytes(last + 1);
  }

  /** The same rows in {@code parts} even ranges. */
  public List<RowRange> cut(int parts) {
    return IntStream.range(0, parts)
        .mapToObj(part -> new RowRange(edge(part, parts), edge(part + 1, parts) - 1))
        .toList();
  }

  private long edge(int part, int parts) {
    BigInteger size = new BigInteger(Long.toUnsignedString(last - first)).add(BigInteger.ONE);
    return first
        + size.multiply(BigInteger.valueOf(part)).divide(BigInteger.valueOf(parts)).longValue();
  }

  @Override
  public String toString() {
    return RowKeys.text(first) + ".." + RowKeys.text(last);
  }
}
