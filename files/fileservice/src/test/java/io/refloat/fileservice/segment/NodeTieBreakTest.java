package io.refloat.fileservice.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeTieBreakTest {
  private static final List<Integer> NODES = IntStream.range(0, 600).boxed().toList();
  private static final int FAIR_SHARE = 1_000;

  @Test
  void aFewNodesThatAreFillingUpGetNextToNothing() {
    assertThat(copiesOnEach(30)[0]).isLessThan(FAIR_SHARE / 10);
  }

  @Test
  void theLastNodeWithRoomIsNotSwamped() {
    assertThat(copiesOnEach(599)[599]).isBetween(FAIR_SHARE * 18 / 10, FAIR_SHARE * 22 / 10);
  }

  private static int[] copiesOnEach(int tightBelow) {
    var random = new Random(1);
    var copies = new int[NODES.size()];
    for (int i = 0; i < FAIR_SHARE * NODES.size(); i++) {
      copies[NodeTieBreak.leaningToRoom(NODES, node -> node < tightBelow, random)]++;
    }
    return copies;
  }
}
