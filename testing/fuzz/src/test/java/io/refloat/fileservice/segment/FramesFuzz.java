package io.refloat.fileservice.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fuzz.FuzzTarget;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** The input as a copy of a segment, in which each frame that fits has a right checksum. */
public final class FramesFuzz implements FuzzTarget {
  private static final SegmentId SEGMENT = new SegmentId(0, 0);
  private static final int ID_BYTES = Integer.BYTES + Long.BYTES;

  @Override
  public void decode(byte[] input) {
    ByteBuffer copy = withRightChecksums(input);
    for (long first : List.of(Frames.ANY_NUMBER, 7L)) {
      Frames frames = Frames.validPrefix(SEGMENT, first, copy);
      FrameRange range = frames.range();
      assertThat(Frames.encode(SEGMENT, range.first(), frames.payloads()).bytes())
          .isEqualTo(withoutLags(frames));
      assertThat(frames.acknowledgedEnd()).isLessThanOrEqualTo(range.end());
      assertThat(frames.below(range.first() + 1).payloads()).hasSizeLessThan(2);
    }
  }

  @Override
  public List<byte[]> seeds() {
    List<ByteBuffer> payloads = List.of(ByteBuffer.allocate(3), ByteBuffer.allocate(0));
    ByteBuffer frames = Frames.encode(SEGMENT, 7, payloads).bytes();
    return List.of(FuzzTarget.bytesOf(frames));
  }

  private static ByteBuffer withoutLags(Frames frames) {
    var bytes = ByteBuffer.wrap(FuzzTarget.bytesOf(frames.bytes()));
    for (int at = 0; at < bytes.limit(); at += Frames.sizeAt(bytes, at)) {
      bytes.putShort(at + Long.BYTES, (short) 0);
    }
    return withRightChecksums(bytes.array());
  }

  private static ByteBuffer withRightChecksums(byte[] input) {
    var copy = ByteBuffer.wrap(input);
    for (int at = 0, size; (size = Frames.sizeAt(copy, at)) > 0 && size <= input.length - at; ) {
      var crc = new CRC32C();
      crc.update(new byte[ID_BYTES]);
      crc.update(input, at + Integer.BYTES, size - Integer.BYTES);
      copy.putInt(at, (int) crc.getValue());
      at += size;
    }
    return copy;
  }
}
