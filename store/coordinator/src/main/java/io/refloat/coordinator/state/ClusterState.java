package io.refloat.coordinator.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.environment.ClusterInstant;
import io.refloat.environment.Feature;
import io.refloat.procedure.Waker;
import io.refloat.protocol.tenants.TenantRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of the cluster. Only {@link #apply} changes it, at a cost that depends on the
 * change and not on the size of the cluster. It belongs to one thread; others get an {@link
 * ClusterImage}.
 */
public final class ClusterState {
  private final Map<TableId, TableState> tables = new HashMap<>();
  private final NavigableMap<String, TableState> tablesByName = new TreeMap<>();
  private final ShardSlots shards = new ShardSlots();
  private final ShardsByServer shardsByServer = new ShardsByServer();
  private final Set<ShardId> quarantined = new TreeSet<>();
  private final Set<ShardId> unsettled = new HashSet<>();
  private final TableTotals totals = new TableTotals();
  private final ServerRegistry servers = new ServerRegistry();
  private final FileRefCounts files = new FileRefCounts();
  private final SnapshotRegistry snapshots = new SnapshotRegistry();
  private final Map<Long, Transfer> transfers = new TreeMap<>();
  private final Map<Long, StagedLoad> loads = new TreeMap<>();
  private final Map<String, BackupSchedule> schedules = new TreeMap<>();
  private final CheckpointRefs manifests = new CheckpointRefs(files);
  private final DeadLogs deadLogs = new DeadLogs(files, manifests, this::touched);

  private OperatorSettings directives = OperatorSettings.NONE;
  private TimeRecord time = TimeRecord.NONE;
  private Supplier<Optional<ClusterInstant>> presentTime = Optional::empty;
  private RoomOutlook roomOutlook = RoomOutlook.AMPLE;
  private long sliceWeight = Snapshot.MOST_PASSING_WEIGHT;
  private ClusterHistory history = ClusterHistory.NONE;
  private VersionRecord version = VersionRecord.NONE;
  private RoomRecord room = RoomRecord.NONE;
  private TenantRules rules = TenantRules.getDefaultInstance();
  private long lastTable;
  private long lastShard;
  private long lastEpoch;
  private long lastIncarnation;

  private Waker waker = _ -> {};
  private Waker observer = _ -> {};

  /** The state of a new cluster. */
  public ClusterState() {}

  /** The state that {@code image} was taken of. */
  public ClusterState(ClusterImage image) {
    history = image.history();
    lastTable = image.counters().table();
    lastShard = image.counters().shard();
    lastEpoch = image.counters().epoch();
    lastIncarnation = image.counters().incarnation();
    directives = image.directives();
    time = image.time();
    version = image.version();
    room = image.room();
    rules = image.rules();
    image.recoveries().forEach(servers::put);
    image.servers().forEach(servers::put);
    image.deadLogs().forEach(deadLogs::add);
    image.tables().forEach(head -> add(new TableState(head)));
    image.shards().forEach(this::index);
    image.shardsByVersion().forEach(shard -> table(shard.table()).markNewest(slotOf(shard.id())));
    image.manifests().forEach(manifests::put);
    image.sharedFiles().forEach(files::add);
    image.pinnedFiles().forEach(files::pin);
    image.discardedManifests().forEach(snapshots::discard);
    image.garbage().forEach(files::condemn);
    image.transfers().forEach(it -> transfers.put(it.operation(), it));
    image.schedules().forEach(it -> schedules.put(it.name(), it));
    image.loads().forEach(it -> loads.put(it.id(), it));
    image.snapshots().forEach(snapshots::put);
    tables.values().forEach(this::countStoredBytes);
  }

  /** Counts afresh, for a table that has been given files which it may have had already. */
  void countStoredBytes(TableState table) {
    table.files().forgetBytes();
    for (ShardId id : table.shards()) {
      for (SortedFileRef file : shard(id).contents().files()) {
        table.files().adopt(file, files.references(file.path()) > 1);
      }
    }
    if (table.stage() != TableState.Stage.CREATING) { // or it may be a clone that is to get more
      table.files().endAdoption();
    }
  }

  /**
   * Applies a change, and wakes the {@link ShardId} of each shard that it touches, the {@link
   * IncarnationId} of each server, and the name of each table whose map or schema it touches.
   */
  public void apply(ClusterChange change, Waker touched) {
    waker = touched;
    switch (change) {
      case ClusterChange.OfServer ofServer -> new ServerChanges(this).apply(ofServer);
      case ClusterChange.OfTable ofTable -> new TableChanges(this).apply(ofTable);
      case ClusterChange.OfShards ofShards -> new ShardChanges(this).apply(ofShards);
      case ClusterChange.OfSnapshot ofSnapshot -> new SnapshotChanges(this).apply(ofSnapshot);
      case ClusterChange.OfLoad ofLoad -> new LoadChanges(this, loads).apply(ofLoad);
      case ClusterChange.OfSchedule ofSchedule -> BackupSchedule.apply(ofSchedule, schedules);
      case ClusterChange.OfDirectives ofDirectives ->
          new OperatorSettingChanges(this).apply(ofDirectives);
      case ClusterChange.TransferRecorded(var transfer) -> {
        transfers.put(transfer.operation(), transfer);
        skipEpochsThrough(transfer.epoch());
        touched(new Transfer.Key(transfer.operation()));
      }
      case ClusterChange.TransferEnded(long operation) -> transfers.remove(operation);
      case ClusterChange.TimeRecorded recorded -> time = recorded.time();
      case ClusterChange.RoomRecorded recorded -> room = recorded.room();
      case ClusterChange.RulesRecorded recorded -> rules = recorded.rules();
      case ClusterChange.HistoryRecorded(var news) -> record(news);
      case ClusterChange.VersionRecorded recorded -> {
        version = recorded.version();
        touched(VersionRecord.KEY);
      }
      case ClusterChange.ManifestForgotten(var manifest, var orphans) ->
          new SnapshotChanges(this).forget(manifest, orphans);
      case ClusterChange.GarbageFound found -> found.paths().forEach(files::condemn);
      case ClusterChange.GarbageDeleted deleted -> deleted.paths().forEach(files::deleted);
    }
  }

  /**
   * Tells {@code next} of the same keys, but not of a settled shard whose server dies. It may take
   * note, but not look at the state just then.
   */
  public void observe(Waker next) {
    observer = next;
  }

  /** Copies one reference for each shard, and none of their files. */
  public ClusterImage image() {
    return new ClusterImage(
        counters(),
        time,
        version,
        servers.all(),
        servers.recoveries(),
        history,
        tables().stream().map(TableState::head).toList(),
        new ArrayList<>(shards.values()),
        files.shared(),
        List.copyOf(files.garbage()),
        manifests.all(),
        deadLogs.all(),
        directives,
        List.copyOf(snapshots.all()),
        List.copyOf(transfers.values()),
        List.copyOf(loads.values()),
        room,
        files.pinned(),
        List.copyOf(snapshots.discarded()),
        rules,
        List.copyOf(schedules.values()));
  }

  public IdCounters counters() {
    return new IdCounters(lastTable, lastShard, lastEpoch, lastIncarnation);
  }

  public RoomRecord room() {
    return room;
  }

  public TenantRules rules() {
    return rules;
  }

  public TimeRecord time() {
    return time;
  }

  /** The cluster's time, if it is confirmed just now. Not logged, so no change may read it. */
  public Optional<ClusterInstant> presentTime() {
    return presentTime.get();
  }

  public void readTimeFrom(Supplier<Optional<ClusterInstant>> clock) {
    presentTime = clock;
  }

  /** Not logged either. */
  public RoomOutlook roomOutlook() {
    return roomOutlook;
  }

  public void readRoomFrom(RoomOutlook source) {
    roomOutlook = source;
  }

  /** How many shards and files of a table one record should add or remove. Not logged either. */
  public long sliceWeight() {
    return sliceWeight;
  }

  public void sliceAt(long weight) {
    sliceWeight = weight;
  }

  private void record(ClusterHistory news) {
    history = history.with(news);
    for (ClusterHistory.Detection detection : news.detections()) {
      servers.recoveryOf(detection.server()).ifPresent(it -> servers.put(it.with(detection)));
    }
  }

  public ClusterHistory history() {
    return history;
  }

  /** Decides what may be written to the log, and in which form a snapshot is. */
  public VersionRecord version() {
    return version;
  }

  public ServerRegistry servers() {
    return servers;
  }

  public OperatorSettings directives() {
    return directives;
  }

  public CheckpointRefs manifests() {
    return manifests;
  }

  public SnapshotRegistry snapshots() {
    return snapshots;
  }

  public Optional<Transfer> transfer(long operation) {
    return Optional.ofNullable(transfers.get(operation));
  }

  public Collection<Transfer> transfers() {
    return Collections.unmodifiableCollection(transfers.values());
  }

  /** Of backups, in order of name. */
  public Map<String, BackupSchedule> schedules() {
    return Collections.unmodifiableMap(schedules);
  }

  public Optional<StagedLoad> load(long id) {
    return Optional.ofNullable(loads.get(id));
  }

  public Collection<StagedLoad> loads() {
    return Collections.unmodifiableCollection(loads.values());
  }

  public FileRefCounts files() {
    return files;
  }

  /** The log of a dead server, while some shard has a {@link UnflushedWalRef} in it. */
  public Optional<FencedWalState> deadLog(IncarnationId server) {
    return deadLogs.of(server);
  }

  /** The size of the edits that closed shards have handed over, and nobody has flushed yet. */
  public long handoverBytes() {
    return deadLogs.handoverBytes();
  }

  /** What the procedure log, its snapshots and replay go by, and not by a process's gate. */
  public boolean allows(Feature feature) {
    return version().active().allows(feature);
  }

  /** Whether it has yet to be given its first version, and is no older cluster's. */
  public boolean isNew() {
    return version().equals(VersionRecord.NONE) && counters().incarnation() == 0;
  }

  DeadLogs deadLogs() {
    return deadLogs;
  }

  /** In order of name, with those being created or dropped. */
  public Collection<TableState> tables() {
    return Collections.unmodifiableCollection(tablesByName.values());
  }

  /** Those whose names begin so. */
  public Collection<TableState> tablesBeginning(String prefix) {
    return tablesByName.subMap(prefix, prefix + Character.MAX_VALUE).values();
  }

  /** The table of that name, at whatever stage. */
  public Optional<TableState> tableNamed(String name) {
    return Optional.ofNullable(tablesByName.get(name));
  }

  public Optional<TableState> findTable(TableId id) {
    return Optional.ofNullable(tables.get(id));
  }

  public TableState table(TableId id) {
    return requireNonNull(tables.get(id), "unknown table");
  }

  public Collection<ShardState> shards() {
    return shards.values();
  }

  /** Those of a table's shards that hold a key of the range, in order of key. */
  public Stream<ShardState> shardsIn(TableState table, RowKeyRange range) {
    // The collection's own stream would first count all that follow.
    return Streams.stream(table.shardsFrom(range.start()).iterator())
        .map(this::shard)
        .takeWhile(shard -> range.clippedTo(shard.range()).isPresent());
  }

  public Optional<ShardState> findShard(ShardId id) {
    ShardSlot slot = shards.find(id);
    return slot == null ? Optional.empty() : Optional.of(slot.shard);
  }

  public ShardState shard(ShardId id) {
    return slotOf(id).shard;
  }

  @Nullable ShardSlot findSlot(ShardId id) {
    return shards.find(id);
  }

  private ShardSlot slotOf(ShardId id) {
    return requireNonNull(shards.find(id), "unknown shard");
  }

  /** The size of a shard's files. One that shards share is divided evenly among them. */
  public long storedBytesOf(ShardState shard) {
    FileTotals totals = table(shard.table()).files();
    long bytes = 0;
    for (SortedFileRef file : shard.contents().files()) {
      bytes += totals.shareOf(file);
    }
    return bytes;
  }

  /** The shards that a server has or may have open, or that wait for its log to be fenced. */
  public Collection<ShardId> shardsOn(IncarnationId server) {
    return shardsByServer.on(server);
  }

  /**
   * Stays the same for just as long as nothing happens to {@link #shardsOn} a server, but that its
   * death orphans them. It is not durable.
   */
  public long revisionOf(IncarnationId server) {
    return shardsByServer.revisionOf(server);
  }

  /** The shards that are {@linkplain ShardState#isQuarantined quarantined}, in order of id. */
  public Set<ShardId> quarantined() {
    return Collections.unmodifiableSet(quarantined);
  }

  /** The shards that are not settled, or are on probation, in order of id. */
  public List<ShardId> unsettled() {
    return unsettled.stream().sorted().toList();
  }

  public TableTotals totals() {
    return totals;
  }

  TableId nextTableId() {
    return new TableId(++lastTable);
  }

  ShardId nextShardId() {
    return new ShardId(++lastShard);
  }

  void skipShardsThrough(ShardId id) {
    lastShard = Math.max(lastShard, id.value());
  }

  void setLastEpoch(long epoch) {
    lastEpoch = epoch;
  }

  AssignmentEpoch nextEpoch() {
    return new AssignmentEpoch(++lastEpoch);
  }

  void skipEpochsThrough(AssignmentEpoch epoch) {
    lastEpoch = Math.max(lastEpoch, epoch.value());
  }

  IncarnationId nextIncarnation() {
    return new IncarnationId(++lastIncarnation);
  }

  void set(OperatorSettings next) {
    directives = next;
  }

  void touched(Object key) {
    waker.wake(key);
    observer.wake(key);
  }

  void add(TableState table) {
    tables.put(table.id(), table);
    tablesByName.put(table.name(), table);
    totals.count(table.schema(), 1);
  }

  void alter(TableState table, TableDescriptor next) {
    totals.count(table.schema(), -1);
    totals.count(next, 1);
    table.alter(next);
  }

  void remove(TableState table) {
    tables.remove(table.id());
    tablesByName.remove(table.name());
    totals.count(table.schema(), -1);
  }

  void add(ShardState shard) {
    TableState table = table(shard.table());
    index(shard.atVersion(table.nextMapVersion()));
    table.markNewest(slotOf(shard.id()));
    touched(shard.id());
    touched(table.name());
  }

  /** Replaces the shard of the same id. */
  void update(ShardState shard) {
    ShardSlot slot = slotOf(shard.id());
    ShardState before = slot.shard;
    TableState table = table(shard.table());
    ShardState after =
        shard.phase() == before.phase() ? shard : shard.atVersion(table.nextMapVersion());
    slot.shard = after;
    table.replace(before, slot);
    if (isUnsettled(after) != isUnsettled(before)) {
      noteIfUnsettled(after);
    }
    if (after.isQuarantined()) {
      quarantined.add(after.id());
    } else if (before.isQuarantined()) {
      quarantined.remove(after.id());
    }
    boolean isOnlyOrphaned =
        before.assignment().hasLivingOwner()
            && after.phase() == Phase.RECOVERING
            && !after.isQuarantined();
    if (!isOnlyOrphaned) {
      shardsByServer.replace(before, slot);
    }
    waker.wake(after.id());
    if (!(isOnlyOrphaned && before.isSettled() && !before.isOnProbation())) {
      observer.wake(after.id());
    }
    if (after.phase() != before.phase() || after.isAtRest()) {
      touched(table.name());
    }
  }

  /** Forgets a shard that is at rest, and lets go of its files. */
  void remove(ShardState shard) {
    ShardSlot slot = slotOf(shard.id());
    shards.remove(slot);
    table(shard.table()).remove(slot);
    totals.count(shard, -1);
    unsettled.remove(shard.id());
    shard.contents().files().forEach(file -> release(shard, file));
    shard.contents().unflushedPaths().forEach(files::release);
    deadLogs.forgetUnneededOf(shard.contents());
    touched(shard.id());
  }

  void release(ShardState holder, SortedFileRef file) {
    files.release(file.path());
    table(holder.table()).files().release(file);
  }

  private void index(ShardState shard) {
    ShardSlot slot = shards.add(shard);
    table(shard.table()).add(shard);
    totals.count(shard, 1);
    noteIfUnsettled(shard);
    if (shard.isQuarantined()) {
      quarantined.add(shard.id());
    }
    shardsByServer.add(slot);
  }

  private static boolean isUnsettled(ShardState shard) {
    return !shard.isSettled() || shard.isOnProbation();
  }

  private void noteIfUnsettled(ShardState shard) {
    if (isUnsettled(shard)) {
      unsettled.add(shard.id());
    } else {
      unsettled.remove(shard.id());
    }
  }
}
