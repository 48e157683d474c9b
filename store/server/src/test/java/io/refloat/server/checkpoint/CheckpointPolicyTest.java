package io.refloat.server.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CheckpointPolicyTest {
  private static final long MIB = 1 << 20;

  @Test
  void aQuarterOfTheWritesHasHalfAsManyRounds() {
    assertThat(intervalsBetweenRounds(MIB)).isEqualTo(3);
    assertThat(intervalsBetweenRounds(MIB / 4)).isEqualTo(6);
    assertThat(intervalsBetweenRounds(0)).isEqualTo(60);
  }

  @Test
  void aFloodPutsRoundsOffUntilTheTailIsLong() {
    assertThat(intervalsBetweenRounds(2 * MIB)).isEqualTo(4);
    assertThat(intervalsBetweenRounds(8 * MIB)).isEqualTo(8);
    assertThat(intervalsBetweenRounds(32 * MIB)).isEqualTo(2);
    assertThat(intervalsBetweenRounds(64 * MIB)).isEqualTo(1);
  }

  @Test
  void aRoundFollowsAsSoonAsAFloodEnds() {
    assertThat(CheckpointPolicy.DEFAULT.isDue(32 * MIB, 16 * MIB, 2)).isFalse();
    assertThat(CheckpointPolicy.DEFAULT.isDue(17 * MIB, MIB, 2)).isTrue();
  }

  private static long intervalsBetweenRounds(long growth) {
    long waited = 1;
    while (!CheckpointPolicy.DEFAULT.isDue(waited * growth, growth, waited)) {
      waited++;
    }
    return waited;
  }
}
