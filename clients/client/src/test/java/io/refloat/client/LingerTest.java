package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LingerTest {
  /** One server holds a thousand writes, while a caller writes to another, one row at a time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyRequestsThatNobodyWaitsForMakeOthersLinger(boolean awaited) {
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
          assertThat(each.toMillis() < 3).as("each took %s", each).isEqualTo(awaited);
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

  private static RowChange put(String row) {
    return RowChange.of(row).put("f", "q", "v");
  }
}
