package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.ScriptedCluster.Server;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each copy of a gateway's write takes 1.5 s, and is refused unless it allows for that. */
class SlowUploadTest {
  private static final Duration ON_THE_WAY = Duration.ofMillis(1_500);

  @Test
  void aLargeWriteIsSentOnlyTwice() {
    assertThat(allowancesFor(4 << 20)).hasSize(2);
  }

  @Test
  void aSmallOneGetsNoTimeThatItsSizeDoesNotExplain() {
    assertThat(allowancesFor(10)).startsWith(250, 500, 1_000);
  }

  private static List<Integer> allowancesFor(int bytes) {
    var allowances = new ArrayList<Integer>();
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = cluster.addServer();
          cluster.assign(1, "", "", server);

          Table table = cluster.table();
          table.write(RowChange.of("r").put("f", "q", "the first"));
          server.onChange =
              _ -> {
                WriteRequest request = server.requests.getLast();
                allowances.add(request.getMostTransitMillis());
                var arrived = new CompletableFuture<Boolean>();
                server.answers = arrived;
                var _ = server.node.after(ON_THE_WAY, () -> arrived.complete(true));
                return request.getMostTransitMillis() >= ON_THE_WAY.toMillis()
                    ? Outcome.getDefaultInstance()
                    : Outcome.newBuilder()
                        .setRefusal(Refusal.newBuilder().setReason(Refusal.Reason.OVERLOADED))
                        .build();
              };
          table
              .abandoningWritesWhen(
                  new CompletableFuture<Boolean>(), () -> Optional.of(Duration.ofMinutes(1)))
              .write(RowChange.of("r").put("f", "q", "v".repeat(bytes)));
        });
    return allowances;
  }
}
