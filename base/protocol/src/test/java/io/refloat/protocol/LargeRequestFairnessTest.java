package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import org.junit.jupiter.api.Test;

class LargeRequestFairnessTest {
  private static final long SECOND = 1_000_000_000;

  private final LargeRequestFairness seniority = new LargeRequestFairness();

  @Test
  @KnownBug(id = "N42", failsWith = "turned away")
  void nobodyGoesOnMakingWayForACallerThatNeverTakesItsTurn() {
    int turnedAway = 0;
    for (int tenth = 0; tenth < 1_200; tenth++) {
      long now = tenth * SECOND / 10;
      seniority.refused("hostile", now);
      turnedAway += seniority.mustMakeWay("honest", now) && tenth >= 600 ? 1 : 0;
    }

    assertThat(turnedAway).as("turned away in the second minute").isZero();
  }

  @Test
  void aNewcomerMakesWayUntilWhoeverHasWaitedLongestIsIn() {
    refuseEachSecond("old", 0, 3);
    assertThat(seniority.mustMakeWay("new", 3 * SECOND)).isTrue();
    assertThat(seniority.mustMakeWay("old", 3 * SECOND)).isFalse();

    seniority.admitted("old");
    assertThat(seniority.mustMakeWay("new", 3 * SECOND)).isFalse();
  }

  @Test
  void nobodyMakesWayForOneWhoHasHardlyWaitedOrHasLeft() {
    refuseEachSecond("old", 0, 1);
    assertThat(seniority.mustMakeWay("new", SECOND)).isFalse();

    refuseEachSecond("old", 2, 3);
    assertThat(seniority.mustMakeWay("new", 5 * SECOND)).isFalse();
  }

  @Test
  void oneWhoHasItselfRefusedOnPurposeKeepsOthersOutOnlyBriefly() {
    refuseEachSecond("hostile", 0, 9);
    for (int second = 10; second <= 15; second++) {
      seniority.refused("hostile", second * SECOND);
      assertThat(seniority.mustMakeWay("honest", second * SECOND)).isEqualTo(second < 12);
      seniority.refused("honest", second * SECOND);
    }
  }

  @Test
  void callersWhoAreAlwaysRefusedLeaveOthersMostOfTheTime() {
    int admitted = 0;
    for (int tenth = 0; tenth < 600; tenth++) {
      long now = tenth * SECOND / 10;
      seniority.refused("hostile" + tenth / 200, now);
      seniority.refused("hostile" + (tenth / 200 + 1), now);
      if (seniority.mustMakeWay("honest", now)) {
        seniority.refused("honest", now);
      } else {
        seniority.admitted("honest");
        admitted++;
      }
    }
    assertThat(admitted).isGreaterThan(380);
  }

  private void refuseEachSecond(String connection, int from, int through) {
    for (int second = from; second <= through; second++) {
      seniority.refused(connection, second * SECOND);
    }
  }
}
