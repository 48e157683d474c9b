package io.refloat.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.refloat.client.RefloatException.Code;
import io.refloat.client.RefloatException.Effect;
import io.refloat.client.ScriptedCluster.Server;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.simulation.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The client has memory for about 2,000 changes, and each batch has more. */
class LongBatchTest {
  private static final ClientOptions SMALL =
      ClientOptions.DEFAULT.withMaxOutstandingBytes(1 << 20).withTimeout(ofSeconds(10));

  @Test
  void allOfItIsWrittenAndEachRowsChangesInTheirOrder() {
    run(
        (_, table, server) -> {
          assertThat(table.writeAll(changes(10_000, i -> "r" + i % 3_001))).hasSize(10_000);

          assertThat(server.changes()).hasSize(10_000);
          assertThat(
                  server.changes().stream()
                      .collect(
                          Collectors.groupingBy(
                              it -> it.getRow(),
                              Collectors.mapping(
                                  it -> it.getMutations(0).getPut().getValue().toStringUtf8(),
                                  Collectors.toList()))))
              .allSatisfy((_, values) -> assertThat(values).isSorted());
        });
  }

  @Test
  void manyAtOnceLeaveRoomForOtherRequests() {
    run(
        (simulation, table, server) -> {
          server.answers = new CompletableFuture<>();
          List<CompletableFuture<Integer>> batches =
              IntStream.range(0, 100)
                  .mapToObj(
                      batch ->
                          CompletableFuture.supplyAsync(
                              () -> table.writeAll(changes(300, i -> batch + "/" + i)).size(),
                              work -> simulation.driver().start("batch", work)))
                  .toList();
          simulation.driver().sleep(ofMillis(100));

          var others = table.writeAllAsync(changes(800, i -> "other" + i));
          server.answers.complete(true);

          assertThat(others).allMatch(it -> it.join().applied());
          assertThat(batches).allMatch(it -> it.join() == 300);
        });
  }

  @Test
  void itTakesOneTimeoutIfItsClusterIsAwayAndSaysWhatWasNeverSent() {
    run(
        (simulation, table, server) -> {
          server.answers = new CompletableFuture<>();

          BatchException failure = failureOf(table, changes(10_000, i -> "r" + i));

          assertThat(simulation.elapsed().toSeconds()).isEqualTo(10);
          assertThat(failure.failures().values())
              .hasSize(10_000)
              .allMatch(it -> it.code() == Code.TIMED_OUT);
          assertOnlyThoseSentAreInDoubt(failure, server);
        });
  }

  @Test
  void aShardThatIsAwayFailsOnlyItsOwnChanges() {
    run(
        (_, table, server) -> {
          Server away = server.cluster().addServer();
          away.answers = new CompletableFuture<>();
          server.cluster().assign(1, "", "x", server);
          server.cluster().assign(2, "x", "", away);

          BatchException failure =
              failureOf(table, changes(5_000, i -> (i % 50 == 0 ? "x" : "r") + i));

          assertThat(failure.failures().keySet()).hasSize(100).allMatch(i -> i % 50 == 0);
        });
  }

  @Test
  void aRowThatTimedOutInAnEarlierPartStopsNoOtherRow() {
    run(
        (_, table, server) -> {
          Server away = server.cluster().addServer();
          away.answers = new CompletableFuture<>();
          server.cluster().assign(1, "", "x", server);
          server.cluster().assign(2, "x", "", away);

          BatchException failure =
              failureOf(table, changes(10_000, i -> i % 50 == 0 ? "x" : "r" + i));

          assertThat(failure.failures().size()).isEqualTo(200);
          assertThat(server.changes()).hasSize(9_800);
        });
  }

  @Test
  void anInterruptEndsItAndNoMoreIsSent() {
    run(
        (simulation, table, server) -> {
          server.answers = new CompletableFuture<>();
          simulation.driver().after(ofSeconds(1), Thread.currentThread()::interrupt);

          BatchException failure = failureOf(table, changes(10_000, i -> "r" + i));
          assertThat(Thread.interrupted()).isTrue();
          server.answers.complete(true);
          simulation.driver().sleep(ofSeconds(20));

          assertThat(failure.failures().values())
              .hasSize(10_000)
              .allMatch(it -> it.code() == Code.ABORTED);
          assertOnlyThoseSentAreInDoubt(failure, server);
        });
  }

  @Test
  void aFailedChangeStopsItsRowInEveryLaterPartHoweverLongThatIs() {
    run(
        (_, table, server) -> {
          var full = Refusal.newBuilder().setReason(Refusal.Reason.STORAGE_FULL);
          server.onChange = _ -> Outcome.newBuilder().setRefusal(full).build();
          List<RowChange> oneRow = changes(50_000, _ -> "r");

          assertThat(failureOf(table, oneRow).failures()).hasSize(50_000);
          assertThat(table.writeAllAsync(oneRow))
              .allMatch(it -> it.handle((_, e) -> e != null).join());
          assertThat(server.changes()).hasSize(2);
        });
  }

  private static void assertOnlyThoseSentAreInDoubt(BatchException failure, Server server) {
    assertThat(failure.failures().values())
        .filteredOn(it -> it.effect() == Effect.UNKNOWN)
        .hasSize((int) server.changes().stream().map(it -> it.getNumber()).distinct().count());
  }

  private static BatchException failureOf(Table table, List<RowChange> changes) {
    return catchThrowableOfType(BatchException.class, () -> table.writeAll(changes));
  }

  private static List<RowChange> changes(int count, IntFunction<String> row) {
    return IntStream.range(0, count)
        .mapToObj(i -> RowChange.of(row.apply(i)).put("f", "q", "%06d".formatted(i)))
        .toList();
  }

  private interface Script {
    void run(Simulation simulation, Table table, Server server) throws Exception;
  }

  private static void run(Script script) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = cluster.addServer();
          cluster.assign(1, "", "", server);
          script.run(simulation, cluster.connect(SMALL).table("t"), server);
        });
  }
}
