package io.refloat.fileservice.catalog.raft;

import static io.refloat.fileservice.catalog.raft.ElectionTimeout.HEARTBEAT;
import static io.refloat.fileservice.catalog.raft.ElectionTimeout.LONGEST;
import static io.refloat.fileservice.catalog.raft.ElectionTimeout.SHORTEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionTimeoutTest {
  private static final List<Address> PEERS = List.of(new Address("a", 1), new Address("b", 1));

  @Test
  void punctualPeersAndDeadOnesLeaveItAtItsShortest() {
    Simulation.run(
        1,
        simulation -> {
          var timeout = new ElectionTimeout(simulation.driver());
          for (Duration gap : List.of(HEARTBEAT, HEARTBEAT.plusMillis(50), LONGEST.plusMillis(1))) {
            hearAfter(gap, timeout, simulation.driver());
            assertThat(timeout.current()).isEqualTo(SHORTEST);
          }
        });
  }

  @Test
  void aPeerThatIsSlowAloneLeavesItAtItsShortest() {
    Simulation.run(
        1,
        simulation -> {
          var timeout = new ElectionTimeout(simulation.driver());
          PEERS.forEach(timeout::expect);
          for (int beats = 0; beats < 8; beats++) {
            simulation.driver().sleep(HEARTBEAT);
            timeout.answered(PEERS.getFirst(), 1).run();
          }
          timeout.answered(PEERS.getLast(), 1).run();
          assertThat(timeout.current()).isEqualTo(SHORTEST);
        });
  }

  @Test
  void aLateVoteCountsOnlyUntilTheCandidateHasLed() {
    Simulation.run(
        1,
        simulation -> {
          var timeout = new ElectionTimeout(simulation.driver());
          Runnable outdated = timeout.expectVote(PEERS.getFirst(), 1);
          timeout.answered(PEERS.getLast(), 1).run();
          Runnable awaited = timeout.expectVote(PEERS.getLast(), 1);
          simulation.driver().sleep(Duration.ofSeconds(1));

          outdated.run();
          assertThat(timeout.current()).isEqualTo(SHORTEST);
          awaited.run();
          assertThat(timeout.current()).isEqualTo(SHORTEST.multipliedBy(2));
        });
  }

  @Test
  void eachStallDoublesItUpToItsLongestAndThenItDecays() {
    Simulation.run(
        1,
        simulation -> {
          var timeout = new ElectionTimeout(simulation.driver());
          hearAfter(Duration.ofSeconds(2), timeout, simulation.driver());
          assertThat(timeout.current()).isEqualTo(SHORTEST.multipliedBy(2));

          for (int stalls = 1; stalls < 5; stalls++) {
            hearAfter(Duration.ofSeconds(2), timeout, simulation.driver());
          }
          assertThat(timeout.current()).isEqualTo(LONGEST);

          simulation.driver().sleep(Duration.ofMinutes(2));
          assertThat(timeout.current()).isEqualTo(SHORTEST);
        });
  }

  /** A candidate waits for under twice the timeout. */
  @Test
  void membersThatAllTakeSixSecondsToAnswerLearnToWaitForThat() {
    Simulation.run(
        1,
        simulation -> {
          var timeout = new ElectionTimeout(simulation.driver());
          Duration roundTrip = Duration.ofSeconds(6);
          for (int rounds = 0; rounds < 10; rounds++) {
            hearAfter(roundTrip, timeout, simulation.driver());
          }
          assertThat(timeout.current().multipliedBy(2)).isGreaterThan(roundTrip);
        });
  }

  private static void hearAfter(Duration gap, ElectionTimeout timeout, Environment environment)
      throws InterruptedException {
    PEERS.forEach(timeout::expect);
    environment.sleep(gap);
    PEERS.forEach(peer -> timeout.answered(peer, 1).run());
  }
}
