package io.refloat.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.ClusterInstant;
import io.refloat.protocol.admin.SnapshotOrigin;
import io.refloat.protocol.table.Granularity;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot that comes from another cluster. */
class SnapshotImportTest {
  private static final String FILE = "imported/1";
  private static final RowKey MIDDLE = new RowKey(new byte[] {'m'});

  private ClusterState state = new ClusterState();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatTwoSlicesShareCountsOnceAndGoesWithTheLast(boolean isReloaded) {
    importBothParts();
    apply(new ClusterChange.SnapshotCloned("s", "u", Optional.empty(), false, 1));
    state = isReloaded ? new ClusterState(state.image()) : state;
    TableState clone = state.tableNamed("u").orElseThrow();
    apply(new ClusterChange.CloneExtended("s", clone.id(), 1));
    apply(new ClusterChange.SnapshotDeleted("s"));
    assertThat(clone.shards()).hasSize(2);
    assertThat(clone.files().bytes()).isEqualTo(100);

    apply(new ClusterChange.TableHidden(clone.id()));
    apply(new ClusterChange.TableShrunk(clone.id(), 1));
    assertThat(state.files().garbage()).isEmpty();
    apply(new ClusterChange.TableShrunk(clone.id(), 2));
    assertThat(state.files().garbage()).containsExactly(FILE);
    assertThat(clone.files().bytes()).isZero();
  }

  @Test
  void laterEpochsOutrankItsCellsAndItsFilesGoWithTheirLastUse() {
    importBothParts();
    assertThat(state.nextEpoch().value()).isGreaterThan(500);

    apply(new ClusterChange.SnapshotCloned("s", "u", Optional.empty(), false));
    apply(new ClusterChange.SnapshotDeleted("s"));
    TableState clone = state.tableNamed("u").orElseThrow();
    assertThat(clone.files().bytes()).isEqualTo(100);
    assertThat(state.files().garbage()).isEmpty();
    apply(new ClusterChange.TableRemoved(clone.id()));
    assertThat(state.files().garbage()).containsExactly(FILE);
  }

  private void importBothParts() {
    var schema = TableDescriptor.first(new TableId(7), "t", List.of(), Granularity.MICROS);
    apply(
        new ClusterChange.SnapshotBegun(
            new SnapshotHead(
                "s",
                schema,
                RowKeyRange.ALL,
                ClusterInstant.at(1),
                1,
                SnapshotOrigin.OPERATOR,
                Duration.ZERO)));
    importPart(new RowKeyRange(RowKey.UNBOUNDED, MIDDLE));
    importPart(new RowKeyRange(MIDDLE, RowKey.UNBOUNDED));
  }

  private void importPart(RowKeyRange range) {
    var contents = new ShardContents(List.of(new SortedFileRef(FILE, 100, range)), List.of());
    apply(
        new ClusterChange.SnapshotImported(
            "s", List.of(new SnapshotPart(range, contents)), new AssignmentEpoch(500)));
  }

  private void apply(ClusterChange change) {
    state.apply(change, _ -> {});
    assertThat(Invariants.violations(state.image())).isEmpty();
  }
}
