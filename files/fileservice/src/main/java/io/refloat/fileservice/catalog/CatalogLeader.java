package io.refloat.fileservice.catalog;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.fileservice.catalog.batches.FileBatches;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.CatalogWire;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.Usage;
import io.refloat.fileservice.catalog.state.VersionCounter;
import io.refloat.fileservice.copysets.CopysetPlanner;
import io.refloat.fileservice.repair.Repair;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.EndLogsReply;
import io.refloat.protocol.files.EndLogsRequest;
import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.HeldCopy;
import io.refloat.protocol.files.LengthList;
import io.refloat.protocol.files.ListLostReply;
import io.refloat.protocol.files.LocateReply;
import io.refloat.protocol.files.LocateRequest;
import io.refloat.protocol.files.NodeHeartbeat;
import io.refloat.protocol.files.NodeHeartbeatReply;
import io.refloat.protocol.files.NodesReply;
import io.refloat.protocol.files.NodesRequest;
import io.refloat.protocol.files.RepairSettings;
import io.refloat.protocol.files.ReplaceMemberReply;
import io.refloat.protocol.files.ReplaceMemberRequest;
import io.refloat.protocol.files.group.BeginEra;
import io.refloat.protocol.files.group.Command;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the leader does for one term, beside keeping the log: liveness, eras, members and repair.
 */
final class CatalogLeader implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(CatalogLeader.class);

  /** A new catalog's era is drawn from below this, which leaves ten thousand years above. */
  private static final int FIRST_ERAS = 1 << 30;

  private final CatalogLeadership leadership;
  private final Address self;
  private final Duration patience;
  private final ClusterVersion firstVersion;
  private final Environment environment;
  private final Function<Address, CompletableFuture<String>> rackOf;
  private final NodeLiveness liveness;
  private final SupersededNodes superseded;
  private final UncallableNodes uncallable;
  private final long ticksBetweenCalls;
  private final NodeChangeFeed news;
  private final AcknowledgedLengths acknowledged;
  private final FileBatches files;
  private final Repair repair;
  private final List<Metrics.Gauge> gauges;
  private final Network network;
  private volatile boolean bound;
  private volatile boolean closed;

  CatalogLeader(
      CatalogLeadership leadership,
      CatalogSettings settings,
      EraTimer eras,
      Network network,
      Environment environment) {
    this.leadership = leadership;
    this.network = network;
    this.self = settings.address();
    this.firstVersion = settings.firstVersion();
    this.patience = settings.timeouts().storageOutage();
    this.environment = environment;
    this.rackOf =
        member ->
            network
                .call(
                    member,
                    CatalogAdminGrpc.getLocateMethod(),
                    LocateRequest.getDefaultInstance(),
                    settings.timeouts().late())
                .thenApply(LocateReply::getRack)
                .exceptionally(_ -> "");
    this.liveness = new NodeLiveness(leadership, settings.timeouts());
    this.superseded = new SupersededNodes(network, settings.timeouts().late());
    this.uncallable = new UncallableNodes(network, settings.timeouts());
    this.ticksBetweenCalls =
        settings.timeouts().deadDisk().dividedBy(NodeLiveness.TICK)
            / UncallableNodes.ROUNDS_UNTIL_VERDICT;
    this.news = new NodeChangeFeed(leadership.state(), liveness, environment);
    this.acknowledged =
        new AcknowledgedLengths(leadership, settings.timeouts(), network, environment);
    this.files = new FileBatches(leadership, environment);
    this.repair =
        new Repair(
            leadership,
            files,
            self,
            settings.replaceAfter(),
            CopysetPlanner.USUAL_COPYSETS_PER_NODE,
            settings.timeouts(),
            network,
            environment);
    this.gauges = CatalogMetrics.ofLeader(environment.metrics(), leadership.state(), repair);
    bindOnceBegun();
    environment.start("catalog-leader", () -> tickUntilClosed(eras));
  }

  boolean isReady() {
    return leadership.holds() && bound && !oldestVersion().isAfter(clusterVersion());
  }

  private ClusterVersion oldestVersion() {
    return network.version().supported().oldest();
  }

  /** Until then the callers of a catalog that once had this address would be let in. */
  private void bindOnceBegun() {
    if (!bound && leadership.state().namespace().era() > 0) {
      network.bindTo(catalogId());
      bound = true;
    }
  }

  int catalogId() {
    return leadership.state().namespace().firstEra();
  }

  ClusterVersion clusterVersion() {
    return VersionCounter.versionIn(leadership.state());
  }

  MessageLite write(Command.Builder command)
      throws InterruptedException, ExecutionException, TimeoutException {
    return environment.await(leadership.submit(command), patience);
  }

  FileBatches files() {
    return files;
  }

  CatalogState confirmedState() throws InterruptedException, ExecutionException, TimeoutException {
    environment.await(leadership.confirm(), patience);
    return leadership.state();
  }

  NodeHeartbeatReply heartbeat(NodeHeartbeat heartbeat)
      throws InterruptedException, ExecutionException, TimeoutException {
    NodeRecord node = CatalogWire.from(heartbeat.getNode());
    if (heartbeat.getCatalog() != catalogId()) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "file node %s belongs to catalog %d, and this is catalog %d"
                  .formatted(node.name(), heartbeat.getCatalog(), catalogId()))
          .asRuntimeException();
    }
    Optional<Address> namesake =
        superseded.isSuperseded(node, leadership.state().nodes().named(node.name()))
            ? Optional.of(node.address())
            : liveness.namesakeOf(node);
    if (namesake.isPresent()) {
      return NodeHeartbeatReply.newBuilder().setNamesake(namesake.get().toString()).build();
    }
    uncallable.heard(node);
    boolean isUncallable = uncallable.contains(node.name());
    if (isUncallable && !node.diskDead()) {
      repair.heardOf(node.name());
    }
    environment.await(liveness.heard(node, isUncallable), patience);

    var reply =
        NodeHeartbeatReply.newBuilder().setRepair(leadership.state().repairPolicy().toProto());
    if (heartbeat.getLostBuckets() > 0) {
      repair.reportLostBuckets(node, heartbeat.getLostBuckets());
    }
    for (HeldCopy copy : heartbeat.getDamagedList()) {
      if (!repair.reportDamage(node.name(), copy)) {
        reply.addHarmless(copy.getSegment());
      }
    }
    acknowledged.answer(heartbeat, reply);
    return reply.build();
  }

  LengthList reportLengths(LengthList lengths) {
    return LengthList.newBuilder().addAllSegments(acknowledged.heard(lengths)).build();
  }

  EndLogsReply endLogs(EndLogsRequest request)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (request.getPartsList().stream()
        .flatMap(part -> part.getSeal().getSegmentsList().stream())
        .anyMatch(seal -> seal.getUnheardCount() > 0)) {
      repair.expectRecovery();
    }
    var reply = (EndLogsReply) write(Command.newBuilder().setEndLogs(request));
    return EndLogsReply.newBuilder()
        .addAllEntries(reply.getEntriesList().stream().map(this::forSealer).toList())
        .build();
  }

  /** Says of a log whether its recorded lengths may be behind what other nodes know. */
  EntryReply forSealer(EntryReply entry) {
    return entry.hasLog() && acknowledged.mayLag()
        ? entry.toBuilder().setLog(entry.getLog().toBuilder().setLengthsMayLag(true)).build()
        : entry;
  }

  NodesReply nodes(NodesRequest request, Duration wait)
      throws InterruptedException, ExecutionException, TimeoutException {
    news.await(request, wait);
    confirmedState();
    return news.replyTo(request);
  }

  CatalogStatus status() throws InterruptedException, ExecutionException, TimeoutException {
    var status = CatalogStatus.newBuilder();
    for (var member : leadership.roster().everyone().stream().map(this::describe).toList()) {
      status.addMembers(environment.await(member, patience));
    }
    CatalogState state = confirmedState();
    for (NodeRecord node : state.nodes().all()) {
      Usage usage = state.namespace().usageOf(node.name());
      status.addFileNodes(CatalogWire.of(node));
      status.addUsageBuilder().setCopies(usage.copies()).setBytes(usage.bytes());
    }
    Repair.Progress progress = environment.await(repair.progress(), patience);
    return status
        .setNames(state.namespace().size())
        .setUnderReplicated(progress.missing().segments())
        .setRepair(repair.describe(progress.missing()))
        .setSurveying(progress.surveying())
        .build();
  }

  ListLostReply listLost(String after, int limit)
      throws InterruptedException, ExecutionException, TimeoutException {
    confirmedState();
    return repair.listLost(after, limit);
  }

  RepairSettings setRepair(RepairSettings change)
      throws InterruptedException, ExecutionException, TimeoutException {
    write(Command.newBuilder().setSetRepair(change));
    log.info("The operator has set {}", leadership.state().repairPolicy());
    return repair.settings();
  }

  ReplaceMemberReply replace(ReplaceMemberRequest request)
      throws InterruptedException, ExecutionException, TimeoutException {
    var change =
        new MembershipChange(
            leadership.roster().members(),
            request.getLeavingList().stream().map(Address::parse).toList(),
            request.getJoiningList().stream().map(Address::parse).toList());
    for (Address member : change.mustBeRunning()) {
      requireRunning(member);
    }
    // A repeated request changes nothing here, but still waits for the first to be committed.
    environment.await(leadership.changeMembers(change.before(), change.after()), patience);
    return ReplaceMemberReply.getDefaultInstance();
  }

  @Override
  public void close() {
    closed = true;
    gauges.forEach(Metrics.Gauge::remove);
    news.close();
    acknowledged.close();
    repair.close();
  }

  private void requireRunning(Address member) throws InterruptedException, TimeoutException {
    try {
      environment.await(leadership.termOf(member), patience);
    } catch (ExecutionException e) {
      Status refusal = Status.fromThrowable(e);
      if (refusal.getCode() == Status.Code.INVALID_ARGUMENT) {
        throw new IllegalArgumentException(refusal.getDescription(), e);
      }
      throw new TimeoutException("no catalog member is running at " + member);
    }
  }

  private CompletableFuture<CatalogStatus.Member> describe(Address member) {
    var described =
        CatalogStatus.Member.newBuilder()
            .setAddress(member.toString())
            .setLeader(member.equals(self));
    return leadership
        .termOf(member)
        .thenCompose(_ -> rackOf.apply(member))
        .handle(
            (rack, failure) ->
                (failure == null ? described.setAlive(true).setRack(rack) : described).build());
  }

  /**
   * A running cluster of an older version turns this build's members away. So one that this build
   * leads was stopped, and most of its members have been replaced.
   */
  private void raiseVersion(ClusterVersion least) {
    for (Command.Builder rise : VersionCounter.risesTo(least, leadership.state())) {
      var _ = leadership.submit(rise); // the next tick repeats what has failed
    }
  }

  private void tickUntilClosed(EraTimer eras) {
    try {
      for (long ticks = 1; !closed; ticks++) {
        int era = leadership.state().namespace().era();
        raiseVersion(era == 0 ? firstVersion : oldestVersion());
        if (era == 0 || eras.takeIfDue(era)) {
          int next = era == 0 ? environment.random().nextInt(1, FIRST_ERAS) : era + 1;
          var begin = BeginEra.newBuilder().setExpected(era).setEra(next);
          leadership.submit(Command.newBuilder().setBeginEra(begin)).thenRun(this::bindOnceBegun);
        }
        if (ticks % NodeLiveness.TICKS_A_SECOND == 1) {
          acknowledged.recallFromMembers();
        }
        environment.sleep(NodeLiveness.TICK);
        bindOnceBegun();
        acknowledged.tick();
        liveness.tick(environment.isStarved());
        news.tick();
        if (ticks % ticksBetweenCalls == 0) {
          uncallable.beginRound();
        }

        if (ticks % NodeLiveness.TICKS_A_SECOND == 0) {
          repair.secondHasPassed();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
