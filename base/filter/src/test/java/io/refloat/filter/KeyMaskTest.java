package io.refloat.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyMaskTest {
  private static final byte[] EDGES = {0, 1, -2, -1};

  @Test
  void everySmallMaskLeadsToTheNearestKeyThatFitsInBothDirections() {
    List<byte[]> universe = wordsOf(new byte[] {0, 1, 2, -3, -2, -1}, 4);
    for (byte[] template : wordsOf(new byte[] {0, 1, -1}, 3)) {
      for (byte[] mask : wordsOf(new byte[] {0, -1}, 3)) {
        if (mask.length == template.length) {
          NavigableSet<byte[]> fitting = new TreeSet<>(Arrays::compareUnsigned);
          universe.stream().filter(key -> fits(key, template, mask)).forEach(fitting::add);
          wordsOf(EDGES, 4).forEach(key -> check(new KeyMask(template, mask), fitting, key));
        }
      }
    }
  }

  @Test
  void aMalformedMaskIsRefused() {
    assertThatThrownBy(() -> new KeyMask(new byte[2], new byte[1])).hasMessageContaining("as long");
    assertThatThrownBy(() -> new KeyMask(new byte[1], new byte[] {1})).hasMessageContaining("0xff");
  }

  private static void check(KeyMask mask, NavigableSet<byte[]> fitting, byte[] key) {
    assertThat(mask.fits(key)).isEqualTo(fitting.contains(key));
    assertThat(mask.firstFrom(key)).isEqualTo(fitting.ceiling(key));
    byte[] below = fitting.lower(key);
    byte[] end = mask.endBelow(key);
    assertThat(end == null).isEqualTo(below == null);
    if (end != null) {
      assertThat(Arrays.compareUnsigned(below, end)).isNegative();
      assertThat(Arrays.compareUnsigned(end, key)).isNotPositive();
    }
  }

  private static boolean fits(byte[] key, byte[] template, byte[] mask) {
    return key.length >= mask.length
        && IntStream.range(0, mask.length).allMatch(i -> mask[i] == 0 || key[i] == template[i]);
  }

  private static List<byte[]> wordsOf(byte[] alphabet, int longest) {
    List<byte[]> words = new ArrayList<>(List.of(new byte[0]));
    for (int i = 0; words.get(i).length < longest; i++) {
      for (byte last : alphabet) {
        byte[] word = Arrays.copyOf(words.get(i), words.get(i).length + 1);
        word[word.length - 1] = last;
        words.add(word);
      }
    }
    return words;
  }
}
