package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.data.WriteRequest;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LingerTest {
  /** One server holds a thousand writes, while a caller writes to another, one row at a time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockedCallerNeverLingers(boolean awaited) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          ScriptedCluster.Server holding = cluster.addServer();
          holding.answers = new CompletableFuture<>();
          cluster.assign(1, "", "m", holding);
          cluster.assign(2, "m", "", cluster.addServer());
          Table table = cluster.table();
          table.write(put("z"));
          var held = IntStream.range(0, 1_000).mapToObj(i -> put("a" + i)).toList();
          var _ = (awaited ? table.awaited() : table).writeAllAsync(held);

          long start = simulation.driver().nanos();
          for (int i = 0; i < 100; i++) {
            table.write(put("z"));
          }

          Duration each = simulation.driver().since(start).dividedBy(100);
          assertThat(each.toMillis() < 3).as("each took %s", each).isTrue();
        });
  }

  @Test
  void aServerThatIsSeldomCalledGetsThePaceOfABusyClient() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          ScriptedCluster.Server holding = cluster.addServer();
          ScriptedCluster.Server seldom = cluster.addServer();
          holding.answers = new CompletableFuture<>();
          cluster.assign(1, "", "m", holding);
          cluster.assign(2, "m", "", seldom);
          Table table = cluster.table();
          var _ =
              table.writeAllAsync(IntStream.range(0, 5_000).mapToObj(i -> put("a" + i)).toList());

          for (int millis = 0; millis < 300; millis++) {
            var _ = table.writeAsync(put(millis % 10 == 0 ? "z" : "a"));
            simulation.driver().sleep(Duration.ofMillis(1));
          }

          assertThat(seldom.requests).hasSizeBetween(9, 11);
        });
  }

  @Test
  void aCallerThatHasHadAllItsAnswersDoesNotWaitWithItsNextBatch() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          for (int i = 0; i < 9; i++) {
            cluster.assign(
                i + 1, i == 0 ? "" : "" + i, i == 8 ? "" : "" + (i + 1), cluster.addServer());
          }
          Table table = cluster.table();
          var batch = IntStream.range(0, 900).mapToObj(i -> put("%03d".formatted(i))).toList();
          table.writeAll(batch);

          long start = simulation.driver().nanos();
          table.writeAllAsync(batch).forEach(CompletableFuture::join);

          assertThat(simulation.driver().since(start)).isLessThan(Duration.ofMillis(3));
        });
  }

  @Test
  void aWriteIsPatientOnlyIfNobodyWaitsForIt() {
    assertThat(patientShare((table, _) -> table.write(put("a")))).isZero();
    assertThat(patientShare((table, _) -> forget(table.awaited(), put("a")))).isZero();
    assertThat(patientShare((table, _) -> forget(table, put("a")))).isOne();
  }

  @Test
  void aProgramThatBlocksOnItsFuturesIsNotPatientHoweverLongItThinks() {
    assertThat(patientShare((table, _) -> table.writeAsync(put("a")).thenApply(it -> it).join()))
        .isLessThan(0.01);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 300})
  void norIsOneThatKeepsAWindowFull(int size) {
    var window = new Semaphore(size);
    Step fill =
        (table, driver) -> {
          for (int i = 0; i < size / 10 + 10; i++) {
            window.acquire();
            var _ = table.writeAsync(put("a")).thenRun(window::release);
          }
        };

    assertThat(patientShare(fill, Duration.ZERO)).isLessThan(0.15);
  }

  @Test
  void norOneThatWaitsForEachOfItsBatches() {
    Step batch =
        (table, driver) -> {
          var puts =
              IntStream.rangeClosed(0, driver.random().nextInt(20)).mapToObj(i -> put("a" + i));
          CompletableFuture.allOf(puts.map(table::writeAsync).toArray(CompletableFuture<?>[]::new))
              .join();
        };

    assertThat(patientShare(batch, Duration.ZERO)).isLessThan(0.05);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_000, 5_000})
  void writesThatComeByChanceAreNotTakenForALoop(int perSecond) {
    Step some =
        (table, driver) -> {
          for (int i = 0; i < 20; i++) {
            var _ = table.writeAsync(put("a"));
            driver.sleep(
                Duration.ofNanos((long) (1e9 / perSecond * driver.random().nextExponential())));
          }
        };

    assertThat(patientShare(some, Duration.ZERO)).isOne();
  }

  private static double patientShare(Step step) {
    return patientShare(step, Duration.ofMillis(20));
  }

  /** Of the changes of 200 steps, on a server that takes in patient calls every 10 ms. */
  private static double patientShare(Step step, Duration pause) {
    var share = new double[1];
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          ScriptedCluster.Server server = cluster.addServer();
          server.beat = Duration.ofMillis(10);
          cluster.assign(1, "", "", server);
          Table table = cluster.table();
          for (int i = 0; i < 200; i++) {
            step.take(table, simulation.driver());
            simulation.driver().sleep(pause);
          }
          int patient =
              server.requests.stream()
                  .filter(WriteRequest::getPatient)
                  .mapToInt(WriteRequest::getChangesCount)
                  .sum();
          share[0] = (double) patient / server.changes().size();
        });
    return share[0];
  }

  private interface Step {
    void take(Table table, SimulatedNode driver) throws InterruptedException;
  }

  private static void forget(Table table, RowChange change) {
    var _ = table.writeAsync(change);
  }

  private static RowChange put(String row) {
    return RowChange.of(row).put("f", "q", "v");
  }
}
