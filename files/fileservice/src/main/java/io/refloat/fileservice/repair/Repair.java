package io.refloat.fileservice.repair;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.catalog.batches.FileBatches;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.StoredSegment;
import io.refloat.fileservice.catalog.state.StoredSegment.Open;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.HeldCopy;
import io.refloat.protocol.files.ListLostReply;
import io.refloat.protocol.files.RepairSettings;
import io.refloat.protocol.files.RepairStatus;
import io.refloat.protocol.files.Retirement;
import io.refloat.protocol.files.group.Command;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repair for one leader's term. It starts at once, and is soon over once closed. */
public final class Repair implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Repair.class);

  private static final int NAMES_SHOWN = 5;
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final CatalogState state;
  private final Namespace namespace;
  private final FileNodeTracker fleet;
  private final CopyRate rate;
  private final Environment environment;
  private final CatalogLeadership leadership;
  private final DiskBalancer balancer;
  private final LostSegments lost;
  private final RepairScheduler mender;
  private final InventoryChecker inventories;
  private final OpenSegments openSegments;
  private final CopyDeleter garbage;
  private volatile boolean closed;

  /**
   * How much is left to do.
   *
   * @param surveying whether some change has yet to be looked at, so that the count may be too low
   */
  public record Progress(Missing missing, boolean surveying) {}

  /**
   * The segments that have fewer than three sound, live copies, and what they lack together.
   *
   * @param singleCopy how many of them have just one
   * @param unreadable how many have none
   */
  public record Missing(long segments, long copies, long bytes, long singleCopy, long unreadable) {}

  /** A dead node is waited for {@code replaceAfter}, unless the operator has set another time. */
  public Repair(
      CatalogLeadership leadership,
      FileBatches files,
      Address catalog,
      Duration replaceAfter,
      int copysetsPerNode,
      Timeouts timeouts,
      Network network,
      Environment environment) {
    var nodes = new NodeCalls(network, timeouts.diskCall());
    var schedule = new InventorySchedule(replaceAfter, environment);
    var menderHasWork = new Signal(environment);
    this.state = leadership.state();
    this.namespace = state.namespace();
    this.fleet = new FileNodeTracker(leadership, replaceAfter, environment);
    this.rate = new CopyRate(environment);
    this.environment = environment;
    this.leadership = leadership;
    this.balancer = new DiskBalancer(state, schedule.betweenRounds(), environment);
    this.lost = new LostSegments(state);
    this.mender =
        new RepairScheduler(
            namespace,
            fleet,
            new CopysetKeeper(leadership, copysetsPerNode, environment),
            balancer,
            lost,
            new RepairExecutor(leadership, files, nodes, schedule, rate, environment),
            menderHasWork);
    this.inventories = new InventoryChecker(leadership, nodes, schedule, mender, environment);
    this.openSegments =
        new OpenSegments(namespace, fleet, lost, catalog, timeouts, network, environment);
    this.garbage = new CopyDeleter(leadership.state(), nodes);
    namespace.watch(new Changes());
    repeat("repair", Duration.ofMillis(100), menderHasWork, mender::work);
    repeat("inventory", Duration.ofMillis(100), new Signal(environment), inventories::takeDue);
    repeat("surplus", SECOND, new Signal(environment), inventories::deleteSurplus);
    repeat("open-segments", SECOND, new Signal(environment), openSegments::sealStuck);
    repeat(
        "unheard",
        SECOND,
        new Signal(environment),
        new UnheardCopyChecker(leadership, nodes, mender)::askThoseThatAreBack);
    repeat("dead-nodes", SECOND, new Signal(environment), () -> fleet.callTheDead(nodes));
    repeat("garbage", Duration.ofMillis(200), new Signal(environment), garbage::deleteSome);
  }

  /**
   * A node has found that its copy can serve no more than the given length. Returns whether more
   * was counted on, as it is not of a tail that a crash has torn.
   */
  public boolean reportDamage(String node, HeldCopy copy) {
    StoredSegment segment = namespace.segment(SegmentId.of(copy.getSegment()));
    if (segment == null || !segment.nodes().contains(node)) {
      return false;
    }
    return switch (segment) {
      case Open open -> {
        openSegments.sealSoon(open.id());
        mender.suspect(open.id(), node);
        yield copy.getLength() < open.acknowledged();
      }
      case Sealed sealed -> {
        boolean isShort = copy.getLength() < sealed.frames().length();
        if (isShort) {
          mender.suspect(sealed.id(), node);
        }
        yield isShort;
      }
    };
  }

  /** So many folders of copies have been removed from a node's disk since it started. */
  public void reportLostBuckets(NodeRecord node, int count) {
    inventories.schedule().noteLostBuckets(node, count);
  }

  /** A node that counts as dead has given a sign of life, so its copies are not lost. */
  public void heardOf(String node) {
    fleet.heardOf(node);
  }

  /** A log is being sealed without one of its nodes, long before that counts as dead. */
  public void expectRecovery() {
    fleet.expectRecovery();
  }

  /** As repair last saw it. Does not wait, as {@link #progress} does. */
  public Missing missing() {
    return mender.missing();
  }

  /** How fast copies have been made in the last seconds. */
  public long bytesPerSecond() {
    return rate.bytesPerSecond();
  }

  /** The leader calls this once a second by its own ticks, so its pauses do not count. */
  public void secondHasPassed() {
    fleet.countAbsence(SECOND);
    for (NodeRecord node : state.nodes().all()) {
      if (node.retirement() == Retirement.RETIRING
          && namespace.usageOf(node.name()).copies() == 0) {
        log.info("File node {} has retired, and can be switched off", node.name());
        leadership.submit(Command.newBuilder().setFinishRetiring(node.name()));
      }
    }
  }

  public int lostSegments() {
    return lost.count();
  }

  public ListLostReply listLost(String after, int limit) {
    List<String> silent = fleet.current().silent().stream().sorted().toList();
    return lost.list(after, limit).toBuilder().addAllSilent(silent).build();
  }

  /** What balancing has planned, and not yet done. */
  public long bytesToMove() {
    return balancer.bytesToMove();
  }

  /** Those in force, with the wait filled in. */
  public RepairSettings settings() {
    return state.repairPolicy().toProto().toBuilder()
        .setWaitMillis(fleet.waitFor().toMillis())
        .build();
  }

  public RepairStatus describe(Missing missing) {
    return RepairStatus.newBuilder()
        .setCopiesMissing(missing.copies())
        .setBytesMissing(missing.bytes())
        .setSingleCopy(missing.singleCopy())
        .setUnreadable(missing.unreadable())
        .setBytesPerSecond(bytesPerSecond())
        .setBytesToMove(bytesToMove())
        .setLost(lostSegments())
        .addAllFirstLost(
            listLost("", NAMES_SHOWN).getNamesList().stream()
                .map(ListLostReply.Name::getPath)
                .toList())
        .setCopysets(state.copysets().all().size())
        .setSettings(settings())
        .build();
  }

  public CompletableFuture<Progress> progress() {
    // In the order in which work is handed on, so that none is missed between two parts.
    boolean looking = !openSegments.areSettled() || !inventories.areUpToDate();
    return mender
        .progress()
        .thenApply(now -> new Progress(now.missing(), looking || now.surveying()));
  }

  @Override
  public void close() {
    closed = true;
    namespace.watch(null);
  }

  private void repeat(String name, Duration pause, Signal wake, Chore chore) {
    environment.start(
        "catalog-" + name,
        () -> {
          try {
            // A new leader has often been elected for a lost rack, whose fences come first.
            for (wake.await(SECOND); !closed; wake.await(pause)) {
              runLoudly(name, chore);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private static void runLoudly(String name, Chore chore) throws InterruptedException {
    try {
      chore.run();
    } catch (RuntimeException e) {
      log.error("A round of {} failed", name, e);
    }
  }

  private interface Chore {
    void run() throws InterruptedException;
  }

  private final class Changes implements Namespace.Watcher {
    @Override
    public void placed(Sealed segment, boolean doubtful) {
      mender.placed(segment);
      if (doubtful) {
        segment.nodes().forEach(node -> mender.suspect(segment.id(), node));
      }
    }

    @Override
    public void dropped(StoredSegment segment) {
      mender.lookAt(segment.id());
      garbage.add(segment);
    }
  }
}
