package io.refloat.environment.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.TimeRule.Evidence;
import io.refloat.environment.clock.TimeRule.Wall;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The machine "a" asks. Times are in milliseconds. */
class TimeRuleTest {
  private final TimeRule rule = new TimeRule(ClockLimits.of(Timeouts.DEFAULT));

  @Test
  void twoMachinesOutvoteAnyNumberThatStoodStillAndOneThatIsAhead() {
    assertThat(
            ofSome(
                at("a", -9_000),
                at("b", -9_000),
                at("c", -9_000),
                at("d", 0),
                at("e", 50),
                at("f", 700)))
        .contains(millis(0));
  }

  @Test
  void twoProcessesOfOneMachineAreOneClock() {
    assertThat(ofSome(at("a", 0), at("a", 0))).isEmpty();
    assertThat(ofAll(at("a", 0), at("a", 0))).isEmpty();
  }

  @Test
  void aSlowAnswerCountsOnlyForWhatItHadCertainlyReached() {
    var slow = new Voice("b", new Bounds(-700_000, 700_000), millis(0), 0, 0);

    assertThat(ofSome(at("a", 600), slow)).contains(new Bounds(-700_000, 600_000));
    assertThat(ofSome(at("a", 900), slow)).isEmpty();
  }

  @Test
  void oneMachineLeadsTwoOnlyByTheTimeForWhichItCalledInVain() {
    Voice woken = withWallAt("b", 3_000);

    assertThat(ofSome(at("a", 0), woken, voice("c", 3_000, 0, 3_200))).contains(millis(3_000));
    assertThat(ofSome(at("a", 0), woken, voice("c", 3_000, 0, 6_000))).contains(millis(0));
    assertThat(ofSome(at("a", 0), woken, voice("c", 3_000, 3_000, 3_000))).contains(millis(0));
  }

  @Test
  void andOnlyOnceTheWallClockOfAnotherShowsThatTime() {
    Voice leader = voice("c", 3_000, 0, 3_200);

    assertThat(ofAll(at("a", 0), at("b", 0), leader)).isEmpty();
    assertThat(ofAll(at("a", 0), withWallAt("b", 60_000), leader)).isEmpty();
  }

  @Test
  void aWallClockBearsOutAGapAndOnlyOneOfStorageBeliesIt() {
    Voice woken = voice("a", 9_000, 9_000, 0);

    assertThat(withWall(woken, new Wall("b", millis(9_000), false))).contains(millis(9_000));
    assertThat(withWall(woken, new Wall("a", millis(9_000), true))).isEmpty();
    assertThat(withWall(woken, new Wall("b", millis(0), false))).isEmpty();
    assertThat(withWall(woken, new Wall("b", millis(0), true)).map(Bounds::least)).contains(0L);
  }

  @Test
  void aMachineGivesUpItsOwnGapOrASmallLeadOnceAllAreHeard() {
    assertThat(ofAll(voice("a", 9_000, 9_000, 0), at("b", 0))).contains(millis(0));
    assertThat(ofAll(at("a", 900), at("b", 0))).contains(millis(0));

    assertThat(ofSome(voice("a", 9_000, 9_000, 0), at("b", 0))).isEmpty();
    assertThat(ofAll(at("a", 0), voice("b", 9_000, 9_000, 0))).isEmpty();
    assertThat(ofAll(at("a", 9_000), at("b", 0))).isEmpty();
  }

  private Optional<Bounds> ofSome(Voice... voices) {
    return rule.decide(new Evidence("a", List.of(voices), List.of(), false, true, false));
  }

  private Optional<Bounds> ofAll(Voice... voices) {
    return rule.decide(new Evidence("a", List.of(voices), List.of(), true, true, false));
  }

  private Optional<Bounds> withWall(Voice voice, Wall wall) {
    return rule.decide(new Evidence("a", List.of(voice), List.of(wall), false, true, false));
  }

  private static Voice at(String machine, long time) {
    return voice(machine, time, 0, 0);
  }

  private static Voice withWallAt(String machine, long wall) {
    return new Voice(machine, millis(0), millis(wall), 0, 0);
  }

  private static Voice voice(String machine, long time, long missed, long alone) {
    return new Voice(machine, millis(time), millis(time), missed * 1_000, alone * 1_000);
  }

  private static Bounds millis(long millis) {
    return Bounds.exactly(millis * 1_000);
  }
}
