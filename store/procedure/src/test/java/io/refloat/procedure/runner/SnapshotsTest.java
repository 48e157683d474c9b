package io.refloat.procedure.runner;

import static io.refloat.procedure.runner.Fleet.LAYOUT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.Resource;
import io.refloat.procedure.lab.Script;
import io.refloat.procedure.log.DamagedLogException;
import io.refloat.procedure.runner.Fleet.Member;
import io.refloat.simulation.Simulation;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

class SnapshotsTest {
  private static final long OFTEN = 100;
  private static final long NEVER = 0;

  static Stream<UnaryOperator<byte[]>> damages() {
    return Stream.of(
        SnapshotsTest::flipABit, bytes -> Arrays.copyOf(bytes, bytes.length - 1), _ -> new byte[0]);
  }

  /** Hazard 31: one old procedure pins all later log files. */
  @Test
  void aProcedureAsOldAsTheLogKeepsItsLocksButNoOldLog() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, OFTEN);
          var lock = Resource.named("table").exclusive();
          Member member = fleet.startActive("a");
          member.transact(transaction -> transaction.submit(Script.holder("old", lock)));
          for (int restart = 0; restart < 3; restart++) {
            write(member, 1000);
            member.node().kill();
            member = fleet.start("a");
          }
          var young =
              member.transact(transaction -> transaction.submit(Script.holder("young", lock)));

          assertThat(LAYOUT.logs(fleet.storage)).containsExactly(3L, 4L);
          assertThat(LAYOUT.snapshots(fleet.storage)).hasSizeBetween(2, 3);
          assertThat(member.runner().status().recordsRead()).isLessThan(200);
          assertThat(member.transact(t -> t.procedure(young)).orElseThrow().state())
              .isEqualTo(ProcedureStatus.State.QUEUED);
          assertThat(member.notes()).hasSize(3002);
        });
  }

  @Test
  void aSnapshotKeepsWhoSubmittedAProcedure() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, OFTEN);
          Member first = fleet.startActive("a");
          var id = first.transact(t -> t.submit(Script.holder("old")));
          first.transact(
              t -> {
                t.attribute(id, "alice");
                return id;
              });
          write(first, 1000);
          first.node().kill();
          Member second = fleet.start("a");

          assertThat(second.transact(t -> t.procedure(id)).orElseThrow().submitter())
              .isEqualTo("alice");
          assertThat(second.runner().status().recordsRead()).isLessThan(200);
        });
  }

  @Test
  void withSnapshotsOffEveryRecordThatWasWrittenIsRead() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          Member first = fleet.startActive("a");
          write(first, 999);
          first.node().kill();

          assertThat(first.runner().status().recordsWritten()).isEqualTo(1000);
          assertThat(fleet.startActive("a").runner().status().recordsRead()).isEqualTo(1000);
        });
  }

  /** A replay takes time for each record, so only a bound on them could keep it within 30 s. */
  @Test
  void whatARestartMustReplayIsBoundedEvenWhileSnapshotsFail() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, OFTEN);
          Member first = fleet.startActive("a");
          first.storage().inject(Faults.on(Call.COMMIT_FILE, "", new Fate.Refuse()));
          // At the usual interval between snapshots, these would be ten million.
          write(first, 100 * (int) OFTEN);
          first.node().kill();

          assertThat(fleet.startActive("a").runner().status().recordsRead()).isLessThan(50 * OFTEN);
        });
  }

  @Test
  void whatSnapshotsCostEachRecordDoesNotGrowWithALargeState() {
    assertThat(Snapshotter.recordsUntilNext(OFTEN, 1 << 20)).isEqualTo(OFTEN);
    assertThat(Snapshotter.recordsUntilNext(OFTEN, 640 << 20)).isEqualTo(10 * OFTEN);
  }

  @Test
  void aStateOfManyBlocksComesBackWhole() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, OFTEN);
          Member first = fleet.startActive("a");
          first.note("0123456789".repeat(350_000));
          write(first, 300);
          List<String> notes = first.notes();
          first.node().kill();

          Member second = fleet.start("a");
          assertThat(second.notes()).isEqualTo(notes);
          assertThat(second.runner().status().recordsRead()).isLessThan(200);
        });
  }

  @ParameterizedTest
  @MethodSource("damages")
  void aDamagedSnapshotFallsBackToTheOneBefore(UnaryOperator<byte[]> damage) {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, OFTEN);
          Member first = fleet.startActive("a");
          write(first, 1000);
          first.node().kill();
          fleet.storage.damageFile(
              LAYOUT.snapshot(LAYOUT.snapshots(fleet.storage).getLast()), damage);

          assertThat(fleet.start("a").notes()).hasSize(1001);
        });
  }

  /** Hazard 32: a failed start saves partial state, and the next start deletes live logs. */
  @ParameterizedTest
  @MethodSource("damages")
  void aDamagedLogStopsEveryStartAndChangesNothingSoThatItCanBeMended(
      UnaryOperator<byte[]> damage) {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, OFTEN);
          Member first = fleet.startActive("a");
          write(first, 50);
          first.node().kill();
          var original = new AtomicReference<byte[]>();
          fleet.damageEntry(
              1,
              25,
              bytes -> {
                original.set(bytes);
                return damage.apply(bytes);
              });

          assertRefusesToStart(fleet, "at entry 25");
          assertRefusesToStart(fleet, "checksum");

          fleet.damageEntry(1, 25, _ -> original.get());
          assertThat(fleet.start("a").notes()).hasSize(51);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aProcessThatResignsSavesItsStateOnlyIfItCannotReadItBack(boolean readable) {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          Member first = fleet.startActive("a");
          write(first, 50);
          if (!readable) {
            fleet.damageEntry(1, 25, SnapshotsTest::flipABit);
          }
          first.runner().close();

          assertThat(LAYOUT.snapshots(fleet.storage)).hasSize(readable ? 0 : 1);
          assertThat(fleet.start("b").notes()).hasSize(51);
        });
  }

  @Test
  void itKeepsThatStateForAsLongAsStorageTakesNoSnapshot() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          Member first = fleet.startActive("a");
          write(first, 50);
          fleet.damageEntry(1, 25, SnapshotsTest::flipABit);
          first
              .storage()
              .inject(
                  (call, name) -> name.contains("snapshot/0") ? new Fate.Refuse() : Fate.PROMPT);
          first.runner().engine().resign("it is told to");
          fleet.pass(Duration.ofMinutes(2));
          first.storage().inject(Faults.NONE);

          assertThat(first.notes()).hasSize(51);
        });
  }

  @Test
  void aMissingLogIsNeverTakenForAnEmptyOne() {
    for (long missing : List.of(1L, 2L)) {
      Simulation.run(
          1,
          simulation -> {
            var fleet = new Fleet(simulation, NEVER);
            fleet.startActive("a").node().kill();
            fleet.startActive("a").node().kill();
            LAYOUT.logsOf(missing).forEach(fleet.storage::delete);

            assertRefusesToStart(fleet, LAYOUT.log(missing).name());
          });
    }
  }

  @Test
  void aTruncatedLogWhoseSnapshotsAreAllDamagedStopsTheStart() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, OFTEN);
          Member first = fleet.startActive("a");
          write(first, 1000);
          first.node().kill();
          LAYOUT
              .snapshots(fleet.storage)
              .forEach(
                  index ->
                      fleet.storage.damageFile(LAYOUT.snapshot(index), SnapshotsTest::flipABit));

          assertRefusesToStart(fleet, "no snapshot leads past it");
        });
  }

  @Test
  void aStandbyWhoseLogWasDroppedUnderItReloadsTheSnapshot() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, OFTEN);
          Member first = fleet.startActive("a");
          Member standby = fleet.startStandby("b");
          standby.node().pause();
          write(first, 500);
          first.node().kill();
          Member second = fleet.start("a");
          write(second, 500);
          second.node().kill();
          standby.node().resume();

          assertThat(standby.notes()).hasSize(1001);
        });
  }

  @Test
  void aDeposedProcessDoesNotTakeWhatItsSuccessorDroppedForALoss() {
    var heard = new ListAppender<ILoggingEvent>();
    var logger = (Logger) LoggerFactory.getLogger(LogRescue.class);
    heard.start();
    logger.addAppender(heard);
    try {
      Simulation.run(
          1,
          simulation -> {
            var fleet = new Fleet(simulation, OFTEN);
            Member zombie = fleet.startActive("deposed");
            write(zombie, 500);
            simulation.driver().sleep(ofSeconds(1));
            var slowly = new Fate.Succeed(ofSeconds(1), ofSeconds(1));
            zombie.storage().inject(Faults.on(Call.APPEND, "", slowly));
            zombie.node().pause();
            write(fleet.start("b"), 500);
            simulation.driver().sleep(ofSeconds(20));
            zombie.node().resume();
            simulation.driver().sleep(ofSeconds(20));
          });
    } finally {
      logger.detachAppender(heard);
    }
    assertThat(heard.list)
        .noneMatch(
            it -> it.getLevel().equals(Level.ERROR) && it.getThreadName().startsWith("deposed"));
  }

  @Test
  void deletesThatADeposedProcessMakesLateTakeNothingThatIsNeeded() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, OFTEN);
          Member zombie = fleet.startActive("a");
          zombie.storage().inject(Faults.on(Call.DELETE, "", new Fate.LandLate(ofSeconds(60))));
          write(zombie, 500);
          zombie.node().pause();
          Member successor = fleet.start("b");
          write(successor, 500);
          zombie.node().resume();
          fleet.pass(Duration.ofMinutes(2));
          zombie.node().kill();
          successor.node().kill();
          fleet.storage.damageFile(
              LAYOUT.snapshot(LAYOUT.snapshots(fleet.storage).getLast()), SnapshotsTest::flipABit);

          assertThat(fleet.start("c").notes()).hasSize(1001);
        });
  }

  /** The empty log stands for the one that a taker which woke late would leave under that name. */
  @Test
  void aStandbyDoesNotStepOverADroppedLogWhoseNameHasBeenUsedAgain() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          Member first = fleet.startActive("a");
          Member standby = fleet.startStandby("b");
          standby.node().pause();
          first.node().kill();
          Member second = fleet.startActive("a");
          second.note("or else all of this log would be carried over to the next");
          second.node().kill();
          fleet.startActive("a");
          LAYOUT.logsOf(2).forEach(fleet.storage::delete);
          LAYOUT.logsOf(2).forEach(fleet.storage::fenceLog);
          standby.node().resume();
          fleet.pass(ofSeconds(1));

          assertThat(standby.runner().stopped()).isCompletedExceptionally();
        });
  }

  @Test
  void aLogThatGoesMissingDuringATakeoverIsNotReplacedByAnEmptyOne() {
    Simulation.run(
        1,
        simulation -> {
          var fleet = new Fleet(simulation, NEVER);
          fleet.startActive("a").node().kill();
          Faults vanish =
              (call, _) -> {
                if (call == Call.ADVANCE_GENERATION) {
                  LAYOUT.logsOf(1).forEach(fleet.storage::delete);
                }
                return Fate.PROMPT;
              };

          assertThatThrownBy(fleet.start("a", _ -> vanish).runner().stopped()::get)
              .hasMessageContaining("it is missing");
          assertThat(LAYOUT.logs(fleet.storage)).containsExactly(2L);
        });
  }

  private static void assertRefusesToStart(Fleet fleet, String explanation) {
    List<StoragePath> before = fleet.storage.list("", "", 1000);
    long generation = fleet.storage.generation(LAYOUT.counter());

    assertThatThrownBy(fleet.start("a").runner().stopped()::get)
        .cause()
        .isInstanceOf(DamagedLogException.class)
        .hasMessageContaining(explanation);
    assertThat(fleet.storage.list("", "", 1000)).isEqualTo(before);
    assertThat(fleet.storage.generation(LAYOUT.counter())).isEqualTo(generation);
  }

  private static void write(Member member, int notes) throws Exception {
    for (int i = 0; i < notes; i++) {
      member.note("note " + i);
    }
  }

  private static byte[] flipABit(byte[] bytes) {
    byte[] flipped = bytes.clone();
    flipped[flipped.length / 2] ^= 1;
    return flipped;
  }
}
