package io.refloat.cli.frame;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Splits each write into pieces that a pipe takes whole or not at all, and never just after a
 * newline. A pipe would cut a larger write anywhere, and what a killed process leaves in it could
 * then look complete.
 */
final class MidLineWrites extends FilterOutputStream {
  /** Linux's PIPE_BUF. */
  private static final int ATOMIC_BYTES = 4096;

  MidLineWrites(OutputStream out) {
    super(out);
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    int at = from;
    int end = from + length;
    while (end - at > ATOMIC_BYTES) {
      int piece = bytes[at + ATOMIC_BYTES - 1] == '\n' ? ATOMIC_BYTES - 1 : ATOMIC_BYTES;
      out.write(bytes, at, piece);
      at += piece;
    }
    out.write(bytes, at, end - at);
  }
}
