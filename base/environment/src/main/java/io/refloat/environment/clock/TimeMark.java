package io.refloat.environment.clock;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * Says that the running time has come this far, after so many cold starts. While a server can
 * record the time in no other way, each entry of its log begins with one. No other entry begins
 * with two zeros.
 *
 * <pre>
 * marked entry = 0, 0, cold starts, running time, entry
 * </pre>
 */
public record TimeMark(long coldStarts, long runningMicros) {
  public static final int BYTES = Short.BYTES + 2 * Long.BYTES;

  public static Optional<TimeMark> of(byte[] entry) {
    ByteBuffer in = ByteBuffer.wrap(entry);
    return entry.length >= BYTES && in.getShort() == 0
        ? Optional.of(new TimeMark(in.getLong(), in.getLong()))
        : Optional.empty();
  }

  /** The entry without its mark, if it has one. */
  public static byte[] takenOff(byte[] entry) {
    return of(entry).isPresent() ? Arrays.copyOfRange(entry, BYTES, entry.length) : entry;
  }

  public byte[] before(byte[] entry) {
    return ByteBuffer.allocate(BYTES + entry.length)
        .putShort((short) 0)
        .putLong(coldStarts)
        .putLong(runningMicros)
        .put(entry)
        .array();
  }
}
