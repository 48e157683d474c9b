package io.refloat.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.Feature;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.files.ConfirmReply;
import io.refloat.protocol.files.ConfirmRequest;
import io.refloat.protocol.files.CopiesGrpc;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConfirmationThreadTest {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void aChecksAnswerComesToTheRequestsOwnThreadAlsoAfterThePeerHasRestarted() {
    var confirming =
        new Routes()
            .add(
                CopiesGrpc.getConfirmMethod(),
                request -> completedFuture(ConfirmReply.getDefaultInstance()));
    try (var server = new GrpcNetwork();
        var others = new GrpcNetwork()) {
      server.usePortLoops();
      server.version().learn(Feature.LANES.since());

      Network.Listener fileNode = others.listen(ANY_PORT, confirming);
      var scans =
          new Routes().add(DataGrpc.getScanMethod(), request -> ask(server, fileNode.address()));
      try (Network.Listener port = server.listen(ANY_PORT, scans)) {
        awaitNoChangeOfThread(others, port.address());

        fileNode.close();
        Network.Listener restarted = others.listen(fileNode.address(), confirming);

        awaitNoChangeOfThread(others, port.address());
        restarted.close();
      }
    }
  }

  /** The reply's flag says whether the thread has changed. */
  private static CompletableFuture<ScanReply> ask(Network server, Address fileNode) {
    Thread asker = Thread.currentThread();
    return server
        .call(
            fileNode, CopiesGrpc.getConfirmMethod(), ConfirmRequest.getDefaultInstance(), PATIENCE)
        .thenApply(
            reply ->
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
