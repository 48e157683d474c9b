package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.grpc.CallOptions;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCalls;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Metrics;
import io.refloat.environment.VersionRange;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.control.JoinReply;
import io.refloat.protocol.control.JoinRequest;
import io.refloat.protocol.control.MembershipGrpc;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionGuardTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final JoinRequest JOIN = JoinRequest.getDefaultInstance();
  private static final LocateRequest LOCATE = LocateRequest.getDefaultInstance();

  private final AtomicInteger handled = new AtomicInteger();

  /** Each process is given by three digits: its oldest, its newest, and the active one or 0. */
  @ParameterizedTest
  @CsvSource({
    "node,   555, 565,",
    "node,   560, 555,",
    "node,   565, 566,",
    "node,   676, 565,",
    "node,   560, 670,",
    "node,   555, 566, 'this process is too old: it supports cluster version 5, and the cluster is at 6'",
    "node,   566, 555, that node is too old",
    "node,   670, 565, 'this process is too new: it supports cluster version 6 to 7, and the cluster is at 5'",
    "node,   565, 670, that node is too new",
    "node,   550, 670, this process is too old",
    "client, 550, 566,",
    "client, 560, 555,",
    "client, 670, 566,",
    "client, 670, 565, this process is too new",
    "client, 120, 555, this process is too old",
  })
  void aCallIsHandledOnlyIfBothEndsSuitTheClustersVersion(
      String role, int callers, int callees, @Nullable String objection) {
    try (GrpcNetwork caller = network(callers);
        GrpcNetwork callee = network(callees);
        Network.Listener port = serve(callee)) {
      CompletableFuture<?> call =
          role.equals("node")
              ? caller.call(port.address(), MembershipGrpc.getJoinMethod(), JOIN, PATIENCE)
              : caller.call(port.address(), AdminGrpc.getLocateMethod(), LOCATE, PATIENCE);
      Throwable failure = catchThrowable(call::join);

      assertThat(handled).hasValue(objection == null ? 1 : 0);
      if (objection != null) {
        assertThat(failure).hasMessageContaining(objection);
        assertThat(Network.neverSent(failure)).isTrue();
        assertThat(Network.refused(failure)).as("taken for a dead process").isFalse();
      }
      assertThat(NodeVersions.ask(caller, port.address(), PATIENCE).join())
          .contains(NodeVersions.of(callee.version()));
    }
  }

  @Test
  void aBuildThatStatesNoVersionMayBeAClientButNoNode() {
    try (GrpcNetwork callee = network(555);
        Network.Listener port = serve(callee)) {
      ManagedChannel old =
          Grpc.newChannelBuilder(port.address().toString(), InsecureChannelCredentials.create())
              .build();
      try {
        var options = CallOptions.DEFAULT;
        assertThat(ClientCalls.blockingUnaryCall(old, AdminGrpc.getLocateMethod(), options, LOCATE))
            .isNotNull();
        assertThatThrownBy(
                () ->
                    ClientCalls.blockingUnaryCall(
                        old, MembershipGrpc.getJoinMethod(), options, JOIN))
            .hasMessageContaining("this process is too old: it supports cluster version 3");
        assertThat(handled).hasValue(1);
      } finally {
        old.shutdownNow();
      }
    }
  }

  private static GrpcNetwork network(int digits) {
    var supported = VersionRange.of(digits / 100, digits / 10 % 10);
    var network = new GrpcNetwork(Optional.empty(), Metrics.NONE, supported);
    network.version().learn(new ClusterVersion(digits % 10));
    return network;
  }

  private Network.Listener serve(Network network) {
    Routes routes =
        new Routes()
            .add(MembershipGrpc.getJoinMethod(), request -> handle(JoinReply.getDefaultInstance()))
            .add(AdminGrpc.getLocateMethod(), request -> handle(LocateReply.getDefaultInstance()));
    return network.listen(
        new Address("127.0.0.1", 0), NodeVersions.addTo(routes, network.version()));
  }

  private <R> CompletableFuture<R> handle(R reply) {
    handled.incrementAndGet();
    return CompletableFuture.completedFuture(reply);
  }
}
