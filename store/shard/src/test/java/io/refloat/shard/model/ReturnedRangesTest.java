package io.refloat.shard.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReturnedRangesTest {
  private final Random random = new Random(1);

  @Test
  void theLastRangeThatHasARowCounts() {
    for (int round = 0; round < 500; round++) {
      var all = new ArrayList<ReturnedRows>();
      for (int i = 0; i < round % 8; i++) {
        all.add(new ReturnedRows(new KeyRange(key(), key()), List.of(), i, i));
      }
      var ranges = new ReturnedRanges(all);
      for (int i = 0; i < 50; i++) {
        byte[] row = key();
        ReturnedRows last =
            all.reversed().stream().filter(it -> it.rows().contains(row)).findFirst().orElse(null);

        assertThat(ranges.holding(row, 0, row.length)).isSameAs(last);
      }
    }
  }

  private byte[] key() {
    var key = new byte[random.nextInt(3)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (85 * random.nextInt(4));
    }
    return key;
  }
}
