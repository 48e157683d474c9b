package io.refloat.server.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.Limits;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class KeySampleTest {
  @Test
  void longStartsOfScansGiveAKeyAtWhichAShardMayBegin() {
    var sample = new KeySample();
    byte[] middle = {};
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < 1_000; i++) {
        sample.add(ByteBuffer.allocate(2 * Limits.MAX_ROW_KEY_BYTES).putInt(i).array());
      }
      middle = sample.divide();
    }

    assertThat(middle.length).isBetween(1, Limits.MAX_ROW_KEY_BYTES);
  }
}
