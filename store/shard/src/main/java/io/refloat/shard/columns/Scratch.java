package io.refloat.shard.columns;

import io.refloat.shard.cells.ByteReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Where a cursor puts together the keys and values that its block holds as numbers. Nothing in it
 * is ever overwritten, since a copy of a cell may still lie there.
 */
final class Scratch {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int FIRST_BYTES = 256;
  private static final int MOST_BYTES = 4 << 10;

  private byte[] bytes = new byte[FIRST_BYTES];
  private ByteReader reader = new ByteReader(bytes);
  private int size;

  /** Gives {@code head[from, to)} and then the lowest bytes of a number, until the next call. */
  ByteReader join(byte[] head, int from, int to, long tail, int tailBytes) {
    int needed = to - from + Long.BYTES;
    if (size + needed > bytes.length) {
      bytes = new byte[Math.max(needed, Math.min(2 * bytes.length, MOST_BYTES))];
      reader = new ByteReader(bytes);
      size = 0;
    }
    int start = size;
    if (to > from) {
      System.arraycopy(head, from, bytes, start, to - from);
    }
    LONGS.set(bytes, start + to - from, tail << (-tailBytes * Byte.SIZE));
    size += to - from + tailBytes;
    reader.moveTo(start, size);
    return reader;
  }

  ByteReader of(long number, int length) {
    return join(bytes, 0, 0, number, length);
  }
}
