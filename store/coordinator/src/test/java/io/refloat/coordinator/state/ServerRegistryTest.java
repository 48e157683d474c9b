package io.refloat.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerRegistryTest {
  private final ClusterState state = new ClusterState();

  @Test
  void aNameThatNeverReturnsIsForgottenWithItsRecovery() {
    recover(join("returns"));
    IncarnationId living = join("returns");
    for (int i = 0; i < 1_000; i++) {
      recover(join("pod-" + i));
    }

    assertThat(state.servers().latest()).hasSize(state.servers().recoveries().size() + 1);
    assertThat(state.servers().named("pod-0")).isEmpty();
    assertThat(state.servers().named("pod-999")).isPresent();
    assertThat(state.servers().named("returns").map(ServerState::incarnation)).contains(living);
    assertThat(new ClusterState(state.image()).servers().all()).isEqualTo(state.servers().all());
  }

  private IncarnationId join(String name) {
    apply(new ClusterChange.ServerJoined(name, "r", new Address(name, 1), 1));
    return state.servers().named(name).orElseThrow().incarnation();
  }

  private void recover(IncarnationId server) {
    apply(new ClusterChange.ServerDied(server, "lost", 1));
    apply(new ClusterChange.LogBequeathed(server, List.of(), List.of(), 2));
    apply(new ClusterChange.RecoveryEnded(server, 4));
  }

  private void apply(ClusterChange change) {
    state.apply(change, _ -> {});
  }
}
