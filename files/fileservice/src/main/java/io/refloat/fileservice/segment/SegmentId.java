package io.refloat.fileservice.segment;

import io.refloat.protocol.files.HeldCopy;
import io.refloat.protocol.files.Id;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;

/** Names a segment for ever. The era says when the catalog stops waiting to hear of it. */
public record SegmentId(int era, long random) implements Comparable<SegmentId> {
  private static final Pattern TEXT = Pattern.compile("[0-9a-f]{8}-[0-9a-f]{16}");

  public static SegmentId of(Id id) {
    return new SegmentId(id.getEra(), id.getRandom());
  }

  /** The inverse of {@link #toString}; empty for any other text. */
  public static Optional<SegmentId> parse(String text) {
    if (!TEXT.matcher(text).matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new SegmentId(
            HexFormat.fromHexDigits(text, 0, 8), HexFormat.fromHexDigitsToLong(text, 9, 25)));
  }

  public HeldCopy withLength(long length) {
    return HeldCopy.newBuilder().setSegment(toProto()).setLength(length).build();
  }

  public Id toProto() {
    return Id.newBuilder().setEra(era).setRandom(random).build();
  }

  /** Oldest era first. */
  @Override
  public int compareTo(SegmentId other) {
    return era != other.era ? Integer.compare(era, other.era) : Long.compare(random, other.random);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(era) + "-" + HexFormat.of().toHexDigits(random);
  }
}
