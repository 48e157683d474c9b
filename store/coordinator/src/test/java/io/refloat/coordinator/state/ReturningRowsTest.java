package io.refloat.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.ClusterInstant;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.admin.SnapshotOrigin;
import io.refloat.protocol.table.Granularity;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The log says only that a range returns, so every build must make the same schema of that. */
class ReturningRowsTest {
  private final ClusterState state = new ClusterState();

  @Test
  void aLogOfVersion9IsReplayedAsThatReleaseDid() {
    assertThat(rangesOfEachFamilyAfterTwoUndos(new ClusterVersion(9))).containsExactly(2, 1);
  }

  @Test
  void fromVersion10TheReturnOfOtherRowsDoesNotCount() {
    assertThat(rangesOfEachFamilyAfterTwoUndos(new ClusterVersion(10))).containsExactly(1, 1);
  }

  /** Each undo crosses the raise of another family's limit, and the second crosses the first. */
  private List<Integer> rangesOfEachFamilyAfterTwoUndos(ClusterVersion version) {
    apply(new ClusterChange.VersionRecorded(new VersionRecord(version, true)));
    var families = List.of(FamilyDescriptor.wanted("f", 1, 0), FamilyDescriptor.wanted("g", 1, 0));
    apply(new ClusterChange.TableAdded("t", families, List.of(), Granularity.MICROS));
    takeSnapshotOfPrefix('a');
    raiseLimitOf("f");
    takeSnapshotOfPrefix('x');
    apply(new ClusterChange.SnapshotSpared("a"));
    raiseLimitOf("g");
    apply(new ClusterChange.SnapshotSpared("x"));
    return schema().families().stream().map(it -> it.returned().size()).toList();
  }

  private void takeSnapshotOfPrefix(char prefix) {
    var range =
        new RowKeyRange(
            new RowKey(new byte[] {(byte) prefix}), new RowKey(new byte[] {(byte) (prefix + 1)}));
    apply(
        new ClusterChange.SnapshotBegun(
            new SnapshotHead(
                String.valueOf(prefix),
                schema(),
                range,
                ClusterInstant.at(1),
                1,
                SnapshotOrigin.OPERATOR,
                Duration.ZERO)));
  }

  private void raiseLimitOf(String family) {
    var raised = List.of(FamilyDescriptor.wanted(family, 2, 0));
    apply(new ClusterChange.TableAltered(schema().table(), raised, List.of()));
    apply(new ClusterChange.SchemaSpread(schema().table(), 2));
  }

  private TableDescriptor schema() {
    return state.tableNamed("t").orElseThrow().schema();
  }

  private void apply(ClusterChange change) {
    state.apply(change, _ -> {});
  }
}
