package io.refloat.fileservice.copysets;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.copysets.CopysetPlanner.Candidate;
import io.refloat.fileservice.copysets.CopysetPlanner.Presence;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopysetPlannerTest {
  private final Random random = new Random(1);
  private final List<Candidate> nodes = new ArrayList<>();
  private Copysets table = Copysets.NONE;

  @Test
  void nodesThatJoinRackByRackEndUpWithEqualSharesOfCopysetsThatSpanThreeRacks() {
    for (int node = 0; node < 150; node++) {
      nodes.add(new Candidate("n" + node, "r" + node / 10, 1, Presence.LIVE));
      revise();
    }

    assertThat(table.all()).hasSize(1_000).allMatch(copyset -> racksOf(copyset) == 3);
    assertThat(shares().getMax() - shares().getMin()).isLessThanOrEqualTo(1);
  }

  @Test
  void aNodeThatIsOnlyAwaitedChangesNothing() {
    join(30, 5);
    Copysets before = table;

    set(0, Presence.AWAITED);

    assertThat(revise()).isSameAs(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 15})
  void anyComingAndGoingLeavesAsManyCopysetsOnNodesThatStayAndAsWellSpreadAsCanBe(int racks) {
    join(30, racks);
    for (int change = 0; change < 100; change++) {
      int node = random.nextInt(nodes.size());
      set(
          node,
          random.nextBoolean()
              ? Presence.LIVE
              : random.nextBoolean() ? Presence.GONE : Presence.LEAVING);
      revise();

      List<String> live = live().stream().map(Candidate::name).toList();
      long best = Math.min(3, racksOf(live));
      assertThat(table.all())
          .hasSize(512)
          .allMatch(it -> live.containsAll(it) && racksOf(it) == best);
      assertThat(table).isSameAs(revise());
    }
  }

  private void join(int count, int racks) {
    IntStream.range(0, count)
        .forEach(
            node -> nodes.add(new Candidate("n" + node, "r" + node % racks, 1, Presence.LIVE)));
    revise();
  }

  private void set(int node, Presence presence) {
    nodes.set(node, new Candidate("n" + node, nodes.get(node).rack(), 1, presence));
  }

  private Copysets revise() {
    table = CopysetPlanner.revise(table, nodes, 20, random);
    return table;
  }

  private List<Candidate> live() {
    return nodes.stream().filter(node -> node.presence() == Presence.LIVE).toList();
  }

  private IntSummaryStatistics shares() {
    return live().stream().mapToInt(node -> table.with(node.name()).size()).summaryStatistics();
  }

  private long racksOf(List<String> names) {
    return names.stream()
        .map(it -> nodes.get(Integer.parseInt(it.substring(1))).rack())
        .distinct()
        .count();
  }
}
