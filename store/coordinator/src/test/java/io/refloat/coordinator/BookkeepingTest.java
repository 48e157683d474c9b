package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.sun.management.ThreadMXBean;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.operations.AttachFiles;
import io.refloat.coordinator.operations.CreateTable;
import io.refloat.coordinator.operations.KeepSnapshot;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardContents;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotHead;
import io.refloat.coordinator.state.SnapshotPart;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.world.InstantWorld;
import io.refloat.environment.ClusterInstant;
import io.refloat.environment.SilenceFeed;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.state.Retention;
import io.refloat.procedure.testing.Rig;
import io.refloat.protocol.admin.SnapshotOrigin;
import io.refloat.protocol.bulkload.RecordStagedFileRequest;
import io.refloat.protocol.table.Attribute;
import io.refloat.protocol.table.TableSchema;
import io.refloat.storage.memory.MemoryStorage;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the coordinator keeps of snapshots, loads and tokens, record by record. */
class BookkeepingTest {
  private static final int LONG_KEY_BYTES = 4_000;

  private final InstantWorld outside = new InstantWorld();
  private final List<CoordinatorLeader> leaders = new ArrayList<>();
  private final Rig<ClusterState, ClusterChange, Effect> rig =
      new Rig<>(
          new ClusterDomain(),
          engine -> {
            leaders.add(
                BareLeader.of(
                    engine, outside, outside, new MemoryStorage(outside), new SilenceFeed()));
            return leaders.getLast();
          },
          Retention.within(1 << 20));

  @Test
  void aLoadIsRolledBackIfSplitsWouldMultiplyItsFilesPastTheHeap() {
    int shards = 1_000;
    List<RowKey> splits =
        IntStream.range(1, shards).mapToObj(it -> new RowKey(Ints.toByteArray(it))).toList();
    var create = new CreateTable("t", ClusterScenario.FAMILIES, splits);
    done(rig.engine().transact(it -> it.submit(create)));
    ClusterState state = rig.view().state();
    change(new ClusterChange.LoadBegun(1, state.tableNamed("t").orElseThrow().id(), Duration.ZERO));
    long count = Runtime.getRuntime().maxMemory() / 8 / 500 / shards;
    List<Long> files = LongStream.rangeClosed(0, count).boxed().toList();
    for (long file : files) {
      String path = state.load(1).orElseThrow().pathOf(file);
      change(new ClusterChange.FileStaged(1, new SortedFileRef(path, 1, RowKeyRange.ALL)));
    }

    assertThat(new AttachFiles("t", 1, files).refusal(state))
        .hasValueSatisfying(it -> assertThat(it.message()).contains("heap"));
    assertThat(new AttachFiles("t", 1, files.subList(0, files.size() / 2)).refusal(state))
        .isEmpty();
  }

  @Test
  void stagingAFileDoesNotCopyThoseBeforeIt() {
    var create = new CreateTable("t", ClusterScenario.FAMILIES, List.of());
    done(rig.engine().transact(it -> it.submit(create)));
    ClusterState state = rig.view().state();
    change(new ClusterChange.LoadBegun(1, state.tableNamed("t").orElseThrow().id(), Duration.ZERO));
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    var files =
        IntStream.range(0, 20_000)
            .mapToObj(it -> new SortedFileRef("f" + it, 1, RowKeyRange.ALL))
            .toList();
    var earlier = new ArrayList<List<SortedFileRef>>();

    long before = threads.getCurrentThreadAllocatedBytes();
    for (SortedFileRef file : files) {
      state.apply(new ClusterChange.FileStaged(1, file), _ -> {});
      if (earlier.size() < 3) {
        earlier.add(state.load(1).orElseThrow().files());
      }
    }

    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / files.size())
        .isLessThan(4_000);
    assertThat(state.load(1).orElseThrow().files()).isEqualTo(files);
    assertThat(earlier.getLast()).isEqualTo(files.subList(0, 3));
  }

  @Test
  void aSnapshotIsEitherKeptForLongerOrExpires() {
    addSnapshot("s", RowKeyRange.ALL);
    change(new ClusterChange.SnapshotKept("s", 2));
    outside.pass(Duration.ofSeconds(1));
    rig.runFor(Duration.ofMillis(999));
    rig.skipAhead(Duration.ofSeconds(1));
    ProcedureId keep = done(rig.engine().transact(it -> it.submit(new KeepSnapshot("s", 0))));

    assertThat(rig.view().procedure(keep).orElseThrow().committed())
        .isEqualTo(rig.view().state().snapshots().named("s").isPresent());
  }

  @Test
  void refusalsLeaveRoomForTheTokensOfOtherRequests() {
    for (int i = 0; i < 2_000; i++) {
      var reply = leaders.getLast().admin.submit(Ask.drop("none").setToken("t" + i).build());
      rig.run();
      assertThat(reply).isCompletedExceptionally();
    }

    var request = Ask.balancing(false).setToken("valid").build();
    assertThat(done(leaders.getLast().admin.submit(request)).getId()).isPositive();
  }

  @Test
  void snapshotsShareTheirLongKeysAfterARestartToo() {
    addSnapshot("a", splitAt(longKey(0)));
    addSnapshot("b", splitAt(longKey(0)));
    rig.crash();

    assertThat(snapshot("a").parts().getFirst().range().end())
        .isSameAs(snapshot("b").parts().getLast().range().start());
  }

  @Test
  void longKeysCountTowardsTheLimitOnSnapshots() {
    addSnapshot("long", splitAt(longKey(0)));
    addSnapshot("short", splitAt(new RowKey(new byte[1])));

    assertThat(snapshot("long").weight()).isEqualTo(snapshot("short").weight() + 2);
  }

  /** Each has a copy of its own in the saved state, and in the heap of whoever reads that. */
  @Test
  void soDoATablesAttributes() {
    var attribute = Attribute.newBuilder().setKey("k").setValue("x".repeat(200_000));
    var schema = TableSchema.newBuilder().setId(7).setName("t");
    schema.getSettingsBuilder().addAttributes(attribute);

    addSnapshot("s", schema.build(), RowKeyRange.ALL);

    long heapPerReference = 2 << 10;
    assertThat(snapshot("s").weight() * heapPerReference).isGreaterThan(8 * 200_000);
  }

  @Test
  void loadsAreRefusedFilesBeforeTheirKeysFillTheHeap() {
    var rows = new RowKeyRange(longKey(0), longKey(1));
    var file = new SortedFileRef("f", 1, rows);
    var create = new CreateTable("t", ClusterScenario.FAMILIES, List.of());
    done(rig.engine().transact(it -> it.submit(create)));
    TableId table = rig.view().state().tableNamed("t").orElseThrow().id();
    long filesPerLoad = Runtime.getRuntime().maxMemory() / 8 / (2 * LONG_KEY_BYTES) / 100;
    for (int load = 0; load <= 100; load++) {
      change(new ClusterChange.LoadBegun(load, table, Duration.ZERO));
      for (int i = 0; i < filesPerLoad; i++) {
        // Past the rig's log, which would keep a copy of every key.
        rig.view().state().apply(new ClusterChange.FileStaged(load, file), _ -> {});
      }
    }

    var reply = leaders.getLast().staging.recordFile(RecordStagedFileRequest.getDefaultInstance());
    rig.run();
    assertThat(reply.exceptionNow()).hasMessageContaining("the coordinator's heap");
  }

  private void addSnapshot(String name, RowKeyRange... ranges) {
    addSnapshot(name, TableSchema.newBuilder().setId(7).setName("t").build(), ranges);
  }

  private void addSnapshot(String name, TableSchema table, RowKeyRange... ranges) {
    var schema = StateWire.schema(table);
    change(
        new ClusterChange.SnapshotBegun(
            new SnapshotHead(
                name,
                schema,
                RowKeyRange.ALL,
                ClusterInstant.at(1),
                1,
                SnapshotOrigin.OPERATOR,
                Duration.ZERO)));
    var parts = Stream.of(ranges).map(it -> new SnapshotPart(it, ShardContents.EMPTY)).toList();
    change(new ClusterChange.SnapshotImported(name, parts, new AssignmentEpoch(1)));
  }

  private Snapshot snapshot(String name) {
    return rig.view().state().snapshots().named(name).orElseThrow();
  }

  private void change(ClusterChange change) {
    rig.engine().post(it -> it.change(change));
    rig.run();
  }

  private <T> T done(CompletableFuture<T> reply) {
    rig.run();
    return reply.resultNow();
  }

  private static RowKeyRange[] splitAt(RowKey key) {
    return new RowKeyRange[] {
      new RowKeyRange(RowKey.UNBOUNDED, key), new RowKeyRange(key, RowKey.UNBOUNDED)
    };
  }

  private static RowKey longKey(int first) {
    return new RowKey(Arrays.copyOf(new byte[] {(byte) first}, LONG_KEY_BYTES));
  }
}
