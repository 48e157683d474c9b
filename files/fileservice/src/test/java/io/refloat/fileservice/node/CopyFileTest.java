package io.refloat.fileservice.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.Frames;
import io.refloat.fileservice.segment.SegmentId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyFileTest {
  private static final SegmentId SEGMENT = new SegmentId(1, 2);

  private final Disk impatient =
      new Disk() {
        private long bytesRead;

        @Override
        public int read(FileChannel file, ByteBuffer into, long offset) throws IOException {
          bytesRead += into.remaining();
          assertThat(bytesRead).isLessThan(1 << 30);
          return file.read(into, offset);
        }
      };

  /** The damage is in a length, in a number, or in a payload. */
  @ParameterizedTest
  @CsvSource({
    "5, 0, 1000000",
    "15, 0, 1000000",
    "1000, 0, 1000000",
    "1000, 1000000, 1000004",
    "5, 1000000, 1000004",
    "15, 1000000, 1000004"
  })
  void theSearchPastADamagedArrayOfSmallNumbersEnds(
      int damaged, long least, long bound, @TempDir Path folder) throws IOException {
    var numbers = ByteBuffer.allocate(2 << 20);
    new Random(1).longs(numbers.capacity() / Long.BYTES, least, bound).forEach(numbers::putLong);
    ByteBuffer small = ByteBuffer.wrap(new byte[] {1});
    Frames frames = Frames.encode(SEGMENT, 0, List.of(numbers.flip(), small, small));
    FileChannel channel = FileChannel.open(folder.resolve("copy"), CREATE, READ, WRITE);
    try (var file = new CopyFile(impatient, SEGMENT, channel)) {
      file.write(0, frames);
      file.writeZeros(file.size(), 4_096);
      channel.write(ByteBuffer.wrap(new byte[] {0x11}), damaged);

      assertThat(file.remains(Long.MAX_VALUE).values()).containsExactly(new FrameRange(34, 1, 3));
    }
  }
}
