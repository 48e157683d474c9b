package io.refloat.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RefloatException.Effect;
import io.refloat.client.ScriptedCluster.Server;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server does 1,000 writes a second, and holds its client back from any more. */
class OverloadTest {
  private static final Duration TIMEOUT = ofSeconds(4);
  private static final int CAPACITY = 1_000;
  private static final int HINT_MILLIS = 100;

  private final List<RefloatException> failures = new ArrayList<>();
  private Duration slowestFailure = Duration.ZERO;
  private int capacity = CAPACITY;
  private int answered;
  private long period;
  private int doneInPeriod;

  @Test
  void whatALastingOverloadWouldLetTimeOutIsRefusedAtOnceWithAHint() {
    run(
        (driver, table, server) -> {
          offer(driver, table, 3 * CAPACITY, 10);
          driver.sleep(TIMEOUT);

          assertThat(answered).isBetween(10 * CAPACITY, 13 * CAPACITY);
          assertThat(slowestFailure).isZero();
          assertThat(failures)
              .hasSize(30 * CAPACITY - answered)
              .allMatch(it -> it.code() == Code.OVERLOADED && it.effect() == Effect.NONE)
              .allMatch(it -> it.retryAfter().isPresent());
        });
  }

  @Test
  void aBacklogThatAStallHasLeftIsWorkedOffWithNoRefusal() {
    run(
        (driver, table, server) -> {
          server.node.pause();
          offer(driver, table, CAPACITY * 9 / 10, 3);
          server.node.resume();
          offer(driver, table, CAPACITY / 2, 8);
          driver.sleep(ofSeconds(1));

          assertThat(failures).isEmpty();
        });
  }

  @Test
  void aBulkyChangeThatFindsNoRoomIsPassedByASmallOneButByNoLaterBulkyOne() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = cluster.addServer();
          cluster.assign(1, "", "", server);
          var applied = new ArrayList<String>();
          server.onChange =
              change -> {
                String row = change.getRow().toStringUtf8();
                if (!row.equals("small") && simulation.elapsed().compareTo(ofSeconds(5)) < 0) {
                  throw Status.RESOURCE_EXHAUSTED.asRuntimeException();
                }
                applied.add(row);
                return Outcome.getDefaultInstance();
              };
          Table table = cluster.table();
          String value = "x".repeat(3 << 20);

          var first = table.writeAsync(RowChange.of("first").put("f", "q", value));
          simulation.driver().sleep(ofSeconds(2));
          table.write(RowChange.of("small").put("f", "q", "v"));
          simulation.driver().sleep(ofSeconds(5).minus(simulation.elapsed()));
          table.write(RowChange.of("later").put("f", "q", value));
          first.join();

          assertThat(applied).containsExactly("small", "first", "later");
        });
  }

  /** At half of the capacity, a queue takes twice its length to work off. */
  @Test
  void aLastingOverloadLeavesOnlyAShortQueueBehind() {
    run(
        (driver, table, server) -> {
          offer(driver, table, 3 * CAPACITY, 10);
          offer(driver, table, CAPACITY / 2, 2);

          long sent = driver.nanos();
          table.write(RowChange.of("after").put("f", "q", "v"));
          assertThat(driver.since(sent)).isLessThan(ofMillis(2 * HINT_MILLIS));
        });
  }

  @Test
  @KnownBug(id = "N55", failsWith = "a write ten seconds after the overload")
  void soDoesOneThatIsShorterThanTheDefaultTimeout() {
    capacity = CAPACITY / 5;
    run(
        ClientOptions.DEFAULT,
        (driver, table, server) -> {
          offer(driver, table, 3 * capacity, 30);
          offer(driver, table, capacity / 2, 10);
          long sent = driver.nanos();
          table.write(RowChange.of("after").put("f", "q", "v"));

          assertThat(driver.since(sent))
              .as("a write ten seconds after the overload")
              .isLessThan(ofMillis(2 * HINT_MILLIS));
        });
  }

  /** The heir is cold, so for a while it does less than is offered. */
  @Test
  void theBacklogOfAnOutageIsNotTakenForOverloadWhileEveryRequestCanBeInTime() {
    run(
        (driver, table, server) -> {
          server.cluster().assign(1, "", "", server, ShardLocation.State.OPENING);
          server.node.pause();
          driver.sleep(ofMillis(100));
          offer(driver, table, CAPACITY, 2);
          server.node.resume();
          server.cluster().opened();
          offer(driver, table, CAPACITY * 12 / 10, 3);
          driver.sleep(TIMEOUT);

          assertThat(failures).isEmpty();
        });
  }

  /** As when every disk is very slow for a while. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aSlowSpellUnderTheUsualLoadIsWaitedOutWithNoRefusal(int seconds) {
    run(
        (driver, table, _) -> {
          offer(driver, table, CAPACITY / 2, 2);
          capacity = CAPACITY / 20;
          offer(driver, table, CAPACITY / 2, seconds);
          capacity = CAPACITY;
          offer(driver, table, CAPACITY / 2, 4);
          driver.sleep(TIMEOUT);

          assertThat(failures).isEmpty();
        });
  }

  @Test
  void aServerThatStaysSlowIsOverloadedAfterAll() {
    run(
        (driver, table, _) -> {
          offer(driver, table, CAPACITY / 2, 2);
          capacity = CAPACITY / 10;
          offer(driver, table, CAPACITY / 2, 10);
          failures.clear();
          answered = 0;
          offer(driver, table, CAPACITY / 2, 4);

          assertThat(answered).isGreaterThan(3 * capacity);
          assertThat(failures).isNotEmpty().allMatch(it -> it.code() == Code.OVERLOADED);
        });
  }

  @Test
  void aLoadThatHasGrownIsRefusedBeforeAnythingTimesOut() {
    run(
        (driver, table, _) -> {
          offer(driver, table, CAPACITY * 9 / 10, 3);
          offer(driver, table, 3 * CAPACITY, 6);
          driver.sleep(TIMEOUT);

          assertThat(failures).isNotEmpty().allMatch(it -> it.code() == Code.OVERLOADED);
        });
  }

  private void offer(SimulatedNode driver, Table table, int perSecond, int seconds)
      throws InterruptedException {
    for (int i = 0; i < perSecond * seconds; i++) {
      long sent = driver.nanos();
      var _ =
          table
              .writeAsync(RowChange.of("r" + i).put("f", "q", "v"))
              .whenComplete((_, failure) -> note(failure, driver.since(sent)));
      if ((i + 1) % (perSecond / 100) == 0) {
        driver.sleep(ofMillis(10));
      }
    }
  }

  private void note(Throwable failure, Duration took) {
    if (failure instanceof RefloatException refused) {
      failures.add(refused);
      slowestFailure = took.compareTo(slowestFailure) > 0 ? took : slowestFailure;
    } else {
      answered++;
    }
  }

  private Outcome serve(Duration now) {
    long current = now.toMillis() / HINT_MILLIS;
    doneInPeriod = current == period ? doneInPeriod + 1 : 1;
    period = current;
    var full =
        Refusal.newBuilder()
            .setReason(Refusal.Reason.OVERLOADED)
            .setHoldBack(true)
            .setRetryAfterMillis((int) (HINT_MILLIS - now.toMillis() % HINT_MILLIS));
    return doneInPeriod <= capacity * HINT_MILLIS / 1_000
        ? Outcome.getDefaultInstance()
        : Outcome.newBuilder().setRefusal(full).build();
  }

  private void run(Script script) {
    run(ClientOptions.DEFAULT.withTimeout(TIMEOUT), script);
  }

  private void run(ClientOptions options, Script script) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = cluster.addServer();
          server.creditBytes = 32 << 10;
          server.onChange = _ -> serve(simulation.elapsed());
          cluster.assign(1, "", "", server);
          Table table = cluster.connect(options).table("t");
          table.write(RowChange.of("warm").put("f", "q", "v"));
          script.run(simulation.driver(), table, server);
        });
  }

  private interface Script {
    void run(SimulatedNode driver, Table table, Server server) throws Exception;
  }
}
