package io.refloat.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.awaitility.Awaitility.await;

import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.WitnessRequest;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LoopConnectionsTest {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void aChecksAnswerComesToTheRequestsOwnThreadAlsoAfterThePeerHasRestarted() {
    var witnessing =
        new Routes()
            .add(
                HostingGrpc.getWitnessMethod(),
                request -> completedFuture(ClockReport.getDefaultInstance()));
    try (var server = new GrpcNetwork();
        var others = new GrpcNetwork()) {
      server.usePortLoops();

      Network.Listener witness = others.listen(ANY_PORT, witnessing);
      var scans =
          new Routes().add(DataGrpc.getScanMethod(), request -> ask(server, witness.address()));
      try (Network.Listener port = server.listen(ANY_PORT, scans)) {
        awaitNoChangeOfThread(others, port.address());

        witness.close();
        Network.Listener restarted = others.listen(witness.address(), witnessing);

        awaitNoChangeOfThread(others, port.address());
        restarted.close();
      }
    }
  }

  /** The reply's flag says whether the thread has changed. */
  private static CompletableFuture<ScanReply> ask(Network server, Address witness) {
    Thread asker = Thread.currentThread();
    return server
        .call(
            witness, HostingGrpc.getWitnessMethod(), WitnessRequest.getDefaultInstance(), PATIENCE)
        .thenApply(
            report ->
                ScanReply.newBuilder()
                    .setRowChanged(!asker.equals(Thread.currentThread()))
                    .build());
  }

  /** Many times in a row, since an answer that comes very soon is seen by the asker anyway. */
  private static void awaitNoChangeOfThread(Network client, Address server) {
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(5))
        .during(Duration.ofMillis(100))
        .ignoreExceptions()
        .until(
            () ->
                !client
                    .call(
                        server,
                        DataGrpc.getScanMethod(),
                        ScanRequest.getDefaultInstance(),
                        PATIENCE)
                    .join()
                    .getRowChanged());
  }
}
