package io.refloat.fileservice.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeTableTest {
  @ParameterizedTest
  @ValueSource(ints = {120, 600})
  void theNewsOfARacksLossIsThatRackHoweverLargeTheCluster(int nodes) {
    NodeTable before = with(NodeTable.EMPTY, nodes(nodes, true));

    NodeTable after = with(before, nodes(40, false));

    assertThat(after.changedSince(before.version()).orElseThrow())
        .containsExactlyInAnyOrderElementsOf(nodes(40, false));
    assertThat(after.changedSince(after.version())).contains(List.of());
  }

  @Test
  void aNodeThatChangedTwiceIsNewsOnceAsItIsNow() {
    NodeTable before = with(NodeTable.EMPTY, nodes(3, true));

    NodeTable after = with(with(before, nodes(1, false)), nodes(1, true));

    assertThat(after.changedSince(before.version())).contains(nodes(1, true));
  }

  @Test
  void changesAreUnknownSinceAVersionThatIsTooOldOrNeverWasOrIsOlderThanASnapshot() {
    NodeTable first = with(NodeTable.EMPTY, nodes(3, true));
    NodeTable last = with(with(first, nodes(3, false)), nodes(1, true));

    assertThat(last.changedSince(first.version())).isEmpty();
    assertThat(first.changedSince(0)).isEmpty();
    assertThat(first.changedSince(last.version())).isEmpty();
    assertThat(new NodeTable(last.version(), last.byName()).changedSince(last.version() - 1))
        .isEmpty();
  }

  private static NodeTable with(NodeTable table, List<NodeRecord> nodes) {
    NodeTable changed = table;
    for (NodeRecord node : nodes) {
      changed = changed.with(node);
    }
    return changed;
  }

  private static List<NodeRecord> nodes(int count, boolean alive) {
    return IntStream.range(0, count)
        .mapToObj(
            n -> new NodeRecord("n" + n, "rack", new Address("host", 1), 1, true, false, alive))
        .toList();
  }
}
