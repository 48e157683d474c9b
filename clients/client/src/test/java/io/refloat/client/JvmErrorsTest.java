package io.refloat.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.refloat.client.ScriptedCluster.Server;
import io.refloat.environment.Environment;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The client asks its environment for the time, an alarm or a thread at nearly every step. Each of
 * those calls in turn meets an error of the JVM, while requests follow a shard to its new owner.
 */
class JvmErrorsTest {
  private static final ByteString ROW = ByteString.copyFromUtf8("r");

  @Test
  void noStepThatMeetsAFullHeapStrandsARequestOrAppliesAWriteTwice() {
    assertThat(failEachCall(false)).isGreaterThan(100);
  }

  @Test
  void norDoesACallerThatOverflowsItsStack() {
    assertThat(failEachCall(true)).isGreaterThan(20);
  }

  /** Returns how many calls there were. */
  private static int failEachCall(boolean ofTheCaller) {
    for (int call = 1; ; call++) {
      var scene = new Scene(call, ofTheCaller);
      Simulation.run(1, scene::play);
      if (!scene.hasFailed) {
        return call;
      }
    }
  }

  private static final class Scene {
    private final int failingCall;
    private final boolean ofTheCaller;
    private final List<CompletableFuture<?>> requests = new ArrayList<>();
    private int calls;
    private boolean isCounting;
    boolean hasFailed;

    Scene(int failingCall, boolean ofTheCaller) {
      this.failingCall = failingCall;
      this.ofTheCaller = ofTheCaller;
    }

    void play(Simulation simulation) throws InterruptedException {
      var cluster = new ScriptedCluster(simulation);
      Server first = cluster.addServer();
      Server heir = cluster.addServer();
      cluster.assign(1, "", "", first);
      var away = Refusal.newBuilder().setReason(Refusal.Reason.NOT_SERVING);
      first.onChange = _ -> Outcome.newBuilder().setRefusal(away).build();
      SimulatedNode node = simulation.node("client");
      Table table =
          RefloatClient.connect(
                  List.of(ScriptedCluster.COORDINATOR),
                  ClientOptions.DEFAULT,
                  node.network(),
                  failing(node))
              .table("t");

      isCounting = true;
      ask(table, "a");
      simulation.driver().sleep(ofMillis(20));
      ask(table, "b");
      cluster.assign(1, "", "", heir);
      simulation.driver().sleep(ofMillis(20));
      isCounting = false;
      simulation.driver().sleep(ofSeconds(3));

      assertThat(requests).as("when call %d failed", failingCall).allMatch(it -> it.isDone());
      // Only the request that met the error may fail, with those that follow it in its row.
      assertThat(requests.stream().filter(it -> it.isCompletedExceptionally())).hasSizeLessThan(3);
      assertThat(heir.changes().stream().collect(Collectors.groupingBy(Change::getMutationsList)))
          .allSatisfy(
              (_, copies) ->
                  assertThat(copies.stream().map(Change::getNumber).distinct()).hasSize(1));
    }

    private void ask(Table table, String name) {
      List<RowChange> oneRow =
          Stream.of("1", "2", "3").map(it -> RowChange.of(name).put("f", name, it)).toList();
      keep(() -> table.writeAllAsync(oneRow));
      keep(() -> List.of(table.writeAsync(RowChange.of(ROW).put("f", name, "v"))));
      keep(() -> List.of(table.getAsync(ROW, Cells.NEWEST)));
      keep(() -> List.of(table.scan(Scan.all()).firstPageAsync()));
    }

    private void keep(Supplier<List<? extends CompletableFuture<?>>> call) {
      try {
        requests.addAll(call.get());
      } catch (VirtualMachineError e) {
        assertThat(e).hasMessage("imitated");
      }
    }

    private Environment failing(Environment real) {
      Thread caller = Thread.currentThread();
      return Reflection.newProxy(
          Environment.class,
          (_, method, arguments) -> {
            if (method.getName().equals("memoryShortages")) {
              return hasFailed && !ofTheCaller ? 1L : 0L;
            }
            if (isCounting
                && (!ofTheCaller || caller.equals(Thread.currentThread()))
                && ++calls == failingCall) {
              hasFailed = true;
              throw ofTheCaller
                  ? new StackOverflowError("imitated")
                  : new OutOfMemoryError("imitated");
            }
            try {
              return method.invoke(real, arguments);
            } catch (InvocationTargetException e) {
              throw e.getTargetException();
            }
          });
    }
  }
}
