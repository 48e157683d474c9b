package io.refloat.fileservice.catalog.state;

import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;

/** What the catalog lists on one file node. An open segment counts as a copy of no bytes. */
public record Usage(long copies, long bytes) {
  public static final Usage NONE = new Usage(0, 0);

  /** One copy of a segment, or with a {@code sign} of -1 the lack of one. */
  static Usage of(StoredSegment segment, int sign) {
    return new Usage(sign, segment instanceof Sealed sealed ? sign * sealed.frames().length() : 0);
  }

  Usage plus(Usage other) {
    return new Usage(copies + other.copies, bytes + other.bytes);
  }
}
