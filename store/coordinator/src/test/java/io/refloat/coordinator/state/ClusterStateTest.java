package io.refloat.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.state.ClusterChange.Advance;
import io.refloat.protocol.Address;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.table.Granularity;
import io.refloat.storage.FencedLog.Span;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStateTest {
  private static final IncarnationId SERVER = new IncarnationId(1);
  private static final IncarnationId HEIR = new IncarnationId(2);
  private static final ShardId FIRST = new ShardId(1);
  private static final SortedFileRef FILE = new SortedFileRef("sorted/1/1", 10, RowKeyRange.ALL);

  private final ClusterState state = new ClusterState();

  /** One table of one shard, which is open and has one file. */
  ClusterStateTest() {
    apply(new ClusterChange.ServerJoined("s", "r", new Address("s", 1), 1));
    apply(new ClusterChange.ServerReady(SERVER));
    apply(
        new ClusterChange.TableAdded(
            "t", List.of(FamilyDescriptor.wanted("f", 1, 0)), List.of(), Granularity.MICROS));
    apply(new ClusterChange.ShardsAssigned(SERVER, List.of(FIRST)));
    apply(new ClusterChange.ShardsAdvanced(Advance.OPENED, List.of(FIRST)));
    apply(new ClusterChange.FilesChanged(FIRST, List.of(FILE), List.of(), 1, false));
  }

  @Test
  void aSharedFileIsGarbageOnlyWhenTheLastChildHasLetGo() {
    splitAtM();
    for (ShardId child : List.of(new ShardId(2), new ShardId(3))) {
      assertThat(state.files().garbage()).isEmpty();
      apply(new ClusterChange.ShardsAssigned(SERVER, List.of(child)));
      apply(
          new ClusterChange.FilesChanged(
              child, List.of(), state.shard(child).contents().files(), 0, false));
    }
    assertThat(state.files().garbage()).containsExactly(FILE.path());
  }

  @Test
  void aFileThatIsGivenUpStaysSoThroughASplitAndASnapshot() {
    apply(new ClusterChange.FilesGivenUp(FIRST, List.of(FILE.path())));
    splitAtM();
    var snapshot = new ByteArrayOutputStream();
    new ClusterDomain().writeSnapshot(state, snapshot);

    ClusterState read =
        new ClusterDomain().readSnapshot(new ByteArrayInputStream(snapshot.toByteArray()));

    assertThat(read.shards()).hasSize(2).allMatch(shard -> shard.contents().hasGivenUpFiles());
    assertThat(read.files().garbage()).isEmpty();
  }

  @Test
  void theTotalsAndTheUnsettledShardsFollowEveryChange() {
    assertThat(state.unsettled()).isEmpty();
    splitAtM();
    TableState table = state.tableNamed("t").orElseThrow();
    apply(
        new ClusterChange.TableAltered(
            table.id(), List.of(FamilyDescriptor.wanted("g", 1, 0)), List.of()));

    for (ClusterState each : List.of(state, new ClusterState(state.image()))) {
      assertThat(each.unsettled()).containsExactly(new ShardId(2), new ShardId(3));
      assertThat(each.totals().weight()).isEqualTo(2);
      assertThat(each.totals().familyBytes())
          .isEqualTo(TableTotals.bytesOf(table.schema().families()));
    }
    apply(new ClusterChange.TableRemoved(table.id()));
    assertThat(state.unsettled()).isEmpty();
    assertThat(state.totals())
        .returns(0L, TableTotals::weight)
        .returns(0L, TableTotals::familyBytes);
  }

  @Test
  void theEditsOfAClosingCheckpointAreInNoOpenAndInNoDeadLog() {
    var id = new IncarnationId(StorageLayout.closingCheckpoint(SERVER.value(), 1).orElseThrow());
    var place = new CheckpointRef.Place(1, ByteString.EMPTY, 8 << 20, 100, 0);
    apply(new ClusterChange.ShardsAdvanced(Advance.CLOSING, List.of(FIRST)));
    apply(new ClusterChange.ShardCheckpointed(FIRST, id, place, 8 << 20));

    assertThat(state.shard(FIRST).handedOverBytes(state)).isZero();
    assertThat(state.shard(FIRST).hasEditsInDeadLog(state)).isFalse();
  }

  @Test
  void aMergeJoinsTheHalvesOfAFileAgain() {
    splitAtM();
    apply(new ClusterChange.ShardsMerged(new ShardId(2), new ShardId(3)));
    assertThat(state.shard(new ShardId(4)).contents().files()).containsExactly(FILE);
    assertThat(state.image().sharedFiles()).isEmpty();
  }

  @Test
  void aShardThatAServerMayStillAnswerForIsNeitherReassignedNorSplit() {
    assertThatThrownBy(() -> apply(new ClusterChange.ShardsAssigned(SERVER, List.of(FIRST))))
        .hasMessageContaining("cannot be opened");
    apply(new ClusterChange.ServerDied(SERVER, "test", 1));
    assertThatThrownBy(
            () -> apply(new ClusterChange.ShardSplit(FIRST, new RowKey(new byte[] {'m'}))))
        .hasMessageContaining("may answer");
  }

  @Test
  void aDeadLogIsKeptUntilTheLastChildOfItsLastOrphanHasFlushed() {
    bequeathAndSplitAtM();
    apply(new ClusterChange.ServerJoined("heir", "r", new Address("heir", 1), 2));
    apply(new ClusterChange.ServerReady(HEIR));
    for (ShardId child : List.of(new ShardId(2), new ShardId(3))) {
      assertThat(state.deadLog(SERVER)).isPresent();
      apply(new ClusterChange.ShardsAssigned(HEIR, List.of(child)));
      apply(new ClusterChange.FilesChanged(child, List.of(), List.of(), 0, false));
      assertThat(state.files().garbage()).isEmpty();
      apply(new ClusterChange.FilesChanged(child, List.of(), List.of(), 0, true));
    }
    assertThat(state.deadLog(SERVER)).isEmpty();
    assertThat(state.files().garbage()).containsExactly("logs/1");
  }

  @Test
  void aMergeJoinsTheHalvesOfABequestAgain() {
    bequeathAndSplitAtM();
    apply(new ClusterChange.ShardsMerged(new ShardId(2), new ShardId(3)));
    assertThat(state.shard(new ShardId(4)).contents().bequests())
        .containsExactly(
            new UnflushedWalRef(SERVER, new AssignmentEpoch(1), RowKeyRange.ALL, 1, 500));
  }

  @Test
  void theInvariantsNoticeEachKindOfDamage() {
    splitAtM();
    apply(new ClusterChange.ShardsAssigned(SERVER, List.of(new ShardId(2), new ShardId(3))));
    ClusterImage sound = state.image();
    ShardState lower = state.shard(new ShardId(2));
    ShardState upper = state.shard(new ShardId(3));
    Assignment orphaned = upper.assignment().orphaned();
    Assignment astray = Assignment.NEW.opening(new IncarnationId(9), upper.epoch());

    assertViolates("no shard after", sound, List.of(lower));
    assertViolates("gap or overlap", sound, List.of(upper));
    assertViolates("not its own", sound, List.of(lower, upper.with(lower.assignment())));
    assertViolates("waits for a recovery", sound, List.of(lower, upper.with(orphaned)));
    assertViolates("not live", sound, List.of(lower, upper.with(astray)));
    assertViolates("2 are counted", sound, List.of(lower, upper.with(ShardContents.EMPTY)));
    state.apply(new ClusterChange.GarbageFound(List.of(FILE.path())), _ -> {});
    assertViolates("still needed", state.image(), sound.shards());
  }

  private static void assertViolates(
      String violation, ClusterImage image, List<ShardState> shards) {
    var damaged =
        new ClusterImage(
            image.counters(),
            image.time(),
            image.version(),
            image.servers(),
            image.recoveries(),
            ClusterHistory.NONE,
            image.tables(),
            shards,
            image.sharedFiles(),
            image.garbage(),
            image.manifests(),
            image.deadLogs(),
            image.directives(),
            image.snapshots(),
            image.transfers(),
            image.loads(),
            image.room(),
            image.pinnedFiles(),
            image.discardedManifests(),
            image.rules(),
            image.schedules());

    assertThat(Invariants.violations(damaged)).anyMatch(line -> line.contains(violation));
  }

  private void bequeathAndSplitAtM() {
    apply(new ClusterChange.ServerDied(SERVER, "test", 1));
    apply(new ClusterChange.LogBequeathed(SERVER, List.of(new Span(0, 5, 500)), List.of(1L), 2));
    apply(new ClusterChange.ShardsAdvanced(Advance.LEASE_ENDED, List.of(FIRST)));
    apply(new ClusterChange.ShardSplit(FIRST, new RowKey(new byte[] {'m'})));
  }

  private void splitAtM() {
    apply(new ClusterChange.ShardsAdvanced(Advance.CLOSING, List.of(FIRST)));
    apply(new ClusterChange.ShardsAdvanced(Advance.CLOSED, List.of(FIRST)));
    apply(new ClusterChange.ShardSplit(FIRST, new RowKey(new byte[] {'m'})));
  }

  private void apply(ClusterChange change) {
    state.apply(change, _ -> {});
    assertThat(Invariants.violations(state.image())).isEmpty();
  }
}
