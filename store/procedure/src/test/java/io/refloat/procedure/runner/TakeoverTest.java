package io.refloat.procedure.runner;

import static io.refloat.procedure.lab.Script.ask;
import static io.refloat.procedure.lab.Script.begin;
import static io.refloat.procedure.lab.Script.note;
import static io.refloat.procedure.runner.Fleet.noting;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.knownbug.KnownBug;
import io.refloat.procedure.NotActiveException;
import io.refloat.procedure.lab.Lab;
import io.refloat.procedure.lab.Script;
import io.refloat.procedure.runner.Fleet.Member;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are virtual. */
class TakeoverTest {
  static LongStream seeds() {
    return LongStream.range(0, 5);
  }

  @Test
  void aLogThatADeadRivalLeftBeforeThisProcessBeganCostsNoFurtherWait() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member first = fleet.startActive("a");
          first.node().kill();
          fleet.storage.createLog(Fleet.LAYOUT.log(2));

          Member next = fleet.start("b");

          simulation.await("it is active", ofSeconds(2), next::isActive);
          assertThat(next.runner().status().generation()).isEqualTo(3);
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oneOfTwoStandbysReplacesASilentProcessWithinTwoSeconds(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member first = fleet.startActive("a");
          List<Member> standbys = List.of(fleet.start("b"), fleet.start("c"));
          fleet.pass(ofSeconds(5));
          assertThat(standbys.getFirst().runner().status().activeName()).isEqualTo("a");

          first.node().pause();
          simulation.await(
              "a takeover", ofSeconds(2), () -> standbys.stream().anyMatch(Member::isActive));
          fleet.pass(ofSeconds(10));

          assertThat(standbys).filteredOn(Member::isActive).hasSize(1);
          assertThat(standbys).extracting(Member::generation).containsOnly(2L);
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCoreThatTakesOneLongTurnIsNotReplaced(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member first = fleet.startActive("a");
          Member standby = fleet.startStandby("b");
          var turnEnds = new CompletableFuture<String>();
          first.node().after(ofSeconds(15), () -> turnEnds.complete("slow"));

          first.transact(transaction -> noting(turnEnds.join()).apply(transaction));
          fleet.pass(ofSeconds(5));
          assertThat(standby.generation()).isEqualTo(1);

          first.node().kill();
          assertThat(standby.notes()).containsExactly("by a", "slow");
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aProcessThatHasSurvivedAShortPauseIsForgivenALongerOneButNotForEver(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member first = fleet.startActive("a");
          Member standby = fleet.startStandby("b");
          for (int pauseMillis : List.of(1_100, 2_200)) {
            first.node().pause();
            fleet.pass(Duration.ofMillis(pauseMillis));
            first.node().resume();
            fleet.pass(ofSeconds(1));
          }
          assertThat(standby.generation()).isEqualTo(1);

          fleet.pass(ofSeconds(30));
          first.node().pause();
          simulation.await("a takeover", ofSeconds(2), standby::isActive);
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCoreThatHangsIsReplaced(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member first = fleet.startActive("a");
          Member standby = fleet.startStandby("b");

          first.runner().engine().post(_ -> new CompletableFuture<>().join());

          simulation.await("a takeover", ofSeconds(22), standby::isActive);
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nobodyWaitsForSilenceAfterARestartAClosingOrBeingToldOfADeath(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          var fleet = new Fleet(simulation);
          fleet.startActive("a").node().kill();
          Member again = fleet.start("a");
          simulation.await("the restart", ofMillis(200), again::isActive);

          Member second = fleet.startStandby("b");
          again.runner().close();
          simulation.await("the handover", ofMillis(200), second::isActive);

          List<Member> told = List.of(fleet.startStandby("c"), fleet.startStandby("d"));
          second.node().kill();
          told.forEach(member -> member.runner().takeOverNow());
          simulation.await(
              "the takeover", ofMillis(200), () -> told.stream().anyMatch(Member::isActive));
          fleet.pass(ofSeconds(5));
          assertThat(told).extracting(Member::generation).containsOnly(4L);
        });
  }

  /** On HDFS an open log cannot be read once its DataNodes have restarted. */
  @ParameterizedTest
  @CsvSource({"a, 500", "b, 6000"})
  void theGenerationsBeforeASnapshotAreNotTakenForFailedClaims(String name, int withinMillis) {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation);
          for (int restarts = 0; restarts < 7; restarts++) {
            fleet.startActive("a").node().kill();
          }
          Member last = fleet.startActive("a");
          fleet.pass(ofSeconds(15));
          last.node().kill();

          var fenced = new AtomicBoolean();
          Faults unreadableUntilFenced =
              (call, _) -> {
                fenced.compareAndSet(false, call == Call.FENCE);
                return call == Call.READ_LOG && !fenced.get() ? new Fate.Refuse() : Fate.PROMPT;
              };
          Member next = fleet.start(name, _ -> unreadableUntilFenced);

          simulation.await("a takeover", ofMillis(withinMillis), next::isActive);
        });
  }

  /** This storage, like HDFS, cannot seal ahead of a fence to show whether that would help. */
  @ParameterizedTest
  @ValueSource(strings = {"procedures/log/", "procedures/twin/"})
  void aStandbyThatCanNeverReadOneLogLeavesTheActiveProcessAlone(String folder) {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member first = fleet.startActive("a");
          Faults unreadable = Faults.on(Call.READ_LOG, folder, new Fate.Refuse());
          first.storage().inject(unreadable);
          Member blind = fleet.start("b", _ -> unreadable);

          fleet.pass(ofMinutes(2));

          assertThat(first.isActive()).isTrue();
          first.node().kill();
          assertThat(blind.notes()).containsExactly("by a");
        });
  }

  @Test
  @KnownBug(id = "CO8", failsWith = "whether any process is active")
  void aStandbyThatCanNeverReadEitherLogLeavesTheActiveProcessAlone() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member first = fleet.startActive("a");
          Faults unreadable = Faults.on(Call.READ_LOG, "", new Fate.Refuse());
          first.storage().inject(unreadable);
          Member blind = fleet.start("b", _ -> unreadable);

          fleet.pass(ofMinutes(2));

          assertThat(first.isActive() || blind.isActive())
              .as("whether any process is active")
              .isTrue();
        });
  }

  /** Hazard 23: a deposed coordinator accepts a report meant for its successor. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aDeposedProcessAcceptsNothingAnswersNothingAndSendsNothing(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member zombie = fleet.startActive("a");
          Member successor = fleet.startStandby("b");
          var engine = zombie.runner().engine();
          zombie.node().pause();
          successor.note("by b");

          var report = engine.transact(noting("report"));
          var query = engine.transact(transaction -> transaction.state().notes());
          engine.post(transaction -> transaction.send("command"));
          zombie.node().resume();

          assertThatThrownBy(report::get).hasCauseInstanceOf(NotActiveException.class);
          assertThatThrownBy(query::get).hasCauseInstanceOf(NotActiveException.class);
          assertThatThrownBy(zombie.runner()::engine).isInstanceOf(NotActiveException.class);

          successor.node().kill();
          assertThat(zombie.notes()).containsExactly("by a", "by b");
          assertThat(engine.transact(noting("late"))).isCompletedExceptionally();
          assertThat(fleet.effects).isEmpty();
        });
  }

  /** Hazard 26: a step cannot be persisted, and the coordinator stays up regardless. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aProcessThatCannotLogReleasesNothingAndStepsDown(boolean appendsHang) {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member member = fleet.startActive("a");
          Fate fate =
              appendsHang
                  ? new Fate.Succeed(Duration.ofHours(1), Duration.ZERO)
                  : new Fate.Refuse();
          member.storage().inject(Faults.on(Call.APPEND, "", fate));
          var script =
              Script.of(begin().commit("commit", note("commit")).then("ask", ask("command")));
          var reply = member.runner().engine().transact(transaction -> transaction.submit(script));

          simulation.await("it steps down", ofSeconds(11), () -> !member.isActive());
          assertThatThrownBy(reply::get).hasCauseInstanceOf(NotActiveException.class);
          assertThat(fleet.effects).isEmpty();

          member.storage().inject(Faults.NONE);
          assertThat(member.notes()).containsExactly("by a");
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStandbyThatWasPausedOrCutOffLeavesAHealthyProcessAlone(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member active = fleet.startActive("a");
          Member standby = fleet.startStandby("b");

          standby.node().pause();
          fleet.pass(ofSeconds(90));
          standby.node().resume();
          fleet.pass(ofSeconds(5));

          standby.storage().inject((_, _) -> new Fate.Refuse());
          fleet.pass(ofSeconds(90));
          standby.storage().inject(Faults.NONE);
          fleet.pass(ofSeconds(5));

          // As when the whole machine stalls, and the standby happens to wake first.
          List.of(active, standby).forEach(member -> member.node().pause());
          fleet.pass(ofSeconds(5));
          standby.node().resume();
          fleet.pass(ofMillis(500));
          active.node().resume();
          fleet.pass(ofSeconds(5));

          assertThat(fleet.storage.generation(Fleet.LAYOUT.counter())).isEqualTo(1);
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aProcessThatCanOnlyAppendIsRelievedByOneThatCanDoMore(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member active = fleet.startActive("a");
          Member standby = fleet.startStandby("b");

          leaveOnlyOpenLogs(active);
          fleet.pass(ofSeconds(15));

          assertThat(standby.isActive()).isTrue();
          assertThat(standby.notes()).containsExactly("by a");
          fleet.pass(ofSeconds(90));
          assertThat(standby.generation()).isEqualTo(2);
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aProcessThatCanOnlyAppendStaysActiveWhileNobodyCanDoMore(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member active = fleet.startActive("a");
          Member standby = fleet.startStandby("b");

          List.of(active, standby).forEach(TakeoverTest::leaveOnlyOpenLogs);
          fleet.pass(ofSeconds(90));

          assertThat(active.isActive()).isTrue();
          active.note("still served");
          assertThat(fleet.storage.generation(Fleet.LAYOUT.counter())).isEqualTo(1);
        });
  }

  /** As when a process is cut off from the file service's catalog. */
  private static void leaveOnlyOpenLogs(Member member) {
    member
        .storage()
        .inject(
            (call, _) -> {
              if (call == Call.APPEND || call == Call.READ_LOG) {
                return Fate.PROMPT;
              }
              member.node().sleep(ofSeconds(15));
              return new Fate.Refuse();
            });
  }

  static Stream<Arguments> pointsOfATakeover() {
    return Stream.of(Call.CREATE_LOG, Call.ADVANCE_GENERATION, Call.FENCE, Call.APPEND)
        .flatMap(call -> Stream.of(Arguments.of(call, true), Arguments.of(call, false)));
  }

  @ParameterizedTest
  @MethodSource("pointsOfATakeover")
  void aTakerThatSleepsUntilItsGenerationHasBeenDroppedDoesNoHarm(
      Call call, boolean beforeTheCall) {
    Simulation.run(
        2,
        simulation -> {
          var fleet = new Fleet(simulation, 5);
          Member first = fleet.startActive("a");
          var stallsLeft = new AtomicInteger(call == Call.FENCE ? 2 : 1); // of the log and its twin
          var minute = Duration.ofMinutes(1);
          var stall =
              beforeTheCall
                  ? new Fate.Succeed(minute, Duration.ZERO)
                  : new Fate.Succeed(Duration.ZERO, minute);
          Member sleeper =
              fleet.start(
                  "sleeper",
                  _ ->
                      (made, _) ->
                          made == call && stallsLeft.getAndDecrement() > 0 ? stall : Fate.PROMPT);
          first.node().kill();
          simulation.await("the sleeper gets there", ofSeconds(5), () -> stallsLeft.get() <= 0);

          Member second = fleet.start("b");
          simulation.await("another takes over", ofSeconds(4), second::isActive);
          second.note("by b");
          long generation = second.generation();
          fleet.pass(ofSeconds(30));
          assertThat(Fleet.LAYOUT.logs(fleet.storage)).containsExactly(generation);
          fleet.pass(minute);

          assertThat(sleeper.isActive()).isFalse();
          assertThat(fleet.storage.generation(Fleet.LAYOUT.counter())).isEqualTo(generation);
          second.node().kill();
          assertThat(sleeper.notes()).containsExactly("by a", "by b");
        });
  }

  static Stream<Arguments> slowFences() {
    return seeds().boxed().flatMap(seed -> Stream.of(Arguments.of(seed, 2), Arguments.of(seed, 4)));
  }

  @ParameterizedTest
  @MethodSource("slowFences")
  void takersWhoseFencesAreSlowerThanTheirPatienceDoNotDuelForEver(long seed, int fenceSeconds) {
    Simulation.run(
        seed,
        simulation -> {
          var fleet = new Fleet(simulation);
          fleet.startActive("a").node().kill();
          Faults slow =
              Faults.on(Call.FENCE, "", new Fate.Succeed(ofSeconds(fenceSeconds), Duration.ZERO));
          List<Member> takers = List.of(fleet.start("b", _ -> slow), fleet.start("c", _ -> slow));
          fleet.pass(ofSeconds(60));
          long settled = fleet.storage.generation(Fleet.LAYOUT.counter());
          fleet.pass(ofSeconds(60));

          assertThat(fleet.storage.generation(Fleet.LAYOUT.counter())).isEqualTo(settled);
          assertThat(takers).filteredOn(Member::isActive).hasSize(1);
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aChangeThatCannotBeAppliedNeverReachesTheLog(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          var fleet = new Fleet(simulation);
          Member member = fleet.startActive("a");
          var script = Script.of(begin().commit("commit", note(Lab.POISON)));
          var id = member.transact(transaction -> transaction.submit(script));
          fleet.pass(ofSeconds(30));

          assertThat(member.generation()).isEqualTo(2);
          assertThat(member.notes()).containsExactly("by a");
          assertThat(member.transact(t -> t.procedure(id)).orElseThrow().reason())
              .contains("poisoned");
        });
  }
}
