package io.refloat.environment;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import org.junit.jupiter.api.Test;

class InheritedStepsTest {
  private static final long SECOND = 1_000_000;
  private static final long AGE = 600 * SECOND;
  private static final TimeSteps UNDER_WAY = TimeSteps.NONE.after(80 * SECOND);
  private static final TimeSteps AT_HOME = UNDER_WAY.completedAt(1_000 * SECOND);
  private static final ClusterInstant BACK = new ClusterInstant(1_300 * SECOND, AT_HOME);

  @Test
  void anOutageCountsOnceInATableThatComesBack() {
    var abroad = ClusterInstant.at(1_200 * SECOND);

    InheritedSteps inherited =
        InheritedSteps.NONE
            .carried(new ClusterInstant(1_100 * SECOND, AT_HOME), abroad)
            .carried(abroad, BACK);

    assertThat(inherited.oldestKept(BACK.oldestKept(AGE))).isEqualTo(BACK.oldestKept(AGE));
  }

  @Test
  void andInOneThatWasBackedUpWhileTheStepWasUnderWay() {
    InheritedSteps inherited =
        InheritedSteps.NONE.carried(new ClusterInstant(1_079 * SECOND, UNDER_WAY), BACK);

    assertThat(BACK.oldestKept(AGE) - inherited.oldestKept(BACK.oldestKept(AGE)))
        .isBetween(0L, SECOND);
  }

  @Test
  void aTablesShiftGoesOnInEachClusterThatItComesTo() {
    var abroad = ClusterInstant.at(1_400 * SECOND);
    var third = new ClusterInstant(1_500 * SECOND, TimeSteps.NONE.after(30 * SECOND));

    InheritedSteps once = InheritedSteps.NONE.carried(BACK, abroad);

    assertThat(once.shiftAt(abroad)).isEqualTo(80 * SECOND);
    assertThat(once.carried(abroad, third).shiftAt(third)).isEqualTo(80 * SECOND);
  }

  @Test
  void butABackupFromTheFutureStepsBack() {
    var abroad = ClusterInstant.at(BACK.micros() - 60 * SECOND);

    assertThat(InheritedSteps.NONE.carried(BACK, abroad).shiftAt(abroad))
        .isBetween(20 * SECOND, 30 * SECOND);
  }

  /** The restoring one was off for the first 80 s of 100, and the other for the last 99. */
  @Test
  @KnownBug(id = "BK11", failsWith = "[seconds late] Expecting actual: 179L")
  void anOutageThatTwoClustersSharedCountsOnce() {
    TimeSteps abroad = TimeSteps.NONE.after(99 * SECOND).completedAt(1_001 * SECOND);

    InheritedSteps inherited =
        InheritedSteps.NONE.carried(new ClusterInstant(1_200 * SECOND, abroad), BACK);

    long late = BACK.micros() - AGE - inherited.oldestKept(BACK.oldestKept(AGE));
    assertThat(late / SECOND).as("seconds late").isBetween(0L, 100L);
  }
}
