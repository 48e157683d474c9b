package io.refloat.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SortedStartsTest {
  private static final byte[] LETTERS = {0, 1, -1};

  @Test
  void itFindsWhatATreeFindsWhateverTheKeysShare() {
    var random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      byte[] shared = keyAfter(new byte[0], random);
      var tree = new TreeMap<byte[], Integer>(Arrays::compareUnsigned);
      if (random.nextBoolean()) {
        tree.put(new byte[0], -1);
      }
      for (int i = random.nextInt(30); i > 0; i--) {
        tree.put(keyAfter(shared, random), i);
      }
      var starts = new SortedStarts<>(List.copyOf(tree.entrySet()), Map.Entry::getKey);

      for (int i = 0; i < 50; i++) {
        byte[] row = keyAfter(Arrays.copyOf(shared, shared.length * (i % 3) / 2), random);
        Map.Entry<byte[], Integer> floor = tree.floorEntry(row);
        assertThat(starts.atOrBelow(row)).isEqualTo(floor);
      }
      tree.entrySet().forEach(it -> assertThat(starts.atOrBelow(it.getKey())).isEqualTo(it));
    }
  }

  private static byte[] keyAfter(byte[] prefix, Random random) {
    byte[] key = Arrays.copyOf(prefix, prefix.length + random.nextInt(12));
    for (int at = prefix.length; at < key.length; at++) {
      key[at] = LETTERS[random.nextInt(4) > 0 ? 0 : random.nextInt(LETTERS.length)];
    }
    return key;
  }
}
