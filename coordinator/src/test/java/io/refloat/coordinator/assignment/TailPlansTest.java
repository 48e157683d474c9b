package io.refloat.coordinator.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.placement.Muster;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardId;
import io.refloat.protocol.Address;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.Splitter;
import io.refloat.storage.FencedLog.Span;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TailPlansTest {
  private static final int SERVERS = 6;
  private static final long SHORT_TAIL_BYTES = 100;

  private final ClusterState state = new ClusterState();
  private final FailureDetector detector = new FailureDetector(Duration.ofSeconds(2), 0);
  private final TailPlans plans = new TailPlans(new Muster(detector), SHORT_TAIL_BYTES);

  /** Server i has shard i. */
  TailPlansTest() {
    var keys =
        IntStream.range(1, SERVERS).mapToObj(i -> new RowKey(new byte[] {(byte) i})).toList();
    apply(new Change.TableAdded("t", List.of(), keys));
    for (int i = 1; i <= SERVERS; i++) {
      var server = new Incarnation(i);
      apply(new Change.ServerJoined("s" + i, "r", new Address("s" + i, 1), i, Duration.ZERO));
      apply(new Change.ServerReady(server));
      apply(new Change.ShardsAssigned(server, List.of(new ShardId(i))));
      detector.watch(server, "r");
      detector.heard(server);
    }
  }

  @Test
  void aShortTailHasNoSplitters() {
    lose(1, 1);
    assertThat(splittersOf(1)).isEmpty();
  }

  @Test
  void eachLogBeginsItsTurnsWhereTheLastEnded() {
    lose(1, 6);
    lose(2, 6);
    assertThat(splittersOf(1)).containsExactly(3L, 4L, 5L, 6L);
    assertThat(splittersOf(2)).containsExactly(5L, 6L, 3L, 4L);
  }

  @Test
  void heirsAreToldTheSameExceptForASplitterThatHasDied() {
    lose(1, 2);
    assertThat(splittersOf(1)).containsExactly(2L, 3L).isEqualTo(splittersOf(1));
    lose(2, 1);
    assertThat(splittersOf(1)).hasSize(2).doesNotContain(2L).endsWith(3L);
  }

  private void lose(int number, int stretches) {
    var server = new Incarnation(number);
    var spans =
        IntStream.range(0, stretches).mapToObj(i -> new Span(i, i + 1, SHORT_TAIL_BYTES)).toList();
    apply(new Change.ServerDied(server, "test", 1));
    apply(new Change.LogBequeathed(server, spans, List.of(1L), 2));
    detector.forget(server);
  }

  private List<Long> splittersOf(int dead) {
    var request = CommandRequest.newBuilder();
    plans.describe(state, new Incarnation(dead), request);
    return request.getDeadLogs(0).getSplittersList().stream()
        .map(Splitter::getIncarnation)
        .toList();
  }

  private void apply(Change change) {
    state.apply(change, _ -> {});
  }
}
