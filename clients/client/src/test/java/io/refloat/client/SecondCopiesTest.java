package io.refloat.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ScanReply;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a read is sent again while its first call is still out, and what that call then keeps. */
class SecondCopiesTest {
  /** The test answers these itself. */
  private final List<CompletableFuture<Object>> calls = new ArrayList<>();

  private long shortages;

  @Test
  void aHeapThatWasNearlyFullSendsNoScanTwice() {
    run(
        (driver, _, table) -> {
          var page = table.scan(Scan.all()).firstPageAsync();
          driver.sleep(ofMillis(100));

          shortages++;
          driver.sleep(ofSeconds(3));
          calls.getFirst().complete(ScanReply.getDefaultInstance());

          assertThat(page.join().isLast()).isTrue();
          assertThat(calls).hasSize(1);
        });
  }

  @Test
  void anAnswerThatAFullHeapHasDroppedIsAskedForAgainAndMayStillCome() {
    run(
        (driver, _, table) -> {
          var page = table.scan(Scan.all()).firstPageAsync();
          driver.sleep(ofMillis(100));

          shortages++;
          driver.sleep(ofSeconds(8));

          assertThat(calls).hasSize(2);
          calls.forEach(call -> call.complete(ScanReply.getDefaultInstance()));
          assertThat(page.join().isLast()).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCallToASilentOwnerDoesNotKeepItsHeirsAnswer(boolean isScan) {
    run(
        (driver, cluster, table) -> {
          var _ =
              isScan
                  ? table.scan(Scan.all()).firstPageAsync()
                  : table.getAsync(ByteString.copyFromUtf8("row"), Cells.NEWEST);
          driver.sleep(ofMillis(100));
          cluster.assign(1, "", "", cluster.addServer());
          driver.sleep(ofMillis(100));

          WeakReference<Object> answer = isScan ? answerScan() : answerGet();
          driver.sleep(ofMillis(100));
          System.gc();

          assertThat(calls).singleElement().matches(first -> !first.isDone());
          assertThat(answer.get()).isNull();
        });
  }

  private WeakReference<Object> answerScan() {
    ScanReply page = ScanReply.newBuilder().setFamilySet(1).build();
    calls.removeLast().complete(page);
    return new WeakReference<>(page);
  }

  private WeakReference<Object> answerGet() {
    ReadReply reply = ReadReply.newBuilder().addResults(Got.newBuilder().setFamilySet(1)).build();
    calls.removeLast().complete(reply);
    return new WeakReference<>(reply.getResults(0));
  }

  private void run(Script script) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          cluster.assign(1, "", "", cluster.addServer());
          SimulatedNode node = simulation.node("client");
          var client =
              RefloatClient.connect(
                  List.of(ScriptedCluster.COORDINATOR),
                  ClientOptions.DEFAULT,
                  new Holding(node.network()),
                  withShortages(node));
          script.run(simulation.driver(), cluster, client.table("t"));
        });
  }

  private Environment withShortages(Environment real) {
    return Reflection.newProxy(
        Environment.class,
        (_, method, arguments) -> {
          try {
            return method.getName().equals("memoryShortages")
                ? shortages
                : method.invoke(real, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }

  private final class Holding implements Network {
    private final Network network;

    Holding(Network network) {
      this.network = network;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      if (!DataGrpc.SERVICE_NAME.equals(method.getServiceName())) {
        return network.call(to, method, request, timeout);
      }
      calls.add(new CompletableFuture<>());
      var kind = (MethodDescriptor.PrototypeMarshaller<R>) method.getResponseMarshaller();
      return calls.getLast().thenApply(kind.getMessageClass()::cast);
    }

    @Override
    public Listener listen(Address address, Routes routes) {
      return network.listen(address, routes);
    }

    @Override
    public void close() {
      network.close();
    }
  }

  private interface Script {
    void run(SimulatedNode driver, ScriptedCluster cluster, Table table) throws Exception;
  }
}
