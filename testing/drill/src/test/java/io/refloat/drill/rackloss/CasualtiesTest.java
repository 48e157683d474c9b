package io.refloat.drill.rackloss;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Canaries.Answers;
import io.refloat.drill.rackloss.Fall.Orphan;
import io.refloat.drill.rackloss.Fall.Victim;
import io.refloat.drill.rackloss.Recoveries.Times;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rack is cut at 100, and its servers are declared dead at 120. */
class CasualtiesTest {
  private static final List<RowRange> SHARDS = RowRange.ALL.cut(4);

  @Test
  void aServerWhoseShardsWereBackBeforeTheCutIsNoPartOfIt() {
    Blackout blackout =
        blackoutOf(
            List.of(fall(1, 10, back(0, 40)), fall(2, 100, back(1, 150))),
            List.of(recovery(1, 1, 30), recovery(2, 1, 120)));

    assertThat(blackout.window().length()).isEqualTo(Duration.ofNanos(50));
    assertThat(blackout.untilDetection()).isEqualTo(Duration.ofNanos(20));
    assertThat(Lost.of(blackout).lostEarlier()).containsExactly("server-1");
    assertThat(Lost.of(blackout).shortOf(2, 1, 0))
        .containsExactly(
            "only 1 of 2 servers had shards at the fault", "1 shards were lost, and not 2");
  }

  @Test
  void outagesThatRunIntoTheCutCountFromTheirBeginning() {
    Blackout blackout =
        blackoutOf(
            List.of(
                fall(1, 10, back(0, 70)), fall(2, 60, back(1, 110)), fall(3, 100, back(2, 150))),
            List.of(recovery(1, 1, 30), recovery(2, 1, 80), recovery(3, 1, 120)));

    assertThat(blackout.window().length()).isEqualTo(Duration.ofNanos(140));
  }

  @Test
  void anAnswerOfTheDoomedServerItselfGivesWayToThatOfTheHeir() {
    Blackout blackout =
        blackoutOf(
            List.of(fall(1, 100, back(0, 105), back(0, 160), back(0, 700))),
            List.of(recovery(1, 1, 120)));

    assertThat(blackout.orphans()).containsExactly(back(0, 160));
  }

  @Test
  void anEarlyAnswerIsLeftOutOnlyIfTheCoordinatorCountedAShardFewer() {
    List<Fall> seen = List.of(fall(1, 100, back(0, 110), back(1, 150)));

    assertThat(blackoutOf(seen, List.of(recovery(1, 1, 120))).orphans())
        .containsExactly(back(1, 150));
    assertThat(blackoutOf(seen, List.of(recovery(1, 2, 120))).orphans())
        .containsExactly(back(0, 110), back(1, 150));
  }

  @Test
  void aShardThatPassedThroughTwoLostServersCountsOnceWithItsLastAnswer() {
    Blackout blackout =
        blackoutOf(
            List.of(fall(1, 90, back(0, 140)), fall(2, 100, back(0, 170), back(1, 150))),
            List.of(recovery(1, 1, 110), recovery(2, 2, 120)));

    assertThat(blackout.orphans()).containsExactly(back(1, 150), back(0, 170));
  }

  @Test
  void anOrphanThatNobodyProbedIsReported() {
    Blackout blackout =
        blackoutOf(
            List.of(fall(1, 100, back(0, 150)), fall(1, 95, back(1, 150))),
            List.of(recovery(1, 3, 120)));

    assertThat(blackout.faultNanos()).isEqualTo(95);
    assertThat(Lost.of(blackout).shortOf(1, 2, 0))
        .containsExactly("1 orphans had no probe, so the blackout is only a lower bound");
  }

  @Test
  void eachShardHasOneOfTheMembersThatWatchItsServer() {
    for (int servers : List.of(1, 4, 40)) {
      for (int members : List.of(1, 3, 36, 84)) {
        for (RowRange shard : RowRange.ALL.cut(400)) {
          for (int server = 0; server < servers; server++) {
            int member = Prober.memberOf(shard, server, servers, members);
            assertThat(member).isBetween(0, members - 1);
            assertThat(Prober.serversOf(member, servers, members).boxed()).contains(server);
          }
        }
      }
    }
  }

  private static Blackout blackoutOf(List<Fall> seen, List<Times> recoveries) {
    return new Blackout(
        Casualties.of(seen, recoveries, true),
        new Recoveries(recoveries, List.of(), true),
        List.of());
  }

  private static Fall fall(int server, long lastHeard, Orphan... answers) {
    var victim = new Victim("server-" + server, server, 0, 0, 0);
    return new Fall(victim, lastHeard, lastHeard + 1, List.of(answers));
  }

  private static Times recovery(int server, int shards, long detected) {
    return new Times("server-" + server, server, shards, detected, detected + 1, detected + 2);
  }

  private static Orphan back(int shard, long nanos) {
    return new Orphan(new Answers(SHARDS.get(shard), 0, nanos, nanos, nanos), null);
  }
}
