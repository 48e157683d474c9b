package io.refloat.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServersTest {
  private final ClusterState state = new ClusterState();

  @Test
  void aNameThatNeverReturnsIsForgottenWithItsRecovery() {
    recover(join("returns"));
    Incarnation living = join("returns");
    for (int i = 0; i < 1_000; i++) {
      recover(join("pod-" + i));
    }

    assertThat(state.servers().latest()).hasSize(state.servers().recoveries().size() + 1);
    assertThat(state.servers().named("pod-0")).isEmpty();
    assertThat(state.servers().named("pod-999")).isPresent();
    assertThat(state.servers().named("returns").map(Server::incarnation)).contains(living);
    assertThat(new ClusterState(state.image()).servers().all()).isEqualTo(state.servers().all());
  }

  private Incarnation join(String name) {
    apply(new Change.ServerJoined(name, "r", new Address(name, 1), 1, Duration.ZERO));
    return state.servers().named(name).orElseThrow().incarnation();
  }

  private void recover(Incarnation server) {
    apply(new Change.ServerDied(server, "lost", 1));
    apply(new Change.LogBequeathed(server, List.of(), List.of(), 2));
    apply(new Change.RecoveryEnded(server, 4));
  }

  private void apply(Change change) {
    state.apply(change, _ -> {});
  }
}
