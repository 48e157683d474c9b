package io.refloat.coordinator.assignment;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardId;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.control.Splitter;
import io.refloat.protocol.table.Granularity;
import io.refloat.storage.FencedLog.Span;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WalSplitPlannerTest {
  private static final long SHORT_TAIL_BYTES = 100;
  private static final int LONG_TAIL = 128;

  private final ClusterState state = new ClusterState();

  /** It hears from nobody, like that of a coordinator which has just taken over. */
  private final FailureDetector detector = new FailureDetector(Timeouts.DEFAULT, 0);

  @Test
  void aShortTailHasNoSplitters() {
    found(3, 2);
    lose(1, 1);
    assertThat(splittersOf(1)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"15, 40, 14", "15, 2, 14", "5, 24, 12", "4, 3, 9"})
  void aLostRacksLogsFallEvenlyOnAllSurvivors(int racks, int perRack, int splitters) {
    found(racks, perRack);
    IntStream.rangeClosed(1, perRack).forEach(i -> lose(i, LONG_TAIL));

    List<List<Long>> plans = IntStream.rangeClosed(1, perRack).mapToObj(this::splittersOf).toList();
    Map<Long, Long> logsEach =
        plans.stream().flatMap(List::stream).collect(groupingBy(identity(), counting()));

    assertThat(plans).allMatch(plan -> plan.size() == splitters);
    assertThat(logsEach).hasSize((racks - 1) * perRack);
    assertThat(logsEach.values().stream().distinct()).hasSize(1);
  }

  @Test
  void heirsAreToldTheSameExceptThatTheNextReplacesASplitterThatHasDied() {
    found(15, 4);
    lose(1, LONG_TAIL);
    List<Long> first = splittersOf(1);
    lose(2, LONG_TAIL);
    assertThat(splittersOf(1)).isEqualTo(first);

    lose(first.get(3).intValue(), 1);

    assertThat(splittersOf(1))
        .isEqualTo(first.stream().map(it -> it.equals(first.get(3)) ? first.get(4) : it).toList());
  }

  @Test
  void withNoOtherRackTheDeadServersNeighboursSplitItsLog() {
    found(1, 4);
    lose(1, LONG_TAIL);
    assertThat(splittersOf(1)).containsOnly(2L, 3L, 4L);
  }

  /** Server i has shard i, and the first rack has the first servers. */
  private void found(int racks, int perRack) {
    List<RowKey> keys =
        IntStream.range(1, racks * perRack)
            .mapToObj(i -> new RowKey(new byte[] {(byte) (i >> 8), (byte) i}))
            .toList();
    apply(new ClusterChange.TableAdded("t", List.of(), keys, Granularity.MICROS));
    for (int i = 1; i <= racks * perRack; i++) {
      var server = new IncarnationId(i);
      String rack = "r" + (i - 1) / perRack;
      apply(new ClusterChange.ServerJoined("s" + i, rack, new Address("s" + i, 1), i));
      apply(new ClusterChange.ServerReady(server));
      apply(new ClusterChange.ShardsAssigned(server, List.of(new ShardId(i))));
      detector.watch(server, rack);
    }
  }

  private void lose(int number, int stretches) {
    var server = new IncarnationId(number);
    var spans =
        IntStream.range(0, stretches).mapToObj(i -> new Span(i, i + 1, SHORT_TAIL_BYTES)).toList();
    apply(new ClusterChange.ServerDied(server, "test", 1));
    apply(new ClusterChange.LogBequeathed(server, spans, List.of(1L), 2));
    detector.forget(server);
  }

  private List<Long> splittersOf(int dead) {
    return new WalSplitPlanner(detector, SHORT_TAIL_BYTES)
            .describe(state, state.deadLog(new IncarnationId(dead)).orElseThrow())
            .getSplittersList()
            .stream()
            .map(Splitter::getIncarnation)
            .toList();
  }

  private void apply(ClusterChange change) {
    state.apply(change, _ -> {});
  }
}
