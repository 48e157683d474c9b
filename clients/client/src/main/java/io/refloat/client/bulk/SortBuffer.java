package io.refloat.client.bulk;

import io.refloat.protocol.PackedCell;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * As many cells as are sorted in memory at once. They are sorted by a few bytes of their keys at a
 * time, packed into a long with their index, so the sort itself never looks at a cell.
 */
final class SortBuffer {
  /** With the smallest cells, their indexes still fit. */
  static final int MOST_BYTES = 32 << 20;

  private static final int INDEX_BITS = 21;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final int DIGIT_BYTES = 4;
  private static final long KEY_HAS_ENDED = -1;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final PackedCell view = new PackedCell();
  private ByteBuffer cells = ByteBuffer.allocate(1 << 10);
  private int[] offsets = new int[1 << 6];
  private int count;

  /** Some cells whose keys have the same digits below {@code depth}. */
  private record Tie(int from, int to, int depth) {}

  /** Returns where the caller must write one cell of that size. */
  ByteBuffer reserve(int bytes) {
    if (count == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * count);
    }
    offsets[count++] = cells.position();
    cells = PackedCell.withRoom(cells, bytes);
    return cells;
  }

  int bytes() {
    return cells.position();
  }

  /** Empties the buffer. Of cells with one key, the latest comes first. */
  void drainInOrder(Consumer<PackedCell> sink) {
    var entries = new long[count];
    Arrays.setAll(entries, i -> i);
    var ties = new ArrayDeque<>(List.of(new Tie(0, count, 0)));
    while (!ties.isEmpty()) {
      sort(entries, ties.pop(), ties);
    }
    for (long entry : entries) {
      sink.accept(cellOf(entry));
    }
    count = 0;
    cells.clear();
  }

  private void sort(long[] entries, Tie tie, Deque<Tie> ties) {
    for (int i = tie.from; i < tie.to; i++) {
      long digit = digit(cellOf(entries[i]), tie.depth);
      if (digit == KEY_HAS_ENDED) {
        return;
      }
      entries[i] = (digit << INDEX_BITS) | (entries[i] & INDEX_MASK);
    }
    Arrays.sort(entries, tie.from, tie.to);
    int first = tie.from;
    for (int i = first + 1; i <= tie.to; i++) {
      if (i == tie.to || (entries[i] >>> INDEX_BITS) != (entries[first] >>> INDEX_BITS)) {
        if (i - first > 1) {
          ties.push(new Tie(first, i, tie.depth + 1));
        }
        first = i;
      }
    }
  }

  private PackedCell cellOf(long entry) {
    return view.moveTo(cells, offsets[count - 1 - (int) (entry & INDEX_MASK)]);
  }

  /** A key's digits sort as {@link PackedCell#compareTo} does. */
  private static long digit(PackedCell cell, int depth) {
    int left = depth - digitsOf(cell.rowEnd() - cell.rowStart());
    if (left < 0) {
      return digit(cell.array(), cell.rowStart() + depth * DIGIT_BYTES, cell.rowEnd());
    }
    if (left-- == 0) {
      return cell.family();
    }
    int ofTimestamp = left - digitsOf(cell.qualifierEnd() - cell.rowEnd());
    if (ofTimestamp < 0) {
      return digit(cell.array(), cell.rowEnd() + left * DIGIT_BYTES, cell.qualifierEnd());
    }
    return switch (ofTimestamp) {
      case 0 -> ~cell.timestamp() >>> Integer.SIZE;
      case 1 -> Integer.toUnsignedLong((int) ~cell.timestamp());
      default -> KEY_HAS_ENDED;
    };
  }

  /** Some bytes padded with zeros, and then how many there are, or one more if others follow. */
  private static long digit(byte[] bytes, int from, int end) {
    if (end - from > DIGIT_BYTES) {
      return (Integer.toUnsignedLong((int) INTS.get(bytes, from)) << Byte.SIZE) | (DIGIT_BYTES + 1);
    }
    long digit = 0;
    for (int i = from; i < from + DIGIT_BYTES; i++) {
      digit = (digit << Byte.SIZE) | (i < end ? bytes[i] & 0xff : 0);
    }
    return (digit << Byte.SIZE) | Math.min(end - from, DIGIT_BYTES + 1);
  }

  private static int digitsOf(int bytes) {
    return Math.max(bytes - 1, 0) / DIGIT_BYTES + 1;
  }
}
