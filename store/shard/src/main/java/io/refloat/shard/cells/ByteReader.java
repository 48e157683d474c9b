package io.refloat.shard.cells;

import io.refloat.shard.model.CorruptDataException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Reads what {@link ByteWriter} wrote. Running past the limit is a {@link CorruptDataException}.
 */
public final class ByteReader {
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int LONGEST_NUMBER = 10;

  private final byte[] bytes;
  private int limit;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int position, int limit) {
    this.bytes = bytes;
    this.position = position;
    this.limit = limit;
  }

  /** Reads the remaining bytes of an array-backed buffer, in place. */
  public static ByteReader of(ByteBuffer buffer) {
    int base = buffer.arrayOffset();
    return new ByteReader(buffer.array(), base + buffer.position(), base + buffer.limit());
  }

  /** Goes on to read another part of the same array. */
  public void moveTo(int position, int limit) {
    this.position = position;
    this.limit = limit;
  }

  /** The whole array, in which positions count. */
  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return limit - position;
  }

  /** Moves past {@code count} bytes, and returns where they begin. */
  public int skip(int count) {
    if (count < 0 || count > limit - position) {
      throw cutShort();
    }
    position += count;
    return position - count;
  }

  private static CorruptDataException cutShort() {
    return new CorruptDataException("the data is cut short");
  }

  public int readByte() {
    if (position >= limit) {
      throw cutShort();
    }
    return bytes[position++] & 0xff;
  }

  public int readInt() {
    return (int) INTS.get(bytes, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) LONGS.get(bytes, skip(Long.BYTES));
  }

  public long readVarLong() {
    long value = 0;
    int end = Math.min(limit, position + LONGEST_NUMBER);
    for (int at = position, shift = 0; at < end; shift += 7) {
      byte next = bytes[at++];
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        position = at;
        return value;
      }
    }
    throw end == limit ? cutShort() : new CorruptDataException("a number is too long");
  }

  /** A length, count or id, which is never negative. */
  public int readVarInt() {
    if (position < limit && bytes[position] >= 0) {
      return bytes[position++];
    }
    long value = readVarLong();
    if (value >>> 31 != 0) {
      throw new CorruptDataException("a length is out of range");
    }
    return (int) value;
  }

  /** Moves past what {@link ByteWriter#writeSized} wrote, and returns a reader of that. */
  public ByteReader readSized() {
    int from = skip(readVarInt());
    return new ByteReader(bytes, from, position);
  }

  public long readSigned() {
    return unzigzag(readVarLong());
  }

  /** Undoes {@link ByteWriter#zigzag}. */
  public static long unzigzag(long zigzag) {
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** The first eight of {@code bytes[from, to)}, padded with zeros. */
  public static long head(byte[] bytes, int from, int to) {
    if (from + Long.BYTES <= to) {
      return (long) LONGS.get(bytes, from);
    }
    long word = 0;
    for (int i = from; i < from + Long.BYTES; i++) {
      word = (word << Byte.SIZE) | (i < to ? bytes[i] & 0xff : 0);
    }
    return word;
  }

  /** Up to eight bytes as a number without a sign. */
  public static long number(byte[] bytes, int from, int to) {
    return from == to ? 0 : head(bytes, from, bytes.length) >>> ((from - to) * Byte.SIZE);
  }

  /** The CRC32C of {@code bytes[from, to)}. */
  public static int checksum(byte[] bytes, int from, int to) {
    var crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }
}
