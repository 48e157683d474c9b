package io.refloat.protocol;

import io.grpc.Server;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * A port that gRPC serves.
 *
 * @param draining how long its calls are given to end when it is closed
 */
record GrpcListener(Address address, Server server, Duration draining, Runnable onClose)
    implements Network.Listener {
  GrpcListener alsoClosing(Runnable more) {
    Runnable both =
        () -> {
          more.run();
          onClose.run();
        };
    return new GrpcListener(address, server, draining, both);
  }

  @Override
  public void close() {
    onClose.run();
    try {
      if (!draining.isZero()) {
        server.shutdown().awaitTermination(draining.toMillis(), TimeUnit.MILLISECONDS);
      }
      server.shutdownNow().awaitTermination(5, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
