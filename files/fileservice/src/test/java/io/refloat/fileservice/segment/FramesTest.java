package io.refloat.fileservice.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FramesTest {
  private static final SegmentId SEGMENT = new SegmentId(-7, -42);

  private final Random random = new Random(1);
  private final List<ByteBuffer> payloads =
      IntStream.of(5, 0, 300, 1, 0, 40).mapToObj(this::randomBytes).toList();
  private final byte[] bytes = Frames.encode(SEGMENT, 10, payloads).bytes().array();

  @Test
  void framesReadBackAsWritten() {
    Frames frames = Frames.validPrefix(SEGMENT, Frames.ANY_NUMBER, ByteBuffer.wrap(bytes));
    assertThat(frames.range()).isEqualTo(new FrameRange(bytes.length, 10, 16));
    assertThat(frames.payloads()).isEqualTo(payloads);
  }

  @Test
  void aCutAnywhereLeavesTheWholeFramesBeforeIt() {
    for (int length = 0; length < bytes.length; length++) {
      assertThat(read(Arrays.copyOf(bytes, length))).isEqualTo(payloadsWithin(length));
    }
  }

  @Test
  void anyFlippedBitEndsTheFramesBeforeIt() {
    for (int bit = 0; bit < bytes.length * 8; bit++) {
      byte[] damaged = bytes.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(read(damaged)).isEqualTo(payloadsWithin(bit / 8));
    }
  }

  @Test
  void noiseAndZerosAreNoFrames() {
    assertThat(read(new byte[4096])).isEmpty();
    for (int i = 0; i < 20_000; i++) {
      ByteBuffer noise = randomBytes(16 + random.nextInt(100));
      noise.putInt(4, random.nextInt(-5, 100));
      assertThat(Frames.validPrefix(SEGMENT, Frames.ANY_NUMBER, noise).payloads()).isEmpty();
    }
  }

  @Test
  void wholeFramesOfAnotherSegmentOrPlaceDoNotVerify() {
    var whole = ByteBuffer.wrap(bytes);
    assertThat(Frames.validPrefix(new SegmentId(-7, 1), 10, whole).payloads()).isEmpty();
    assertThat(Frames.validPrefix(SEGMENT, 11, whole).payloads()).isEmpty();
    assertThat(read(ByteBuffer.allocate(bytes.length * 2).put(bytes).put(bytes).array()))
        .isEqualTo(payloads);
  }

  @Test
  void anIdSurvivesBeingAFileName() {
    assertThat(SegmentId.parse(SEGMENT.toString())).contains(SEGMENT);
    assertThat(SegmentId.parse(SEGMENT + ".draft")).isEmpty();
  }

  private static List<ByteBuffer> read(byte[] untrusted) {
    return Frames.validPrefix(SEGMENT, Frames.ANY_NUMBER, ByteBuffer.wrap(untrusted)).payloads();
  }

  private List<ByteBuffer> payloadsWithin(int length) {
    int count = 0;
    for (int end = 0; ; count++) {
      end += Frames.HEADER_BYTES + payloads.get(count).remaining();
      if (end > length) {
        return payloads.subList(0, count);
      }
    }
  }

  private ByteBuffer randomBytes(int length) {
    var payload = new byte[length];
    random.nextBytes(payload);
    return ByteBuffer.wrap(payload);
  }
}
