package io.refloat.protocol.sockets;

/** The numbers in frames' headers. */
public final class BigEndian {
  private BigEndian() {}

  /** Unsigned, unless it has eight bytes. */
  public static long read(byte[] from, int at, int length) {
    long value = 0;
    for (int i = at; i < at + length; i++) {
      value = (value << 8) | (from[i] & 0xff);
    }
    return value;
  }

  public static void write(long value, byte[] into, int at, int length) {
    for (int i = 0; i < length; i++) {
      into[at + i] = (byte) (value >>> (8 * (length - 1 - i)));
    }
  }
}
