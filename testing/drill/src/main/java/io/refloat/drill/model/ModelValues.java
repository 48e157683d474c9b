package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * Values that differ from each other and do not compress. Each is a number and a view of one pool
 * of noise, so the model can hold large ones at no cost.
 */
final class ModelValues {
  /** More than a reply holds. */
  static final int LARGEST_BYTES = 1_200 << 10;

  private static final int OFFSETS = 4_096;
  private static final ByteString NOISE = noise();

  private ModelValues() {}

  static ByteString of(long number, int bytes) {
    int offset = (int) (number % OFFSETS);
    return counter(number).concat(NOISE.substring(offset, offset + bytes));
  }

  static ByteString counter(long count) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(count).array());
  }

  static long numberIn(ByteString value) {
    return value.substring(0, Long.BYTES).asReadOnlyByteBuffer().getLong();
  }

  static String describe(ByteString value) {
    return value.size() < Long.BYTES
        ? value.size() + " bytes"
        : "#" + numberIn(value) + "(" + value.size() + ")";
  }

  private static ByteString noise() {
    var bytes = new byte[LARGEST_BYTES + OFFSETS];
    new SplittableRandom(0).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
