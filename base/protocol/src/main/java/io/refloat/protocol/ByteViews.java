package io.refloat.protocol;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Gets at the array behind a message's bytes, which protobuf's own views hide. */
public final class ByteViews {
  private ByteViews() {}

  /**
   * An array-backed view, which must not be written to. It is a copy if the bytes are in pieces.
   */
  public static ByteBuffer of(ByteString bytes) {
    var pieces = new Pieces();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, pieces);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return pieces.all.size() == 1 && pieces.all.get(0).hasArray()
        ? pieces.all.get(0)
        : ByteBuffer.wrap(bytes.toByteArray());
  }

  private static final class Pieces extends ByteOutput {
    final List<ByteBuffer> all = new ArrayList<>(1);

    @Override
    public void writeLazy(byte[] bytes, int offset, int length) {
      all.add(ByteBuffer.wrap(bytes, offset, length));
    }

    @Override
    public void writeLazy(ByteBuffer bytes) {
      all.add(bytes);
    }

    @Override
    public void write(byte single) {
      writeLazy(new byte[] {single}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      write(ByteBuffer.wrap(bytes, offset, length));
    }

    @Override
    public void write(ByteBuffer bytes) {
      all.add(ByteBuffer.allocate(bytes.remaining()).put(bytes).flip());
    }
  }
}
