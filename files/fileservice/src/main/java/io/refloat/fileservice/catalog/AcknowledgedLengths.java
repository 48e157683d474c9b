package io.refloat.fileservice.catalog;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.CatalogWire;
import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.NodeTable;
import io.refloat.fileservice.catalog.state.StoredSegment.Open;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.HeldCopy;
import io.refloat.protocol.files.LengthList;
import io.refloat.protocol.files.LengthsGrpc;
import io.refloat.protocol.files.NodeHeartbeat;
import io.refloat.protocol.files.NodeHeartbeatReply;
import io.refloat.protocol.files.RecallRequest;
import io.refloat.protocol.files.group.Command;
import io.refloat.protocol.files.group.RecordAcknowledged;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Records how much of each open segment has been acknowledged, so that copies which all went back
 * in time do not pass for a shorter log. File nodes report that in their heartbeats, and one
 * command records it for all logs. No append waits for this. The reasons and the cost are in
 * journal/bugs/two-old-disks-look-like-a-shorter-log.md.
 */
final class AcknowledgedLengths {
  /**
   * This, the writer's 50 ms and a report make a quarter of a second. It is just under the time
   * between Raft's heartbeats, so that each command takes the place of one.
   */
  private static final long SHORTEST_GAP_MILLIS = 120;

  /** Nodes report a sixth of the gap before each command, so all of them wake the leader once. */
  private static final int LEADS_IN_A_GAP = 6;

  private static final long LONGEST_GAP_MILLIS = 500;

  /** All file nodes together report this often, at most, unless their heartbeats alone are more. */
  private static final int REPORTS_A_SECOND = 4_000;

  /** Well within the limit on a command's size. */
  private static final int MOST_IN_A_COMMAND = 20_000;

  private final CatalogLeadership leadership;
  private final SequencedMap<SegmentId, Long> unrecorded = new LinkedHashMap<>();

  private final Environment environment;
  private final long startNanos;
  private final Network network;
  private final Timeouts timeouts;

  /** What each member keeps and need not, which it is told when it is next asked. */
  private final Map<Address, List<HeldCopy>> settledAt = new ConcurrentHashMap<>();

  private volatile KeeperRing keepers;
  private volatile OptionalLong uncommittedSinceNanos = OptionalLong.empty();
  private volatile long tickedNanos;
  private volatile long interruptedNanos;
  private volatile boolean isResting;
  private volatile boolean closed;

  AcknowledgedLengths(
      CatalogLeadership leadership, Timeouts timeouts, Network network, Environment environment) {
    this.timeouts = timeouts;
    this.network = network;
    this.keepers = KeeperRing.of(leadership.state().nodes(), leadership.roster());
    this.tickedNanos = environment.nanos();
    this.interruptedNanos = tickedNanos;
    this.leadership = leadership;
    this.environment = environment;
    this.startNanos = environment.nanos();
    environment.start("catalog-acknowledged", this::recordUntilClosed);
  }

  /** The time between two commands, and between two reports of a node, while there is news. */
  private Duration gap() {
    long millis = leadership.state().nodes().all().size() * 1_000L / REPORTS_A_SECOND;
    return Duration.ofMillis(Math.clamp(millis, SHORTEST_GAP_MILLIS, LONGEST_GAP_MILLIS));
  }

  /** Until the next moment that lies {@code before} a command. */
  private Duration untilNext(Duration before) {
    long gap = gap().toNanos();
    return Duration.ofNanos(gap - environment.since(startNanos).plus(before).toNanos() % gap);
  }

  /** Takes a heartbeat's lengths, and fills in what its reply says of them. */
  void answer(NodeHeartbeat heartbeat, NodeHeartbeatReply.Builder reply) {
    String node = heartbeat.getNode().getName();
    reply
        .setReportGapMillis((int) gap().toMillis())
        .setNextReportMillis((int) untilNext(gap().dividedBy(LEADS_IN_A_GAP)).toMillis() + 1)
        .setRecordingLate(isLate())
        .addAllRecorded(heard(node, heartbeat.getAcknowledgedList()));
    KeeperRing ring = keepers;
    if (ring.hash() != heartbeat.getKnownKeepers()) {
      reply.addAllKeepers(ring.keepersOf(node)).setKeepersHash(ring.hash());
    }
  }

  /** Whether recording has lately been held up, so that keepers may not have reported all yet. */
  boolean mayLag() {
    return hasPaused() || environment.since(interruptedNanos).compareTo(timeouts.silence()) < 0;
  }

  /** Called at each of the leader's ticks. */
  void tick() {
    if (hasPaused()) {
      interruptedNanos = environment.nanos();
    }
    tickedNanos = environment.nanos();
    NodeTable nodes = leadership.state().nodes();
    if (keepers.hash() != KeeperRing.hashOf(nodes, leadership.roster())) {
      keepers = KeeperRing.of(nodes, leadership.roster());
    }
  }

  /** Members send no heartbeats, so they are asked for what they keep. Never blocks. */
  void recallFromMembers() {

    for (Address member : leadership.roster().everyone()) {
      var request =
          RecallRequest.newBuilder().addAllRecorded(settledAt.getOrDefault(member, List.of()));
      network
          .call(member, LengthsGrpc.getRecallMethod(), request.build(), timeouts.late())
          .thenAccept(kept -> settledAt.put(member, heard(kept)));
    }
  }

  private boolean hasPaused() {
    return environment.since(tickedNanos).compareTo(NodeLiveness.TICK.multipliedBy(2)) > 0;
  }

  void close() {
    closed = true;
  }

  /**
   * Returns those of the reports that need not be made again. The node repeats the others, so
   * neither a failed command nor a change of leader loses one. For any thread.
   */
  List<HeldCopy> heard(String node, List<HeldCopy> reports) {
    Namespace namespace = leadership.state().namespace();
    var settled = new ArrayList<HeldCopy>();
    for (HeldCopy report : reports) {
      SegmentId id = SegmentId.of(report.getSegment());
      long length = CatalogWire.length(report.getLength());
      switch (namespace.segment(id)) {
        case Open open when open.acknowledged() < length || !open.keepers().isEmpty() ->
            remember(id, length);
        case Open _, Sealed _ -> settled.add(report);
        case null -> {
          // A leader that has been deposed may never have heard of it.
          if (namespace.isGarbage(id)) {
            settled.add(report);
          }
        }
      }
    }
    // Only now, since a seal may have come meanwhile. Such a node must remember until it is asked.
    settled.removeIf(
        it -> leadership.state().unheard().contains(SegmentId.of(it.getSegment()), node));
    return settled;
  }

  /** The same, from one who holds no copies. */
  List<HeldCopy> heard(LengthList reports) {
    return heard("", reports.getSegmentsList());
  }

  private void recordUntilClosed() {
    try {
      while (!closed) {
        restIfStarved();
        environment.sleep(untilNext(Duration.ZERO));
        RecordAcknowledged batch = takeOldest();
        if (batch.getSegmentsCount() > 0) {
          record(batch);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A starved catalog is late anyway, so it says so, and lets the keepers cover for it. */
  private void restIfStarved() throws InterruptedException {
    isResting = environment.isStarved();
    if (isResting) {
      interruptedNanos = environment.nanos();
      environment.sleep(Duration.ofMillis(LONGEST_GAP_MILLIS));
    }
  }

  private void record(RecordAcknowledged batch) {
    long since = uncommittedSinceNanos.orElse(environment.nanos());
    uncommittedSinceNanos = OptionalLong.of(since);
    CompletableFuture<?> logged =
        leadership.submit(Command.newBuilder().setRecordAcknowledged(batch));
    if (logged.handle((_, failure) -> failure == null).join()) {
      uncommittedSinceNanos = OptionalLong.empty();
    }
    if (environment.since(since).compareTo(NodeLiveness.TICK) > 0) {
      interruptedNanos = environment.nanos();
    }
  }

  private boolean isLate() {
    long now = environment.nanos();
    return isResting || now - uncommittedSinceNanos.orElse(now) > gap().toNanos() / 2;
  }

  private synchronized void remember(SegmentId id, long length) {
    unrecorded.merge(id, length, Math::max);
  }

  private synchronized RecordAcknowledged takeOldest() {
    var batch = RecordAcknowledged.newBuilder();
    while (!unrecorded.isEmpty() && batch.getSegmentsCount() < MOST_IN_A_COMMAND) {
      Map.Entry<SegmentId, Long> oldest = unrecorded.pollFirstEntry();
      batch.addSegmentsBuilder().setSegment(oldest.getKey().toProto()).setLength(oldest.getValue());
    }
    return batch.build();
  }
}
