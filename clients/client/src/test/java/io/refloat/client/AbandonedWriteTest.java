package io.refloat.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RefloatException.Effect;
import io.refloat.client.ScriptedCluster.Server;
import io.refloat.simulation.Simulation;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writes are given up while a slow server keeps them, and the writes of others, waiting. */
class AbandonedWriteTest {
  private static final ByteString LARGER_THAN_ANY_CREDIT = ByteString.copyFrom(new byte[3 << 20]);
  private static final ByteString SMALL = ByteString.copyFromUtf8("v");

  @Test
  void onlyAWriteThatWasSentIsInDoubtAndItsShardIsToldThatItIsFinished() {
    run(
        (simulation, table, server) -> {
          var left = new CompletableFuture<Boolean>();
          var sent = table.abandoningWritesWhen(left).writeAsync(put(LARGER_THAN_ANY_CREDIT));
          simulation.driver().sleep(ofMillis(200));
          var queued = table.abandoningWritesWhen(left).writeAsync(put(LARGER_THAN_ANY_CREDIT));

          left.complete(true);
          server.answers.complete(true);
          table.write(put(SMALL));

          assertThat((RefloatException) sent.exceptionNow())
              .returns(Code.ABORTED, RefloatException::code)
              .returns(Effect.UNKNOWN, RefloatException::effect);
          assertThat(((RefloatException) queued.exceptionNow()).effect()).isEqualTo(Effect.NONE);
          assertThat(server.changes()).hasSize(2);
          assertThat(server.requests.getLast().getFinishedBelow())
              .isGreaterThan(server.changes().getFirst().getNumber());
        });
  }

  /**
   * A gateway counts a write's memory until it has ended, and each lane may have a large one out.
   */
  @Test
  void aWriteThatIsGivenUpEndsOnlyOnceItsCallHas() {
    run(
        (simulation, table, server) -> {
          var left = new CompletableFuture<Boolean>();
          var sent = table.abandoningWritesWhen(left).writeAsync(put(SMALL));
          simulation.driver().sleep(ofMillis(200));

          left.complete(true);

          assertThat(sent).isNotDone();
          simulation.await("its call times out", ofSeconds(10), sent::isCompletedExceptionally);
          simulation.driver().sleep(ofSeconds(10));
          assertThat(server.changes()).hasSize(1);
        });
  }

  /** No bound counts them any more, neither the client's nor a gateway's. */
  @Test
  void writesThatAreGivenUpBehindOneThatStillWaitsAreNotKeptInMemory() {
    run(
        (simulation, table, server) -> {
          var _ = table.writeAsync(put(LARGER_THAN_ANY_CREDIT));
          simulation.driver().sleep(ofMillis(200));
          var waiting = table.writeAsync(put(LARGER_THAN_ANY_CREDIT));

          List<WeakReference<ByteString>> values =
              Stream.generate(() -> writeAndGiveUp(table)).limit(20).toList();
          // The simulation lets the queue read its mail only while this thread waits.
          simulation.driver().sleep(ofMillis(1));
          System.gc();

          assertThat(values.stream().filter(it -> !it.refersTo(null)).count()).isZero();
          server.answers.complete(true);
          simulation.driver().await(waiting, ofSeconds(1));
        });
  }

  private static WeakReference<ByteString> writeAndGiveUp(Table table) {
    ByteString value = ByteString.copyFrom(new byte[1 << 20]);
    var left = new CompletableFuture<Boolean>();
    var _ = table.abandoningWritesWhen(left).writeAsync(put(value));
    left.complete(true);
    return new WeakReference<>(value);
  }

  private static RowChange put(ByteString value) {
    return RowChange.of("row").put("f", SMALL, value);
  }

  private static void run(Script script) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = cluster.addServer();
          cluster.assign(1, "", "", server);
          server.answers = new CompletableFuture<>();
          script.run(simulation, cluster.table(), server);
        });
  }

  private interface Script {
    void run(Simulation simulation, Table table, Server server) throws Exception;
  }
}
