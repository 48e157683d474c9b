package io.refloat.fileservice.segment;

import io.refloat.protocol.files.Extent;

/** The frames numbered from {@code first} up to {@code end}, which take {@code length} bytes. */
public record FrameRange(long length, long first, long end) {
  public static final FrameRange EMPTY = new FrameRange(0, 0, 0);

  public static FrameRange of(Extent extent) {
    return new FrameRange(extent.getLength(), extent.getFirst(), extent.getEnd());
  }

  public boolean isEmpty() {
    return length == 0;
  }

  public boolean contains(long number) {
    return first <= number && number < end;
  }

  /** The number that a frame needs in order to follow these. */
  public long nextNumber() {
    return isEmpty() ? Frames.ANY_NUMBER : end;
  }

  /** These frames, and then those that follow them. */
  public FrameRange plus(FrameRange following) {
    if (following.isEmpty()) {
      return this;
    }
    return isEmpty() ? following : new FrameRange(length + following.length, first, following.end);
  }

  public Extent toProto() {
    return Extent.newBuilder().setLength(length).setFirst(first).setEnd(end).build();
  }
}
