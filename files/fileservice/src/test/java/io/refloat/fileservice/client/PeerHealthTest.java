package io.refloat.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerHealthTest {
  private static final Duration PRICE = Duration.ofSeconds(5);
  private static final FileNodeInfo QUICK = node("quick", "rack-1");
  private static final FileNodeInfo SLOW = node("slow", "rack-2");
  private static final FileNodeInfo NEIGHBOUR = node("neighbour", "rack-2");

  @Test
  void aWriterThatAlwaysLagsMovesEarlyOnlyAsOftenAsItCanPay() {
    run(
        (health, clock) -> {
          assertThat(movesWithin(1, health, clock)).isZero();
          assertThat(movesWithin(10, health, clock)).isEqualTo(10);
        });
  }

  @Test
  void aLongCalmSavesUpOnlyAFewMovesAndARecoveryTakesThemAway() {
    run(
        (health, clock) -> {
          clock.sleep(PRICE.multipliedBy(100));
          assertThat(movesWithin(1, health, clock)).isEqualTo(PeerHealth.BUDGET);

          clock.sleep(PRICE.multipliedBy(100));
          health.emptyBudget();
          assertThat(movesWithin(1, health, clock)).isZero();
        });
  }

  @Test
  void theGraceGrowsWhileHealthyCopiesScatterAndNoFurtherThanALateAppend() {
    run(
        (health, clock) -> {
          Supplier<Duration> grace = () -> health.limit(Duration.ZERO, PeerHealth.Cost.NEW_SEGMENT);
          IntStream.range(0, 50).forEach(_ -> health.recordScatter(Duration.ofMillis(5)));
          assertThat(grace.get()).isEqualTo(Timeouts.DEFAULT.lag());

          IntStream.range(0, 50).forEach(_ -> health.recordScatter(Duration.ofMillis(50)));
          assertThat(grace.get()).isBetween(Duration.ofMillis(400), Duration.ofMillis(500));

          IntStream.range(0, 50).forEach(_ -> health.recordScatter(Duration.ofSeconds(2)));
          assertThat(grace.get()).isEqualTo(Timeouts.DEFAULT.late());

          clock.sleep(PRICE);
          assertThat(grace.get()).isEqualTo(Timeouts.DEFAULT.lag());
        });
  }

  @Test
  void aReadTurnsSoonToAQuickCopyAndLateToASlowOneOrWhenMostReadsAreSlow() {
    run(
        (health, _) -> {
          for (int reads = 0; reads < 50; reads++) {
            health.recordRead(SLOW, Duration.ofMillis(200));
          }
          assertThat(health.readLimit(QUICK, 0)).isGreaterThan(Duration.ofMillis(400));

          for (int reads = 0; reads < 100; reads++) {
            health.recordRead(QUICK, Duration.ofMillis(1));
          }
          assertThat(health.readLimit(QUICK, 0)).isLessThan(Duration.ofMillis(30));
          assertThat(health.readLimit(SLOW, 0)).isGreaterThan(Duration.ofMillis(400));

          for (int reads = 0; reads < 50; reads++) {
            health.recordRead(NEIGHBOUR, Duration.ofMillis(200));
          }
          assertThat(health.readLimit(QUICK, 0)).isGreaterThan(Duration.ofMillis(400));
        });
  }

  @Test
  void readersAvoidEverySuspectAndWritersOnlyTheirOwnUntilItIsForgotten() {
    run(
        (health, clock) -> {
          health.suspectForReads(SLOW);
          assertThat(health.isSuspect(SLOW)).isFalse();
          assertThat(health.doubtForReads(SLOW)).isGreaterThan(health.doubtForReads(NEIGHBOUR));
          assertThat(health.doubtForReads(NEIGHBOUR)).isGreaterThan(health.doubtForReads(QUICK));

          health.suspect(SLOW);
          health.suspectForReads(SLOW);
          assertThat(health.isSuspect(SLOW)).isTrue();

          clock.sleep(Timeouts.DEFAULT.stall().plusMillis(1));
          assertThat(health.isSuspect(SLOW)).isFalse();
          assertThat(health.doubtForReads(SLOW)).isZero();
        });
  }

  private static int movesWithin(int prices, PeerHealth health, Environment clock)
      throws InterruptedException {
    int moves = 0;
    for (int step = 0; step < 100 * prices; step++) {
      if (health.canAffordEarlyMove()) {
        health.payForEarlyMove();
        moves++;
      }
      clock.sleep(PRICE.dividedBy(100));
    }
    return moves;
  }

  private static void run(Script script) {
    Simulation.run(
        1, world -> script.run(new PeerHealth(world.driver(), Timeouts.DEFAULT), world.driver()));
  }

  private static FileNodeInfo node(String name, String rack) {
    return new FileNodeInfo(name, rack, new Address(name, 1), 1, true, true, false);
  }

  private interface Script {
    void run(PeerHealth health, Environment clock) throws InterruptedException;
  }
}
