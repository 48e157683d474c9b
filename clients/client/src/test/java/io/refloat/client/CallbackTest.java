package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.simulation.Simulation;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CallbackTest {
  private static final ByteString ROW = ByteString.copyFromUtf8("row");
  private static final RowChange PUT = RowChange.of(ROW).put("f", "q", "v");

  @Test
  void aBlockingCallInACallbackFailsAtOnceAndWritesNothing() {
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
                  () -> client.admin().cancel(1),
                  () -> table.getAsync(ROW, Cells.NEWEST).thenApply(Optional::isEmpty).join());

          for (Runnable call : calls) {
            assertThatThrownBy(() -> table.getAsync(ROW, Cells.NEWEST).thenRun(call).get())
                .hasCauseInstanceOf(IllegalStateException.class)
                .hasMessageContaining("a callback must not make a blocking call");
          }

          var chained = table.getAsync(ROW, Cells.NEWEST).thenCompose(_ -> table.writeAsync(PUT));
          assertThat(chained.get().applied()).isTrue();
          assertThat(server.changes()).hasSize(1);
        });
  }
}
