package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class CallersTest {
  private record Caller(int connection, int machine, int holder) {}

  @Test
  void aHandlerTellsTwoConnectionsOfOneMachineApart() {
    var seen = new CopyOnWriteArrayList<Caller>();
    var routes =
        new Routes()
            .add(
                DataGrpc.getWriteMethod(),
                request -> {
                  seen.add(Callers.current().hashed(Caller::new));
                  return CompletableFuture.completedFuture(WriteReply.getDefaultInstance());
                });
    try (var server = new GrpcNetwork();
        var port = server.listen(new Address("127.0.0.1", 0), routes);
        var one = new GrpcNetwork();
        var other = new GrpcNetwork()) {
      for (GrpcNetwork caller : List.of(one, one, other)) {
        caller
            .call(
                port.address(),
                DataGrpc.getWriteMethod(),
                WriteRequest.getDefaultInstance(),
                Duration.ofMinutes(1))
            .join();
      }
    }

    assertThat(seen.get(1)).isEqualTo(seen.get(0));
    assertThat(seen.get(2).connection()).isNotEqualTo(seen.get(0).connection());
    assertThat(seen.get(2).machine()).isEqualTo(seen.get(0).machine());
  }
}
