package io.refloat.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObjectChecksumTest {
  /** The sums come from another implementation, and pin the stored format. */
  @ParameterizedTest
  @CsvSource({"key, dc644ab0bcee87f3", "key.crc, 6563d4d093a52129"})
  void itIsTheSameHoweverTheBytesArrive(String key, String start) {
    var bytes = new byte[150_000];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (i % 251);
    }
    for (int step : new int[] {1, 1_000, 1 << 16, bytes.length}) {
      var checksum = new ObjectChecksum(key);
      for (int from = 0; from < bytes.length; from += step) {
        checksum.add(bytes, from, Math.min(step, bytes.length - from));
      }
      assertThat(HexFormat.of().formatHex(checksum.finish())).startsWith(start);
    }
  }
}
