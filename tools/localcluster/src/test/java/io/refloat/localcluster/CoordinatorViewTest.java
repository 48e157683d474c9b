package io.refloat.localcluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.protocol.Address;
import io.refloat.protocol.ClusterBinding;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CoordinatorViewTest {
  @AutoClose private final Network network = new GrpcNetwork();
  @AutoClose private final Network.Listener ours = coordinatorOf(7);

  @Test
  void coordinatorsOfTwoClustersAreNotShownAsOne() {
    try (var stranger = coordinatorOf(8)) {
      assertThatThrownBy(() -> viewWith(stranger)).hasMessageContaining("different clusters");
    }
  }

  @Test
  void oneThatHasNotReadItsStorageYetIsShown() {
    try (var starting = coordinatorOf(ClusterBinding.UNKNOWN)) {
      assertThat(viewWith(starting).answers()).hasSize(2);
    }
  }

  private CoordinatorView viewWith(Network.Listener other) {
    return CoordinatorView.askAll(
        network, List.of(ours.address(), other.address()), Duration.ofMinutes(1));
  }

  private Network.Listener coordinatorOf(long cluster) {
    var reply = LocateReply.newBuilder().setClusterId(cluster).build();
    return network.listen(
        new Address("127.0.0.1", 0),
        new Routes().add(AdminGrpc.getLocateMethod(), _ -> completedFuture(reply)));
  }
}
