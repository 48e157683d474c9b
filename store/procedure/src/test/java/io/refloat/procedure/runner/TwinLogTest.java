package io.refloat.procedure.runner;

import static io.refloat.procedure.runner.Fleet.LAYOUT;
import static io.refloat.procedure.runner.Fleet.noting;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.procedure.NotActiveException;
import io.refloat.procedure.lab.LabDomain;
import io.refloat.procedure.runner.Fleet.Member;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A side is 0 for the log, and 1 for its twin. All times are virtual. */
class TwinLogTest {
  private static final long NEVER = 0;

  private static StoragePath logOf(long generation, int side) {
    return LAYOUT.logsOf(generation).get(side);
  }

  /** Leaves an entry in one log of the member's generation, and not in the other. */
  private static void writeSurplus(Fleet fleet, Member member, int side)
      throws InterruptedException {
    String other = logOf(member.generation(), 1 - side).name();
    member
        .storage()
        .inject(Faults.on(Call.APPEND, other, new Fate.Succeed(ofHours(1), Duration.ZERO)));
    var reply = member.runner().engine().transact(noting("surplus"));
    fleet.pass(ofMillis(500));
    assertThat(reply).isNotDone();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void theStateOutlivesEitherLogAndItsWriter(int side, boolean hindersFence) {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          fleet.startActive("a").node().kill();
          fleet.startActive("b").node().kill();
          fleet.storage.loseCopies(logOf(1, 1 - side), hindersFence);
          fleet.storage.loseCopies(logOf(2, side), hindersFence);

          assertThat(fleet.start("c").notes()).containsExactly("by a", "by b");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void fencingEitherStopsTheWriter(int side) {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member member = fleet.startActive("a");
          fleet.storage.fenceLog(logOf(1, side));

          assertThatThrownBy(() -> member.note("late"))
              .hasCauseInstanceOf(NotActiveException.class);
        });
  }

  /** The bystander also stays in a log that nobody can fence. */
  @Test
  void aStandbyThatHasReadASurplusEntryDoesNotApplyIt() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          Member first = fleet.startActive("a");
          Member bystander = fleet.startStandby("b");
          writeSurplus(fleet, first, 0);
          first.node().kill();
          Faults withoutTheLog =
              (_, name) -> name.equals(logOf(1, 0).name()) ? new Fate.Refuse() : Fate.PROMPT;
          Member second = fleet.start("a", _ -> withoutTheLog);
          second.note("next");
          fleet.pass(ofSeconds(20));
          assertThat(second.generation()).isEqualTo(2);

          second.node().kill();
          assertThat(bystander.notes()).containsExactly("by a", "next");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSurplusEntryThatASuccessorTookOverOutlivesTheLogThatHadIt(int side) {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          Member first = fleet.startActive("a");
          writeSurplus(fleet, first, side);
          first.node().kill();
          Member second = fleet.start("a");
          assertThat(second.notes()).containsExactly("by a", "surplus");

          second.node().kill();
          fleet.storage.loseCopies(logOf(1, side), false);
          assertThat(fleet.start("a").notes()).containsExactly("by a", "surplus");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLogWhoseDisksWentBackInTimeLosesNothing(int side) {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          Member first = fleet.startActive("a");
          for (int i = 0; i < 9; i++) {
            first.note("note " + i);
          }
          first.node().kill();
          fleet.storage.loseEnd(logOf(1, side), 3);

          Member second = fleet.start("a");
          assertThat(second.notes()).hasSize(10);
          second.node().kill();
          assertThat(fleet.start("a").notes()).hasSize(10);
        });
  }

  /** The failed taker has fenced the short log, so that a reader finds its end and moves on. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 3", "1, 3"})
  void norDoesItBehindTheEmptyGenerationOfATakerThatFailed(int side, int entriesLeft) {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          Member first = fleet.startActive("a");
          for (int i = 0; i < 9; i++) {
            first.note("note " + i);
          }
          first.node().kill();
          fleet.storage.loseEnd(logOf(1, side), entriesLeft);
          fleet.storage.createLog(logOf(2, 0)).close();
          fleet.storage.advanceGeneration(LAYOUT.counter(), 1);
          LAYOUT.logsOf(1).forEach(fleet.storage::fenceLog);

          assertThat(fleet.start("b").notes()).hasSize(10);
        });
  }

  @Test
  void aSilentSideIsWaitedForOnceAndNotInEachGeneration() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          for (int term = 0; term < 6; term++) {
            fleet.startActive("a").node().kill();
          }
          Duration start = simulation.elapsed();
          Member last = fleet.start("a", node -> silencingTheLogsUpTo(6, node));

          assertThat(last.notes()).hasSize(6);
          assertThat(simulation.elapsed().minus(start)).isLessThan(ofSeconds(30));
        });
  }

  /** The failed read makes the standby go on with the twins, and the second of those is short. */
  @Test
  void aReaderOfTheTwinsTurnsBackToTheLogIfOneEndedTooSoon() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          fleet.startActive("a").node().kill();
          Member second = fleet.startActive("a");
          for (int i = 0; i < 9; i++) {
            second.note("note " + i);
          }
          second.node().kill();
          fleet.startActive("a").node().kill();
          fleet.storage.loseCopies(logOf(1, 0), false);
          fleet.storage.loseEnd(logOf(2, 1), 5);

          assertThat(fleet.start("a").notes()).hasSize(12);
        });
  }

  /** Each call on them fails after as long as storage would retry. */
  private static Faults silencingTheLogsUpTo(long generation, SimulatedNode caller) {
    return (call, name) -> {
      boolean isSilent =
          (call == Call.READ_LOG || call == Call.FENCE)
              && LongStream.rangeClosed(1, generation)
                  .anyMatch(it -> name.equals(logOf(it, 0).name()));
      if (isSilent) {
        caller.sleep(ofSeconds(15));
      }
      return isSilent ? new Fate.Refuse() : Fate.PROMPT;
    };
  }

  @Test
  void eachEntryNeedBeSoundInOnlyOne() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          Member first = fleet.startActive("a");
          for (int i = 0; i < 9; i++) {
            first.note("note " + i);
          }
          first.node().kill();
          for (int entry = 0; entry < 10; entry++) {
            fleet.storage.damageEntry(logOf(1, entry % 2), entry, _ -> new byte[0]);
          }

          assertThat(fleet.start("a").notes()).hasSize(10);
        });
  }

  /** The stale standby holds back an entry of generation 1 for each that it misses of 2. */
  @Test
  void aSurplusEntryIsNotTakenForOneOfALogThatWasMissed() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          Member first = fleet.startActive("a");
          Member stale = fleet.startStandby("b");
          writeSurplus(fleet, first, 0);
          stale.node().pause();
          first.node().kill();
          Faults withoutTheLog =
              (_, name) -> name.equals(logOf(1, 0).name()) ? new Fate.Refuse() : Fate.PROMPT;
          Member second = fleet.start("a", _ -> withoutTheLog);
          second.note("next");
          second.note("says that the one before counts");
          second.node().kill();
          fleet.start("a", _ -> withoutTheLog).note("last");
          for (StoragePath path : LAYOUT.logsOf(2)) {
            fleet.storage.delete(path);
            fleet.storage.fenceLog(path);
          }
          fleet.storage.fenceLog(logOf(1, 0));
          stale.node().resume();
          fleet.pass(ofSeconds(1));

          assertThat(stale.runner().stopped()).isCompletedExceptionally();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theStateOutlivesEitherSnapshotBesideALog(boolean newest) {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, 100);
          Member first = fleet.startActive("a");
          for (int i = 0; i < 999; i++) {
            first.note("note " + i);
          }
          fleet.pass(ofSeconds(1));
          first.node().kill();
          List<Long> snapshots = LAYOUT.snapshots(fleet.storage);
          assertThat(snapshots).hasSize(2);
          fleet.storage.loseCopies(LAYOUT.snapshot(snapshots.get(newest ? 1 : 0)), false);
          fleet.storage.loseCopies(logOf(1, 0), true);

          Member second = fleet.start("a");
          assertThat(second.notes()).hasSize(1000);
          fleet.pass(ofSeconds(15));
          second.node().kill();
          assertThat(fleet.start("a").notes()).hasSize(1000);
        });
  }

  @Test
  void aStartWaitsForSnapshotsThatAreAllOutOfReach() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, 10);
          Member first = fleet.startActive("a");
          for (int i = 0; i < 99; i++) {
            first.note("note " + i);
          }
          first.node().kill();
          Member second = fleet.start("a", _ -> Faults.on(Call.OPEN_FILE, "", new Fate.Refuse()));
          fleet.pass(ofMinutes(1));
          second.storage().inject(Faults.NONE);

          assertThat(second.notes()).hasSize(100);
        });
  }

  @Test
  void theTwinBeginsOnceTheStateAllowsIt() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER, LabDomain.twinningAfter("finalized"));
          fleet.startActive("a").node().kill();
          Member member = fleet.startActive("a");
          fleet.pass(ofSeconds(5));
          assertThat(LAYOUT.twins(fleet.storage)).isEmpty();

          member.note("finalized");
          fleet.pass(ofSeconds(30));
          member.note("later");
          assertThat(LAYOUT.twins(fleet.storage)).containsExactly(3L);

          member.node().kill();
          fleet.storage.loseCopies(logOf(3, 0), true);
          assertThat(fleet.start("b").notes())
              .containsExactly("by a", "by a", "finalized", "later");
        });
  }
}
