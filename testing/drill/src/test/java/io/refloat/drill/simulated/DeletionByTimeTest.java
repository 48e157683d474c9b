package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.createSnapshot;
import static io.refloat.client.OperationRequest.dropTable;
import static io.refloat.client.OperationRequest.holdTable;
import static io.refloat.client.OperationRequest.truncateTable;
import static io.refloat.client.OperationRequest.undropTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.OperationRequest;
import io.refloat.protocol.admin.Operation.State;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing is deleted after its deadline, or on the word of the active coordinator's clocks. */
class DeletionByTimeTest extends SnapshotTestCase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadlinePassesWhileNoCoordinatorIsActive(boolean isAllOff) {
    run(
        it -> {
          it.admin().submit(holdTable("t").withDeadline(Duration.ofSeconds(6)));
          long id = it.admin().submit(truncateTable("t").withDeadline(Duration.ofSeconds(20)));
          if (isAllOff) {
            it.cluster().liveServers().forEach(it.cluster()::kill);
          }
          coordinator(it).kill();
          it.cluster().sleep(Duration.ofSeconds(30));
          if (isAllOff) {
            it.cluster().restartAll(it.cluster().storage);
          } else {
            it.cluster().startCoordinator(it.cluster().storage);
          }

          assertThat(it.admin().await(id).getReason()).isEqualTo("its deadline passed");
          assertThat(it.rows("t")).isEqualTo(ROWS);
        });
  }

  @Test
  void andWhileTheOnlyOneIsPaused() {
    run(
        it -> {
          it.admin().submit(holdTable("t").withDeadline(Duration.ofSeconds(1)));
          long id = it.admin().submit(dropTable("t").withDeadline(Duration.ofSeconds(20)));
          coordinator(it).pause();
          it.cluster().sleep(Duration.ofSeconds(30));
          coordinator(it).resume();

          assertThat(it.admin().await(id).getReason()).isEqualTo("its deadline passed");
        });
  }

  @Test
  void soDoesTheUsualDeadlineOfADrop() {
    run(
        it -> {
          it.admin().submit(holdTable("t").withDeadline(Duration.ofSeconds(1)));
          long id = it.admin().submit(dropTable("t"));
          coordinator(it).kill();
          it.cluster().sleep(Duration.ofMinutes(11));
          it.cluster().startCoordinator(it.cluster().storage);

          assertThat(it.admin().await(id).getReason()).isEqualTo("its deadline passed");
        });
  }

  @Test
  void aSnapshotExpiresByTheClustersTime() {
    run(
        it -> {
          coordinator(it).jumpClock(Duration.ofHours(9));
          it.run(createSnapshot("t", "s", now(it).plusSeconds(30)));
          it.cluster().sleep(Duration.ofSeconds(28));
          assertThat(it.admin().snapshot("s")).isPresent();
          it.cluster().sleep(Duration.ofSeconds(5));
          assertThat(it.admin().snapshot("s")).isEmpty();
        });
  }

  @Test
  void aLeapDeletesNoUndo() {
    run(
        it -> {
          it.run(dropTable("t"));
          leapADay(it);

          it.run(undropTable("t"));
          assertThat(it.rows("t")).isEqualTo(ROWS);
        });
  }

  @Test
  void norDoesItForgetAToken() {
    run(
        it -> {
          OperationRequest truncation = truncateTable("t").purging().withToken("once");
          long id = it.run(truncation);
          it.put("t", "later");
          leapADay(it);

          assertThat(it.run(truncation)).isEqualTo(id);
          assertThat(it.rows("t")).containsExactly("later");
        });
  }

  @Test
  void aDayThatAllClocksShowDoesCount() {
    run(
        it -> {
          it.run(dropTable("t"));
          it.cluster().simulation.skip(Duration.ofHours(25));

          it.cluster().await("the undo has gone", () -> it.admin().snapshots().isEmpty());
        });
  }

  @Test
  void aFastClockPassesNoDeadlineEarly() {
    run(
        it -> {
          long id = it.admin().submit(holdTable("t").withDeadline(Duration.ofSeconds(40)));
          coordinator(it).runAt(3);
          it.cluster().sleep(Duration.ofSeconds(35));
          assertThat(it.admin().operation(id).getState()).isEqualTo(State.RUNNING);
          it.cluster().sleep(Duration.ofSeconds(10));
          assertThat(it.admin().operation(id).getState()).isEqualTo(State.ROLLED_BACK);
        });
  }

  @Test
  void whileEveryServerIsAwayItDoesAndTheOperationIsRolledBack() {
    run(
        it -> {
          long id = it.admin().submit(holdTable("t").withDeadline(Duration.ofSeconds(60)));
          it.cluster().liveServers().forEach(it.cluster()::kill);
          coordinator(it).runAt(3);
          it.cluster().sleep(Duration.ofSeconds(19));
          assertThat(it.admin().operation(id).getState()).isEqualTo(State.RUNNING);
          it.cluster().sleep(Duration.ofSeconds(21));

          assertThat(it.admin().operation(id).getState()).isEqualTo(State.ROLLED_BACK);
          assertThat(it.admin().operation(id).getReason()).isEqualTo("its deadline passed");
        });
  }

  @Test
  void norDoesItThenDeleteAnUndo() {
    run(
        it -> {
          it.run(dropTable("t"));
          gainADayWithNoServer(it);

          assertThat(it.admin().snapshots()).as("the undo").hasSize(1);
        });
  }

  @Test
  void orForgetAToken() {
    run(
        it -> {
          OperationRequest truncation = truncateTable("t").purging().withToken("once");
          long id = it.run(truncation);
          gainADayWithNoServer(it);

          assertThat(it.run(truncation)).as("the operation").isEqualTo(id);
        });
  }

  @Test
  void deadlinesAndDeletionsGoOnOnceTheServersAreBack() {
    run(
        it -> {
          gainADayWithNoServer(it);
          long id = it.admin().submit(holdTable("t").withDeadline(Duration.ofSeconds(20)));
          it.cluster().sleep(Duration.ofSeconds(19));
          assertThat(it.admin().operation(id).getState()).isEqualTo(State.RUNNING);
          it.cluster().sleep(Duration.ofSeconds(2));
          assertThat(it.admin().operation(id).getState()).isEqualTo(State.ROLLED_BACK);

          it.run(dropTable("t"));
          it.cluster().simulation.skip(Duration.ofHours(25));
          it.cluster().await("the undo has gone", () -> it.admin().snapshots().isEmpty());
        });
  }

  @Test
  void aSoundClockPassesDeadlinesOnTimeWithNoServerAndAcrossTheirReturn() {
    run(
        it -> {
          List<String> servers = it.cluster().liveServers();
          servers.forEach(it.cluster()::kill);
          it.cluster().sleep(Duration.ofMinutes(2));
          for (List<String> returning : List.of(List.<String>of(), servers)) {
            long id = it.admin().submit(holdTable("t").withDeadline(Duration.ofSeconds(60)));
            it.cluster().sleep(Duration.ofSeconds(30));
            returning.forEach(name -> it.cluster().startServer(name, it.cluster().storage));
            it.cluster().sleep(Duration.ofSeconds(29));
            assertThat(it.admin().operation(id).getReason()).isEmpty();
            // It keeps resigning, and the time between two terms does not shorten a hold.
            it.cluster().sleep(Duration.ofSeconds(13));
            assertThat(it.admin().operation(id).getState()).isEqualTo(State.ROLLED_BACK);
          }
        });
  }

  /** The clock gains a day in steps that are each too short to be taken for a leap. */
  private static void gainADayWithNoServer(Session it) throws InterruptedException {
    List<String> servers = it.cluster().liveServers();
    servers.forEach(it.cluster()::kill);
    Duration step = Duration.ofSeconds(4);
    for (long i = Duration.ofHours(25).dividedBy(step); i > 0; i--) {
      coordinator(it).leap(step);
      it.admin().tables();
    }
    servers.forEach(name -> it.cluster().startServer(name, it.cluster().storage));
    it.cluster().sleep(Duration.ofSeconds(30));
  }

  private static void leapADay(Session it) throws InterruptedException {
    coordinator(it).leap(Duration.ofHours(25));
    it.cluster().sleep(Duration.ofSeconds(10));
  }

  private static SimulatedNode coordinator(Session it) {
    return it.cluster().node(PlainCluster.COORDINATOR.host());
  }

  private static Instant now(Session it) {
    return Instant.EPOCH.plus(it.cluster().simulation.driver().wallMicros(), ChronoUnit.MICROS);
  }
}
