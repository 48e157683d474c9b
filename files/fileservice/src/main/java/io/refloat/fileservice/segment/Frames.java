package io.refloat.fileservice.segment;

import io.refloat.storage.LogWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Consecutive frames of one segment that have been verified. A frame is one entry of a log or one
 * block of a file:
 *
 * <pre>
 * checksum (4) | payload's length (4) | lag (2) | number (6) | payload
 * </pre>
 *
 * The CRC32C covers the segment's id and the rest of the frame, so bytes that are whole but belong
 * elsewhere do not verify. The writer computes it; the node and the reader both check it.
 *
 * <p>The lag says that the entry which lies so far before this one had been acknowledged when this
 * was sent. It is 0 if that is not known, as in files and before cluster version 6.
 */
public final class Frames {
  public static final int HEADER_BYTES = 16;
  public static final int CHECKSUM_BYTES = 4;

  /** For the first frame of a log's segment, whose number only its writer knows. */
  public static final long ANY_NUMBER = -1;

  private static final int LENGTH_AT = 4;
  private static final int NUMBER_AT = 8;

  /** Enough for a log that takes a million entries a second for eight years. */
  private static final int NUMBER_BITS = 48;

  /** Leaves the sign bit, so that a header which has it set is refused. */
  private static final long LAG_BITS = (long) Short.MAX_VALUE << NUMBER_BITS;

  private final ByteBuffer bytes;
  private final FrameRange range;

  private Frames(ByteBuffer bytes, FrameRange range) {
    this.bytes = bytes;
    this.range = range;
  }

  /** Frames each payload, numbering them from {@code first}. */
  public static Frames encode(SegmentId segment, long first, List<ByteBuffer> payloads) {
    return encode(segment, first, payloads, 0);
  }

  /** The same, for a log whose entries below {@code acknowledged} have been acknowledged. */
  public static Frames encode(
      SegmentId segment, long first, List<ByteBuffer> payloads, long acknowledged) {
    int size = 0;
    for (ByteBuffer payload : payloads) {
      size = Math.addExact(size, HEADER_BYTES + payload.remaining());
    }
    var bytes = ByteBuffer.allocate(size);
    var checksum = new Checksum(segment);
    long number = first;
    for (ByteBuffer payload : payloads) {
      int start = bytes.position();
      long lag = acknowledged == 0 ? 0 : number - acknowledged + 1;
      bytes.putInt(0).putInt(payload.remaining());
      bytes
          .putLong((lag > Short.MAX_VALUE ? 0 : lag << NUMBER_BITS) | number++)
          .put(payload.duplicate());
      bytes.putInt(start, checksum.of(bytes, start, bytes.position() - start));
    }
    return new Frames(
        bytes.flip(), size == 0 ? FrameRange.EMPTY : new FrameRange(size, first, number));
  }

  /** The longest prefix of {@code untrusted} that is whole frames, numbered from {@code first}. */
  public static Frames validPrefix(SegmentId segment, long first, ByteBuffer untrusted) {
    ByteBuffer bytes = untrusted.slice();
    var checksum = new Checksum(segment);
    long next = first;
    int at = 0;
    for (int size = sizeAt(bytes, 0);
        size > 0 && size <= bytes.limit() - at;
        size = sizeAt(bytes, at)) {
      long number = numberAt(bytes, at);
      boolean inOrder = next == ANY_NUMBER ? number >= 0 : number == next;
      if (!inOrder || bytes.getInt(at) != checksum.of(bytes, at, size)) {
        break;
      }
      next = number + 1;
      at += size;
    }
    return new Frames(
        bytes.limit(at), at == 0 ? FrameRange.EMPTY : new FrameRange(at, numberAt(bytes, 0), next));
  }

  /** The size that the frame at {@code at} claims, header and all; 0 if no frame can be there. */
  public static int sizeAt(ByteBuffer untrusted, int at) {
    if (untrusted.limit() - at < HEADER_BYTES) {
      return 0;
    }
    int length = untrusted.getInt(at + LENGTH_AT);
    return length < 0 || length > LogWriter.MAX_ENTRY_BYTES ? 0 : HEADER_BYTES + length;
  }

  /** A quick test for one who searches damaged bytes. It rules out zeros, and nearly all noise. */
  public static boolean mayBeginAt(ByteBuffer untrusted, int at) {
    return sizeAt(untrusted, at) > 0 && numberAt(untrusted, at) >= 0 && untrusted.getLong(at) != 0;
  }

  /** Of the segment's id alone, with which the checksum of each of its frames begins. */
  public static int checksumOf(SegmentId segment) {
    return new Checksum(segment).of(ByteBuffer.allocate(CHECKSUM_BYTES), 0, CHECKSUM_BYTES);
  }

  /** The number that the frame at {@code at} claims. Its header must be there. */
  public static long numberAt(ByteBuffer untrusted, int at) {
    return untrusted.getLong(at + NUMBER_AT) & ~LAG_BITS;
  }

  /** These frames say that the entries below this had been acknowledged. 0 if they say nothing. */
  public long acknowledgedEnd() {
    long end = 0;
    for (int at = 0; at < bytes.limit(); at += sizeAt(bytes, at)) {
      int lag = bytes.getShort(at + NUMBER_AT);
      end = lag == 0 ? end : Math.max(end, numberAt(bytes, at) - lag + 1);
    }
    return end;
  }

  /** Those of these frames whose number is below {@code end}, but at least the first. */
  public Frames below(long end) {
    if (range.isEmpty() || range.end() <= end) {
      return this;
    }
    long kept = Math.max(end, range.first() + 1);
    int at = 0;
    for (long number = range.first(); number < kept; number++) {
      at += sizeAt(bytes, at);
    }
    return new Frames(bytes.slice(0, at), new FrameRange(at, range.first(), kept));
  }

  public FrameRange range() {
    return range;
  }

  /** A view of the frames, which must not be written to. */
  public ByteBuffer bytes() {
    return bytes.duplicate();
  }

  /** A view of each frame's payload. */
  public List<ByteBuffer> payloads() {
    var payloads = new ArrayList<ByteBuffer>((int) (range.end() - range.first()));
    for (int at = 0; at < bytes.limit(); at += sizeAt(bytes, at)) {
      payloads.add(bytes.slice(at + HEADER_BYTES, bytes.getInt(at + LENGTH_AT)));
    }
    return payloads;
  }

  private static final class Checksum {
    private final CRC32C crc = new CRC32C();
    private final byte[] id;

    Checksum(SegmentId segment) {
      id = ByteBuffer.allocate(12).putInt(segment.era()).putLong(segment.random()).array();
    }

    int of(ByteBuffer frames, int start, int size) {
      crc.reset();
      crc.update(id);
      crc.update(frames.slice(start + LENGTH_AT, size - LENGTH_AT));
      return (int) crc.getValue();
    }
  }
}
