package io.refloat.client;

import com.google.protobuf.ByteString;

/**
 * One version of one column.
 *
 * @param timestampMicros in milliseconds if the read {@linkplain Cells#inMillis asked for those}
 * @param picked whether a server picked its timestamp; false unless {@link Cells#tellPicked} asked
 */
public record Cell(
    String family, ByteString qualifier, long timestampMicros, ByteString value, boolean picked) {
  public Cell(String family, ByteString qualifier, long timestampMicros, ByteString value) {
    this(family, qualifier, timestampMicros, value, false);
  }

  /** In the unit that the read asked for. */
  public long timestamp() {
    return timestampMicros;
  }

  /** The value of a cell that was written by increments. */
  public long counter() {
    if (value.size() != Long.BYTES) {
      throw new IllegalStateException("a counter has 8 bytes, and this cell has " + value.size());
    }
    return value.asReadOnlyByteBuffer().getLong();
  }
}
