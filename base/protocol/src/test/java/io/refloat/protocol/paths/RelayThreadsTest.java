package io.refloat.protocol.paths;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RelayThreadsTest {
  private final List<CompletableFuture<Boolean>> stopped = new ArrayList<>();
  private final RelayThreads threads =
      new RelayThreads(
          "held",
          new PeerPaths(
              (socket, peer) -> {
                throw new AssertionError("nobody is called");
              },
              () -> {},
              Timeouts.DEFAULT,
              Metrics.NONE));

  @AfterEach
  void stopAll() {
    stopped.forEach(it -> it.complete(true));
  }

  @Test
  void aCallerThatHasFilledARelayIsRefusedAndMakesWayForAnother() {
    for (int i = 0; i < RelayThreads.MOST; i++) {
      assertThat(holdFor("monitor")).isTrue();
    }
    assertThat(holdFor("monitor")).isFalse();

    assertThat(holdFor("node")).isTrue();

    assertThat(stopped).filteredOn(CompletableFuture::isDone).containsExactly(stopped.get(0));
  }

  private boolean holdFor(String caller) {
    var stop = new CompletableFuture<Boolean>();
    stopped.add(stop);
    return threads.tryStart(caller, stop::join, () -> stop.complete(true));
  }
}
