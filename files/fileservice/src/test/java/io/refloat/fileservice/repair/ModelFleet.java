package io.refloat.fileservice.repair;

import com.google.protobuf.MessageLite;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.catalog.batches.FileBatches;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.CatalogChange;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.CatalogWire;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.catalog.state.VersionCounter;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.CommitFileRequest;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.group.BeginEra;
import io.refloat.protocol.files.group.Command;
import io.refloat.protocol.files.group.MoveCopies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The real catalog state, copysets and repair over hundreds of nodes that hold no bytes, in virtual
 * time. Node {@code n} lies in rack {@code n % racks}.
 */
final class ModelFleet implements CatalogLeadership, AutoCloseable {
  static final long DISK_BYTES = 2L << 40;

  private static final Duration SECOND = Duration.ofSeconds(1);

  final ModelFetches fetches;
  final Repair repair;

  private final CatalogState state = new CatalogState();
  private final Environment time;
  private final RandomGenerator random;
  private final int racks;
  private final boolean hasCopysets;
  private int files;

  /**
   * With no {@code copysetsPerNode}, copies lie on any three racks, as they did before copysets.
   */
  ModelFleet(Environment time, int nodes, int racks, int copysetsPerNode)
      throws InterruptedException {
    this.time = time;
    this.random = time.random();
    this.racks = racks;
    this.hasCopysets = copysetsPerNode > 0;
    this.fetches = new ModelFetches(time);
    submit(Command.newBuilder().setBeginEra(BeginEra.newBuilder().setEra(1)));
    VersionCounter.risesTo(ClusterVersion.NEWEST, state).forEach(this::submit);
    for (int node = 0; node < nodes; node++) {
      setAlive(node, true);
    }
    this.repair =
        new Repair(
            this,
            new FileBatches(this, time),
            new Address("catalog", 1),
            SECOND,
            copysetsPerNode,
            Timeouts.DEFAULT,
            fetches,
            time);
    time.sleep(SECOND);
  }

  void setAlive(int node, boolean alive) {
    join(node, alive, DISK_BYTES);
  }

  void join(int node, boolean alive, long diskBytes) {
    var info =
        NodeInfo.newBuilder()
            .setName(name(node))
            .setRack("rack-" + node % racks)
            .setAddress(name(node) + ":1")
            .setDiskBytes(diskBytes)
            .setWritable(true)
            .setAlive(alive);
    submit(Command.newBuilder().setRecordNode(info));
  }

  void setRackAlive(int rack, boolean alive) {
    for (int node = rack; node < state.nodes().all().size(); node += racks) {
      setAlive(node, alive);
    }
  }

  /** Their sizes are spread evenly from nothing to twice the mean. */
  void write(int count, long meanBytes) {
    List<NodeRecord> nodes = List.copyOf(state.nodes().all());
    for (int i = 0; i < count; i++) {
      var frames = new FrameRange(random.nextLong(1, 2 * meanBytes), 0, 1);
      var file = new Sealed(new SegmentId(1, random.nextLong()), place(nodes, _ -> true), frames);
      var commit =
          CommitFileRequest.newBuilder().setPath("file-" + files++).setFile(CatalogWire.of(file));
      submit(Command.newBuilder().setCommitFile(commit));
    }
  }

  /**
   * As a writer does: a copyset of live nodes that are allowed, or else any such in three racks.
   */
  List<String> place(List<NodeRecord> nodes, Predicate<NodeRecord> allowed) {
    Predicate<NodeRecord> fit = allowed.and(NodeRecord::takesCopies);
    return state
        .copysets()
        .draw(List.of(), it -> it.stream().map(state.nodes()::named).allMatch(fit), random)
        .orElseGet(
            () -> {
              var chosen = new ArrayList<String>();
              for (var used = new HashSet<String>(); chosen.size() < RepairPlanner.COPIES; ) {
                NodeRecord node = nodes.get(random.nextInt(nodes.size()));
                if (fit.test(node) && used.add(node.rack())) {
                  chosen.add(node.name());
                }
              }
              return chosen;
            });
  }

  /** Says for how long anything was being copied, once nothing has been for a while. */
  Duration settle() throws InterruptedException {
    long start = time.nanos();
    await(() -> time.since(Math.max(start, fetches.lastEndNanos())).toSeconds() > 20);
    return Duration.ofNanos(Math.max(fetches.lastEndNanos() - start, 0));
  }

  /** Says how long it took. */
  Duration awaitWhole() throws InterruptedException {
    long start = time.nanos();
    await(() -> repair.missing().copies() > 0);
    await(() -> repair.missing().copies() == 0);
    return time.since(start);
  }

  /** The different groups of nodes on which some file has all of its copies. */
  Set<Set<String>> groupsInUse() {
    var groups = new HashSet<Set<String>>();
    state.namespace().placements().forEach(it -> groups.add(Set.copyOf(it.nodes())));
    return groups;
  }

  long bytesOn(int node) {
    return state.namespace().usageOf(name(node)).bytes();
  }

  /** Of the bytes on each node that is alive and in service. */
  LongSummaryStatistics disks() {
    return state.nodes().all().stream()
        .filter(NodeRecord::takesCopies)
        .mapToLong(node -> state.namespace().usageOf(node.name()).bytes())
        .summaryStatistics();
  }

  static String name(int node) {
    return "node-" + node;
  }

  @Override
  public boolean holds() {
    return true;
  }

  @Override
  public CatalogState state() {
    return state;
  }

  @Override
  public CompletableFuture<MessageLite> submit(Command.Builder draft) {
    draft.getFileBatch().getCommandsList().forEach(it -> noteFourthCopy(it.getMoveCopies()));
    return CompletableFuture.completedFuture(
        draft.hasSetCopysets() && !hasCopysets
            ? null
            : CatalogChange.of(draft.build()).applyTo(state));
  }

  @Override
  public CompletableFuture<Void> confirm() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public VoterSet roster() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Long> termOf(Address member) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> changeMembers(List<Address> expected, List<Address> members) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    repair.close();
  }

  /** Repair lists more than three only when it adds one that it has not read. */
  private void noteFourthCopy(MoveCopies move) {
    if (move.getNodesCount() > RepairPlanner.COPIES) {
      fetches.noteUnread(SegmentId.of(move.getSegment()), move.getNodesList().getLast());
    }
  }

  private void await(BooleanSupplier done) throws InterruptedException {
    for (long start = time.nanos(); !done.getAsBoolean(); repair.secondHasPassed()) {
      time.sleep(SECOND);
      if (time.since(start).toHours() > 24) {
        throw new AssertionError("repair does not come to rest: " + repair.missing());
      }
    }
  }
}
