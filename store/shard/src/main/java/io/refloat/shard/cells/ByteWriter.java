package io.refloat.shard.cells;

import java.util.Arrays;

/** A growing array of bytes. Fixed numbers are big-endian; the others take 7 bits a byte. */
public final class ByteWriter {
  /** So that the few bytes which follow a large value do not have it copied once more. */
  private static final int SLACK = 256;

  private byte[] bytes;
  private int size;

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  /** The backing array, valid up to {@link #size} and until the next write. */
  public byte[] array() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  public ByteReader reader() {
    return new ByteReader(bytes, 0, size);
  }

  public byte[] toArray() {
    return size == bytes.length ? bytes.clone() : Arrays.copyOf(bytes, size);
  }

  public void writeByte(int value) {
    int at = extend(1);
    bytes[at] = (byte) value;
  }

  public void writeInt(int value) {
    int at = extend(Integer.BYTES);
    ByteReader.INTS.set(bytes, at, value);
  }

  /** Replaces one that was written at that position. */
  public void setInt(int position, int value) {
    ByteReader.INTS.set(bytes, position, value);
  }

  public void writeLong(long value) {
    int at = extend(Long.BYTES);
    ByteReader.LONGS.set(bytes, at, value);
  }

  public static int varLongBytes(long value) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
  }

  public void writeVarLong(long value) {
    int at = extend(value >>> 7 == 0 ? 1 : varLongBytes(value));
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at] = (byte) rest;
  }

  /** Writes a number that is near zero, on either side, in few bytes. */
  public void writeSigned(long value) {
    writeVarLong(zigzag(value));
  }

  /** Makes a number that is near zero, on either side, a small one without a sign. */
  public static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public void write(byte[] source, int from, int to) {
    int at = extend(to - from);
    System.arraycopy(source, from, bytes, at, to - from);
  }

  /** Writes the length of {@code source[from, to)}, and then those bytes. */
  public void writeSized(byte[] source, int from, int to) {
    writeVarLong(to - from);
    write(source, from, to);
  }

  private int extend(int count) {
    int at = size;
    size = Math.addExact(size, count);
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + SLACK, at + at / 2 + 8));
    }
    return at;
  }
}
