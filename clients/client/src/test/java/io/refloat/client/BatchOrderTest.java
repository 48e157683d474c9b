package io.refloat.client;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.refloat.client.RefloatException.Effect;
import io.refloat.client.ScriptedCluster.Server;
import io.refloat.simulation.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Nothing that a caller does with a future or a thread changes what the client sends. */
class BatchOrderTest {
  private final List<RowChange> oneRow =
      Stream.of("1", "2", "3").map(it -> RowChange.of("row").put("f", "q", it)).toList();

  @Test
  void completingAChangesFutureDoesNotSendTheNext() {
    withHeldAnswers(
        (simulation, table, server) -> {
          var results = table.writeAllAsync(oneRow);
          results.getFirst().complete(new WriteResult(false, List.of()));
          results.get(1).cancel(false);
          simulation.driver().sleep(ofSeconds(1));
          assertThat(server.changes()).hasSize(1);

          server.answers.complete(true);

          assertThat(results.getLast().join().applied()).isTrue();
          assertThat(server.changes()).hasSize(3);
        });
  }

  @Test
  void aCallbackMayWaitForTheRowsNextChange() {
    withHeldAnswers(
        (simulation, table, server) -> {
          var results = table.writeAllAsync(oneRow);
          var both = results.getFirst().thenApply(_ -> results.getLast().join());

          server.answers.complete(true);

          simulation.await("both are written", ofSeconds(10), both::isDone);
          assertThat(both.join().applied()).isTrue();
        });
  }

  @Test
  void anInterruptedBatchSendsNoMore() {
    withHeldAnswers(
        (simulation, table, server) -> {
          simulation.driver().after(ofSeconds(1), Thread.currentThread()::interrupt);
          var failure = catchThrowableOfType(BatchException.class, () -> table.writeAll(oneRow));
          assertThat(Thread.interrupted()).isTrue();

          simulation.driver().sleep(ofSeconds(20));
          server.answers.complete(true);
          simulation.driver().sleep(ofSeconds(20));

          assertThat(server.changes()).hasSize(1);
          assertThat(failure.failures().values())
              .extracting(RefloatException::effect)
              .containsExactly(Effect.UNKNOWN, Effect.NONE, Effect.NONE);
        });
  }

  @Test
  void aPoolWithNoSpareThreadStillWaitsForTheAnswer() throws Exception {
    var answer = new CompletableFuture<String>();
    var waiter = new CompletableFuture<Thread>();
    try (var pool = poolWithNoSpareThread()) {
      var waited =
          pool.submit(
              () -> {
                waiter.complete(Thread.currentThread());
                return RefloatException.await(answer, true);
              });
      while (waiter.join().getState() != Thread.State.WAITING && !waited.isDone()) {
        Thread.onSpinWait();
      }
      answer.complete("acknowledged");

      assertThat(waited.get()).isEqualTo("acknowledged");
    }
  }

  @Test
  @Timeout(60)
  void andGivesUpAtItsDeadline() {
    try (var pool = poolWithNoSpareThread()) {
      var never = new CompletableFuture<String>();
      var waited =
          pool.submit(
              () -> RefloatException.await(never, true, it -> it.get(1, TimeUnit.MILLISECONDS)));

      try {
        assertThatThrownBy(waited::get).hasMessageContaining("no answer in time");
      } finally {
        never.complete("too late");
      }
    }
  }

  private static ForkJoinPool poolWithNoSpareThread() {
    return new ForkJoinPool(
        1,
        ForkJoinPool.defaultForkJoinWorkerThreadFactory,
        null,
        false,
        1,
        1,
        1,
        null,
        1,
        TimeUnit.MINUTES);
  }

  private interface Script {
    void run(Simulation simulation, Table table, Server server) throws Exception;
  }

  private static void withHeldAnswers(Script script) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = cluster.addServer();
          server.answers = new CompletableFuture<>();
          cluster.assign(1, "", "", server);
          script.run(simulation, cluster.table(), server);
        });
  }
}
