package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.refloat.environment.Environment;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CallbackTest {
  private static final ByteString ROW = ByteString.copyFromUtf8("row");
  private static final RowChange PUT = RowChange.of(ROW).put("f", "q", "v");

  @Test
  void aSecondCloseWaitsForWhatTheFirstIsWaitingFor() {
    Simulation.run(
        1,
        simulation -> {
          var node = simulation.driver();
          var callbacks = new CallbackThreads(node);
          var request = new CompletableFuture<Boolean>();
          var slow =
              new CallbackThreads.Completion(
                  request, () -> node.after(Duration.ofSeconds(1), () -> request.complete(true)));
          node.start("first", () -> callbacks.awaitCompletionsOf(() -> callbacks.execute(slow)));
          node.sleep(Duration.ofMillis(10));

          callbacks.awaitCompletionsOf(() -> {});

          assertThat(request).isDone();
        });
  }

  @Test
  void closingEndsEveryRequestAndWaitsForNoCallback() {
    Simulation.run(
        1,
        simulation -> {
          RefloatClient client = new ScriptedCluster(simulation).connect(ClientOptions.DEFAULT);
          var first = client.table("t").getAsync(ROW, Cells.NEWEST);
          var second = client.table("t").getAsync(ROW, Cells.NEWEST);
          var closed = new CompletableFuture<Optional<Row>>();
          var _ = first.exceptionally(_ -> second.join());
          var _ = second.exceptionally(_ -> closed.join());

          simulation
              .driver()
              .start(
                  "closer",
                  () -> {
                    client.close();
                    assertThat(List.of(first, second)).allMatch(CompletableFuture::isDone);
                    closed.complete(Optional.empty());
                  });

          simulation.await("it has closed", Duration.ofSeconds(1), closed::isDone);
        });
  }

  @Test
  void callbacksRunThoughNoVirtualThreadCan() throws InterruptedException {
    var callbacks = new CallbackThreads(Environment.system());
    var last = new CountDownLatch(1);
    for (int i = 0; i < Runtime.getRuntime().availableProcessors(); i++) {
      callbacks.execute(
          () -> {
            while (last.getCount() > 0) {
              Thread.onSpinWait(); // keeps its carrier, as a pinned thread does
            }
          });
    }

    callbacks.execute(last::countDown);

    try {
      assertThat(last.await(20, TimeUnit.SECONDS)).isTrue();
    } finally {
      last.countDown();
    }
  }

  @Test
  void aCallbackMayWaitForOtherAnswers() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          ScriptedCluster.Server server = cluster.addServer();
          cluster.assign(1, "", "", server);
          RefloatClient client = cluster.connect(ClientOptions.DEFAULT);
          Table table = client.table("t");
          List<Runnable> calls =
              List.of(
                  () -> table.get("row"),
                  () -> table.write(PUT),
                  () -> table.writeAll(List.of(PUT)),
                  () -> table.scan(Scan.all()).forEach(_ -> {}),
                  () -> CompletableFuture.allOf(table.writeAsync(PUT)).join(),
                  () -> table.getAsync(ROW, Cells.NEWEST).thenApply(Optional::isEmpty).join());

          for (Runnable call : calls) {
            table.getAsync(ROW, Cells.NEWEST).thenRun(call).get();
          }

          var chained = table.getAsync(ROW, Cells.NEWEST).thenCompose(_ -> table.writeAsync(PUT));
          assertThat(chained.get().applied()).isTrue();
          assertThat(server.changes()).hasSize(4);
        });
  }

  @Test
  void aThousandCallbacksThatAllBlockAreAllRunningWithinATenthOfASecond() {
    Simulation.run(
        1,
        simulation -> {
          var callbacks = new CallbackThreads(simulation.driver());
          var allBegun = new CountDownLatch(1_000);
          long start = simulation.driver().nanos();

          for (int i = 0; i < 1_000; i++) {
            callbacks.execute(
                () -> {
                  allBegun.countDown();
                  Uninterruptibles.awaitUninterruptibly(allBegun);
                });
          }
          allBegun.await();

          assertThat(simulation.driver().since(start)).isLessThan(Duration.ofMillis(100));
        });
  }
}
