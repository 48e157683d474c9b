package io.refloat.client.bulk;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.environment.Environment;
import io.refloat.protocol.PackedCell;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExternalSorterTest {
  private static final Comparator<ByteString> BYTES =
      ByteString.unsignedLexicographicalComparator();
  private static final long[] TIMESTAMPS = {
    PackedCell.NO_TIMESTAMP, Long.MAX_VALUE, 1L << 32, 1, 0
  };

  @TempDir Path folder;

  private record Key(ByteString row, int family, ByteString qualifier, int age) {
    static final Comparator<Key> ORDER =
        Comparator.comparing(Key::row, BYTES)
            .thenComparingInt(Key::family)
            .thenComparing(Key::qualifier, BYTES)
            .thenComparingInt(Key::age);
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 10, 100 << 10, 1 << 20, 32 << 20})
  void anyRangeIsReadInOrderWithTheLatestOfEachKey(int bufferBytes) {
    var random = new Random(bufferBytes);
    var expected = new TreeMap<Key, String>(Key.ORDER);
    try (var sorter = new ExternalSorter(Environment.system(), folder, bufferBytes)) {
      for (int i = 0; i < 60_000; i++) {
        var key =
            new Key(
                bytes(random, 1, 10), random.nextInt(2), bytes(random, 0, 6), random.nextInt(5));
        expected.put(key, "v" + i);
        add(sorter, key, "v" + i);
      }
      List<SpillFile> files = sorter.finish();

      assertThat(files).hasSizeLessThan(20);
      for (int i = 0; i < 8; i++) {
        ByteString start = bytes(random, 0, i);
        assertThat(values(files, start))
            .isEqualTo(
                List.copyOf(expected.tailMap(new Key(start, 0, ByteString.EMPTY, 0)).values()));
      }
    }
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aDamagedTemporaryFileIsNoticed() throws IOException {
    var channel =
        FileChannel.open(
            Files.createFile(folder.resolve("spill")),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE);
    try (var file = new SpillFile(channel)) {
      ByteBuffer cell = ByteBuffer.allocate(100);
      PackedCell.write(cell, copyFromUtf8("r"), 0, ByteString.EMPTY, 0, false, copyFromUtf8("v"));
      file.add(new PackedCell().moveTo(cell, 0));
      file.finish();
      channel.write(ByteBuffer.allocate(1), file.bytes() - 1);

      assertThatThrownBy(() -> file.read(0)).hasMessageContaining("damaged");
    }
  }

  private static void add(ExternalSorter sorter, Key key, String text) {
    ByteString value = copyFromUtf8(text);
    ByteBuffer room = sorter.reserve(PackedCell.size(key.row, key.qualifier, value));
    PackedCell.write(room, key.row, key.family, key.qualifier, TIMESTAMPS[key.age], false, value);
  }

  private static List<String> values(List<SpillFile> files, ByteString start) {
    var values = new ArrayList<String>();
    var merged = new MergedSpills(files, start.toByteArray());
    for (PackedCell it = merged.next(); it != null; it = merged.next()) {
      values.add(new String(it.array(), it.qualifierEnd(), it.end() - it.qualifierEnd(), UTF_8));
    }
    return values;
  }

  /** Of so few kinds that many are equal, or begin with each other. */
  private static ByteString bytes(Random random, int least, int most) {
    var bytes = new byte[least + random.nextInt(most - least + 1)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) -random.nextInt(2);
    }
    return ByteString.copyFrom(bytes);
  }
}
