package io.refloat.shard.model;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Row keys from start up to but not including end, as unsigned bytes. An empty end is unbounded.
 */
public record KeyRange(byte[] start, byte[] end) {
  public static final KeyRange ALL = new KeyRange(new byte[0], new byte[0]);

  public boolean contains(byte[] row) {
    return contains(row, 0, row.length);
  }

  /** Whether the range holds the row key at {@code bytes[from, to)}. */
  public boolean contains(byte[] bytes, int from, int to) {
    return Arrays.compareUnsigned(bytes, from, to, start, 0, start.length) >= 0
        && endsAfter(bytes, from, to);
  }

  /** Whether the row key at {@code bytes[from, to)} lies below the range's end. */
  public boolean endsAfter(byte[] bytes, int from, int to) {
    return end.length == 0 || Arrays.compareUnsigned(bytes, from, to, end, 0, end.length) < 0;
  }

  public boolean isEmpty() {
    return !endsAfter(start, 0, start.length);
  }

  /** The keys that lie in both ranges, which may be none. */
  public KeyRange intersect(KeyRange other) {
    boolean endsFirst = end.length > 0 && other.endsAfter(end, 0, end.length);
    return new KeyRange(
        Arrays.compareUnsigned(start, other.start) >= 0 ? start : other.start,
        endsFirst || other.end.length == 0 ? end : other.end);
  }

  /** The smallest range that covers both. */
  public KeyRange span(KeyRange other) {
    boolean endsLast = other.end.length > 0 && endsAfter(other.end, 0, other.end.length);
    return new KeyRange(
        Arrays.compareUnsigned(start, other.start) <= 0 ? start : other.start,
        endsLast || end.length == 0 ? end : other.end);
  }

  /** What lies before the hole and after it, if anything does. */
  public Stream<KeyRange> without(KeyRange hole) {
    return Stream.of(new KeyRange(ALL.start, hole.start), new KeyRange(hole.end, ALL.end))
        .filter(side -> !side.equals(ALL) && side.overlaps(this))
        .map(this::intersect);
  }

  public boolean overlaps(KeyRange other) {
    return !intersect(other).isEmpty();
  }

  public boolean covers(KeyRange other) {
    return intersect(other).equals(other);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeyRange range
        && Arrays.equals(start, range.start)
        && Arrays.equals(end, range.end);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(start) + Arrays.hashCode(end);
  }

  @Override
  public String toString() {
    return "[" + HexFormat.of().formatHex(start) + ", " + HexFormat.of().formatHex(end) + ")";
  }
}
