package io.refloat.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.ClusterTopology;
import io.refloat.coordinator.detection.FencePreparer;
import io.refloat.coordinator.gc.UnreferencedFiles;
import io.refloat.coordinator.operations.CreateSnapshot;
import io.refloat.coordinator.operations.CreateTable;
import io.refloat.coordinator.operations.Refusable;
import io.refloat.coordinator.recovery.RecoverServer;
import io.refloat.coordinator.snapshots.ManifestFiles;
import io.refloat.coordinator.snapshots.ManifestNumber;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.Invariants;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotPart;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.time.EnginePace;
import io.refloat.coordinator.time.Timekeeping;
import io.refloat.coordinator.world.InstantWorld;
import io.refloat.coordinator.world.StandIn;
import io.refloat.coordinator.world.World;
import io.refloat.coordinator.world.WorldStorage;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.procedure.Engine;
import io.refloat.procedure.Leader;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.testing.Scenario;
import io.refloat.protocol.Address;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.MemoryStorage;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;

/**
 * A trial of one procedure with the real {@link CoordinatorLeader}. The servers are s1, s2 and s3;
 * and the table "t" has one shard on each, starting at "", "g" and "p", with writes that are not
 * flushed.
 */
final class ClusterScenario implements Scenario<ClusterState, ClusterChange, Effect> {
  static final List<FamilyDescriptor> FAMILIES = List.of(FamilyDescriptor.wanted("f", 1, 0));

  static final long LOAD = 99;
  private static final Duration TIME_STEP = Duration.ofMillis(200);

  /** What goes wrong after each record in turn. */
  enum Trouble {
    CANCEL,
    S1_DIES,
    S2_DIES
  }

  final List<StandIn> servers = new ArrayList<>();
  List<World.Edit> writtenBefore = List.of();
  private final InstantWorld outside = new InstantWorld();
  private final SharedStorage storage = new WorldStorage(outside.world, new MemoryStorage(outside));
  private final Refusable operation;
  private final Trouble trouble;
  private final BiConsumer<ClusterScenario, ClusterState> completed;
  private @Nullable CoordinatorLeader leadership;
  private @Nullable Engine<ClusterState, ClusterChange, Effect> engine;
  private IncarnationId doomed = IncarnationId.NONE;
  private boolean onTrial;
  private boolean hasLoad;
  private List<Refusable> preliminaries = List.of();

  ClusterScenario(
      Refusable operation, Trouble trouble, BiConsumer<ClusterScenario, ClusterState> completed) {
    this.operation = operation;
    this.trouble = trouble;
    this.completed = completed;
    outside.fencesTakeAMoment = true;
  }

  /** Has s3 die as the trial begins. */
  ClusterScenario losingS3() {
    doomed = new IncarnationId(3);
    return this;
  }

  /** Has the snapshot "s" taken of "t", with some writes. The trial makes more. */
  ClusterScenario withSnapshot() {
    preliminaries = List.of(new CreateSnapshot("t", "s"));
    return this;
  }

  /** Has a bulk load stage the files 1 and 2, of which the first reaches over two shards. */
  ClusterScenario withLoad() {
    hasLoad = true;
    return this;
  }

  /** Without the operation that would keep it, since a trial begins only when none is running. */
  private void stage(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    TableId table = transaction.state().tableNamed("t").orElseThrow().id();
    transaction.change(new ClusterChange.LoadBegun(LOAD, table, Duration.ZERO));
    for (long file = 1; file <= 2; file++) {
      String path = transaction.state().load(LOAD).orElseThrow().pathOf(file);
      outside.world.litter(path);
      var rows = new RowKeyRange(key("c"), key("h"));
      transaction.change(new ClusterChange.FileStaged(LOAD, new SortedFileRef(path, 100, rows)));
    }
  }

  Stream<SnapshotPart> partsOf(Snapshot snapshot) {
    return new ManifestFiles(storage).partsOf(snapshot);
  }

  World world() {
    return outside.world;
  }

  ClusterScenario fencingAtOnce() {
    outside.fencesTakeAMoment = false;
    return this;
  }

  static RowKey key(String text) {
    return new RowKey(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Each shard of a table as its first key, and the server that has it. */
  static Map<String, String> layout(ClusterState state, String table) {
    var layout = new TreeMap<String, String>();
    for (ShardId id : state.tableNamed(table).orElseThrow().shards()) {
      ShardState shard = state.shard(id);
      layout.put(shard.range().start().escaped(), state.servers().get(shard.server()).name());
    }
    return layout;
  }

  @Override
  public Leader<ClusterState, ClusterChange, Effect> lead(
      Engine<ClusterState, ClusterChange, Effect> next) {
    engine = next;
    var settings = CoordinatorSettings.of("c", "r", new Address("c", 1)).withManifestBytes(1);
    var term = new Term(next, outside, outside, storage, settings.timeouts());
    var topology = new ClusterTopology(storage, List::of);
    leadership =
        new CoordinatorLeader(
            term,
            settings,
            new Timekeeping.Host(
                new ProcessClocks(outside), "c", new EnginePace(Timeouts.DEFAULT), List::of),
            List::of,
            topology,
            new FencePreparer(storage, topology, outside, settings.timeouts(), (_, _) -> {}),
            Assertions::fail,
            () -> {});
    next.post(this::keepTime);
    next.post(this::killTheDoomed);
    return leadership;
  }

  @Override
  public void prepare(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    for (int i = 1; i <= 3; i++) {
      var address = new Address("s" + i, 1);
      transaction.change(new ClusterChange.ServerJoined("s" + i, "r" + i, address, i));
      transaction.change(new ClusterChange.ServerReady(new IncarnationId(i)));
      servers.add(
          outside.world.join(i, files -> requireNonNull(leadership).membership.recordFiles(files)));
      outside.serve(address, servers.getLast());
    }
    transaction.submit(new CreateTable("t", FAMILIES, List.of(key("g"), key("p"))));
    preliminaries.forEach(transaction::submit);
    if (hasLoad) {
      transaction.after(TIME_STEP, this::stage);
    }
  }

  @Override
  public Procedure<ClusterState, ClusterChange, Effect> procedure(ClusterState state) {
    checkRolledBack(state);
    IntStream.range(0, 4).forEach(_ -> servers.forEach(StandIn::write));
    writtenBefore = outside.world.acknowledgedEdits();
    onTrial = true;
    requireNonNull(engine).post(this::killTheDoomed);
    return operation;
  }

  @Override
  public void disturb(
      Transaction<ClusterState, ClusterChange, Effect> transaction, ProcedureId id) {
    switch (trouble) {
      case CANCEL -> transaction.cancel(id, "cancelled");
      case S1_DIES -> RecoverServer.declareDead(transaction, new IncarnationId(1), "it is a test");
      case S2_DIES -> RecoverServer.declareDead(transaction, new IncarnationId(2), "it is a test");
    }
  }

  @Override
  public boolean settled(ClusterState state) {
    return state.shards().stream().allMatch(ShardState::isSettled)
        && state.files().garbage().isEmpty()
        && state.snapshots().unsettled().isEmpty()
        && state.snapshots().discarded().isEmpty()
        && (!hasLoad || onTrial || state.load(LOAD).isPresent());
  }

  @Override
  public void checkCompleted(ClusterState state) {
    checkSound(state);
    completed.accept(this, state);
  }

  @Override
  public void checkRolledBack(ClusterState state) {
    checkSound(state);
    assertThat(state.tables()).extracting(TableState::name).containsExactly("t");
    assertThat(state.directives().drains()).isEmpty();
    assertThat(state.load(LOAD).isPresent()).isEqualTo(hasLoad);
    assertThat(state.snapshots().all()).hasSameSizeAs(preliminaries);
    assertThat(state.version().active()).isEqualTo(ClusterVersion.NEWEST);
    assertThat(state.tableNamed("t").orElseThrow().schema().version()).isEqualTo(1);
    Map<String, String> layout = layout(state, "t");
    assertThat(layout).containsOnlyKeys("", "g", "p");
    Map.of("", "s1", "g", "s2", "p", "s3")
        .forEach(
            (start, server) -> {
              if (!state.servers().named(server).orElseThrow().isDead()) {
                assertThat(layout).containsEntry(start, server);
              }
            });
  }

  private void checkSound(ClusterState state) {
    ClusterImage image = state.image();
    outside.world.check();
    assertThat(Invariants.violations(image)).isEmpty();
    assertThat(Invariants.leftovers(image)).hasSize(state.load(LOAD).isPresent() ? 1 : 0);
    assertThat(outside.world.shardsServed()).isEqualTo(image.shards().size());
    var settled = new ManifestNumber(requireNonNull(engine).generation(), 0);
    var strays = new UnreferencedFiles(image, settled, new ManifestFiles(storage));
    var named = new HashSet<>(image.namedFiles());
    image.snapshots().stream()
        .flatMap(this::partsOf)
        .flatMap(SnapshotPart::paths)
        .forEach(named::add);
    Stream<String> manifests =
        storage.list(StorageLayout.SNAPSHOT_MANIFESTS, "", Integer.MAX_VALUE).stream()
            .map(StoragePath::name);
    assertThat(
            Stream.concat(outside.world.paths().stream(), manifests)
                .filter(path -> !strays.contains(path)))
        .containsAll(named)
        .allMatch(path -> path.startsWith("logs/") || named.contains(path));
  }

  private void killTheDoomed(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (onTrial) {
      RecoverServer.declareDead(transaction, doomed, "it is a test");
    }
  }

  private void keepTime(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    transaction.after(
        TIME_STEP,
        later -> {
          outside.pass(TIME_STEP);
          keepTime(later);
        });
  }
}
