package io.refloat.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.control.HeartbeatReply;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.MembershipGrpc;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SharedPortTest {
  @AutoClose private final GrpcNetwork network = new GrpcNetwork();

  /**
   * Clients keep as many threads at work as the port has, and no certificate shows what they are.
   */
  @Test
  void aHeartbeatDoesNotWaitForWhatClientsAskOfTheSamePort() throws Exception {
    int threads = Iterables.size(EventLoops.Port.GROUP);
    var busy = new Semaphore(0);
    var over = new CompletableFuture<LocateReply>();
    var routes =
        new Routes()
            .add(
                MembershipGrpc.getHeartbeatMethod(),
                it -> completedFuture(HeartbeatReply.getDefaultInstance()))
            .add(
                AdminGrpc.getLocateMethod(),
                request -> {
                  busy.release();
                  return completedFuture(over.join());
                });
    var callers = Stream.generate(GrpcNetwork::new).limit(threads).toList();
    network.usePortLoops();
    Network.Listener listener = network.listen(new Address("127.0.0.1", 0), routes);
    try {
      Address port = listener.address();
      callers.forEach(caller -> heartbeat(caller, port, Duration.ofMinutes(1)));
      heartbeat(network, port, Duration.ofMinutes(1));
      for (GrpcNetwork caller : callers) {
        caller.call(
            port,
            AdminGrpc.getLocateMethod(),
            LocateRequest.getDefaultInstance(),
            Duration.ofMinutes(1));
      }
      assertThat(busy.tryAcquire(threads, 30, TimeUnit.SECONDS)).isTrue();

      heartbeat(network, port, Duration.ofSeconds(1));
    } finally {
      over.complete(LocateReply.getDefaultInstance());
      callers.forEach(GrpcNetwork::close);
      listener.close();
    }
  }

  private static void heartbeat(GrpcNetwork from, Address to, Duration timeout) {
    from.call(
            to, MembershipGrpc.getHeartbeatMethod(), HeartbeatRequest.getDefaultInstance(), timeout)
        .join();
  }
}
