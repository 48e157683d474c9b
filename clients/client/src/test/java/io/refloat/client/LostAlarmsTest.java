package io.refloat.client;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RefloatException.Effect;
import io.refloat.environment.Environment;
import io.refloat.protocol.Network;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * While an application's heap is full, an alarm or a new thread may end before it has done
 * anything.
 */
class LostAlarmsTest {
  private final AtomicBoolean isFull = new AtomicBoolean();

  @ParameterizedTest
  @ValueSource(strings = {"after", "after|start"})
  void laterRequestsStillEnd(String lostCalls) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          ScriptedCluster.Server server = cluster.addServer();
          cluster.assign(1, "", "", server);
          Table table = tableThatLoses(lostCalls, simulation, ofSeconds(5));
          for (boolean full : List.of(false, true)) {
            isFull.set(full);
            var _ = table.writeAsync(put());
            simulation.driver().sleep(ofSeconds(2));
          }
          isFull.set(false);
          server.node.pause();

          var later = table.writeAsync(put());
          simulation.driver().sleep(ofSeconds(6));

          assertThat(later).isCompletedExceptionally();
        });
  }

  @Test
  void aMapWhoseWatchWasLostIsFollowedAgain() {
    Simulation.run(
        1,
        simulation -> {
          Table table = tableThatMissedAMove(simulation, ofSeconds(20));

          assertThat(table.write(put()).applied()).isTrue();
        });
  }

  @Test
  void soItIsForARequestWithAShortTimeout() {
    Simulation.run(
        1,
        simulation -> {
          Table table = tableThatMissedAMove(simulation, ofSeconds(2));

          assertThat(table.write(put()).applied()).isTrue();
        });
  }

  @Test
  void aFutureWhoseAlarmWasLostEndsByItsTimeout() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          cluster.addServer();
          Table table = tableThatLoses("after", simulation, ofSeconds(1));
          var request = table.writeAsync(put());
          simulation.driver().sleep(Duration.ofMillis(500));

          isFull.set(true);
          simulation.driver().sleep(Duration.ofMillis(100));
          isFull.set(false);
          simulation.driver().sleep(ofSeconds(2));

          assertThat(request).as("the request").isDone();
        });
  }

  /** In real time, since a simulation has no way to wait but by an alarm. */
  @ParameterizedTest
  @CsvSource({"write, UNKNOWN", "writeAll, UNKNOWN", "get, NONE", "getAll, NONE"})
  @Timeout(30)
  void aBlockingCallEndsThoughNothingElseInTheClientRuns(String call, Effect effect) {
    isFull.set(true);
    Network silent =
        Reflection.newProxy(
            Network.class,
            (proxy, method, arguments) -> {
              if (method.getReturnType() == CompletableFuture.class) {
                return new CompletableFuture<>();
              }
              return method.isDefault()
                  ? InvocationHandler.invokeDefault(proxy, method, arguments)
                  : null;
            });
    Table table =
        tableThatLoses("after|start", Environment.system(), silent, Duration.ofMillis(100));

    assertThatThrownBy(
            () -> {
              switch (call) {
                case "write" -> table.write(put());
                case "writeAll" -> table.writeAll(List.of(put(), put()));
                case "get" -> table.get("r");
                default -> table.getAll(List.of(ByteString.copyFromUtf8("r")), Cells.NEWEST);
              }
            })
        .isInstanceOfSatisfying(
            RefloatException.class,
            failure -> {
              assertThat(failure.code()).isEqualTo(Code.TIMED_OUT);
              assertThat(failure.effect()).isEqualTo(effect);
            });
  }

  /** News that it cannot read makes the client ask again after a pause, whose alarm is lost. */
  private Table tableThatMissedAMove(Simulation simulation, Duration timeout)
      throws InterruptedException {
    var cluster = new ScriptedCluster(simulation);
    ScriptedCluster.Server first = cluster.addServer();
    cluster.assign(1, "", "", first);
    Table table = tableThatLoses("after", simulation, timeout);
    table.write(put());
    simulation.driver().sleep(ofSeconds(1));

    isFull.set(true);
    cluster.damagesNextNews = true;
    cluster.assign(1, "", "", cluster.addServer());
    var refusal = Refusal.newBuilder().setReason(Refusal.Reason.NOT_SERVING);
    first.onChange = _ -> Outcome.newBuilder().setRefusal(refusal).build();
    simulation.driver().sleep(ofSeconds(1));
    isFull.set(false);
    return table;
  }

  private Table tableThatLoses(String lostCalls, Simulation simulation, Duration timeout) {
    SimulatedNode node = simulation.node("client");
    return tableThatLoses(lostCalls, node, node.network(), timeout);
  }

  private Table tableThatLoses(
      String lostCalls, Environment environment, Network network, Duration timeout) {
    Environment forgetful =
        Reflection.newProxy(
            Environment.class,
            (_, method, arguments) -> {
              if (isFull.get() && method.getName().matches(lostCalls)) {
                arguments[1] = (Runnable) () -> {};
              }
              try {
                return method.invoke(environment, arguments);
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            });
    ClientOptions options = ClientOptions.DEFAULT.withTimeout(timeout);
    return RefloatClient.connect(List.of(ScriptedCluster.COORDINATOR), options, network, forgetful)
        .table("t");
  }

  private static RowChange put() {
    return RowChange.of("r").put("f", "q", "v");
  }
}
