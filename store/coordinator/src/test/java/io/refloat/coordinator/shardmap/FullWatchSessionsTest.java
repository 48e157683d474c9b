package io.refloat.coordinator.shardmap;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.admin.WatchMapsRequest;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client that loses its session holds a call for each of its tables instead. */
class FullWatchSessionsTest {
  @Test
  @KnownBug(id = "LM2", failsWith = "[the session that it had is forgotten]")
  void aFullCoordinatorRefusesOnlyTheWatchesThatItHasNoRoomFor() {
    Simulation.run(
        1,
        simulation -> {
          var sessions =
              new WatchSessions(
                  (_, _) -> completedFuture(WatchMapReply.getDefaultInstance()),
                  simulation.driver(),
                  128 << 10);
          var session = WatchMapsRequest.newBuilder().setSession(1).build();
          var watch = WatchMapRequest.getDefaultInstance();
          var first = session.toBuilder().setOpens(true).putWatches(0, watch).build();
          sessions.answer(first, Duration.ZERO).join();
          var more = session.toBuilder();
          IntStream.rangeClosed(1, 128 << 10).forEach(it -> more.putWatches(it, watch));
          assertThatThrownBy(() -> sessions.answer(more.build(), Duration.ZERO).join())
              .hasMessageContaining("being watched already");

          var next = session.toBuilder().putWatches(0, watch).build();

          assertThat(sessions.answer(next, Duration.ZERO).join().getForgotten())
              .as("the session that it had is forgotten")
              .isFalse();
        });
  }
}
