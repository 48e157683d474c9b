package io.refloat.fileservice.node;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.lengths.LengthSpreader;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.fileservice.space.NodeSpace;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.LengthList;
import io.refloat.protocol.files.NodeHeartbeat;
import io.refloat.protocol.files.NodeHeartbeatReply;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.storage.StorageException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the catalog that this node is alive, where it is, which copies need repair, and how far the
 * logs on it are acknowledged.
 */
final class FileNodeHeartbeats {
  private static final Logger log = LoggerFactory.getLogger(FileNodeHeartbeats.class);

  static final Duration EVERY = Duration.ofMillis(250);

  /** Any more are left for the next inventory to show. */
  private static final int MAX_UNREPORTED = 10_000;

  private final Environment environment;
  private final Duration patience;
  private final Network network;
  private final CatalogClient catalog;
  private final CopyStore store;
  private final CopyFolder folder;
  private final DiskProbe probe;
  private final Map<SegmentId, Long> unreported = new ConcurrentHashMap<>();
  private final Set<SegmentId> missing = ConcurrentHashMap.newKeySet();
  private boolean bound;
  private ClusterVersion recorded = ClusterVersion.OLDEST_STORED;
  private String namesake = "";
  private final LengthSpreader spreader;
  private final ReportTiming timing;
  private int keepersHash;
  private volatile Disk.Space lastSpace;
  private volatile boolean heard;
  private final Metrics.Counter damaged;

  FileNodeHeartbeats(
      Environment environment,
      Timeouts timeouts,
      Network network,
      CatalogClient catalog,
      CopyStore store,
      CopyFolder folder,
      DiskProbe probe,
      LengthSpreader spreader) {
    this.spreader = spreader;
    this.timing = new ReportTiming(environment, EVERY);
    this.environment = environment;
    this.patience = timeouts.silence();
    this.network = network;
    this.catalog = catalog;
    this.store = store;
    this.folder = folder;
    this.probe = probe;
    this.bound = folder.identity().isPresent();
    lastSpace = folder.disk().measure().space();
    Metrics metrics = environment.metrics();
    metrics.readiness(() -> heard && !probe.isDead());
    metrics.gauge(
        "refloat_disk_dead",
        "1 if this file node's disk has failed or hung for so long that it counts as dead.",
        () -> probe.isDead() ? 1 : 0);
    metrics.gauge(
        "refloat_disk_free_bytes",
        "Free space on this file node's disk.",
        () -> (double) lastSpace.freeBytes());
    metrics.gauge(
        "refloat_disk_size_bytes", "The size of that disk.", () -> (double) lastSpace.totalBytes());
    damaged =
        metrics.counter(
            "refloat_damaged_copies_total", "Copies that were found damaged on this disk.");
  }

  void reportDamage(SegmentId segment, long validLength) {

    if (unreported.size() < MAX_UNREPORTED) {
      if (folder.size(segment) == 0) {
        missing.add(segment);
      }
      unreported.put(segment, validLength);
    }
  }

  /** Beats until the thread is interrupted, and gives {@code pace} the operator's rates. */
  void run(NodeInfo self, RepairThrottle pace) {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        folder.requireNotReplaced(); // ends the process, and with it the tokens of hidden copies
        long start = environment.nanos();
        beat(self, pace);
        timing.rest(store.unrecorded()::takeNews);
        // A turn that took longer was a pause of the process.
        probe.count(Collections.min(List.of(environment.since(start), patience.plus(EVERY))));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Runs until interrupted, on a thread of its own, since a heartbeat may take seconds to fail. */
  void spreadLengths() {
    spreader.run(this::overdueLengths, timing::untilNextLook);
  }

  /** Those that it only keeps for other nodes are theirs to spread. */
  private LengthList overdueLengths() {
    return timing.isCatalogLate()
        ? store.unrecorded().toList(it -> store.live(SegmentId.of(it.getSegment())).isPresent())
        : LengthList.getDefaultInstance();
  }

  private void beat(NodeInfo self, RepairThrottle pace) {
    Map<SegmentId, Long> reports = new HashMap<>(unreported);
    DiskReserve.Reading disk = folder.disk().measureAt(environment.nanos());
    lastSpace = disk.space();
    var heartbeat = NodeHeartbeat.newBuilder().setNode(self);
    heartbeat
        .getNodeBuilder()
        .setWritable(!store.hasFailedLately())
        .setDiskDead(probe.isDead())
        .setTight(disk.room() != DiskSpace.AMPLE)
        .mergeFrom(NodeSpace.encode(disk.room().toSpace(disk.space().totalBytes())));
    reports.forEach((segment, length) -> heartbeat.addDamaged(segment.withLength(length)));
    heartbeat
        .addAllAcknowledged(store.unrecorded().toList().getSegmentsList())
        .setKnownKeepers(keepersHash)
        .setLostBuckets(store.lostBuckets());
    timing.calling();
    try {
      heartbeat.setCatalog(catalog.id(patience));
      bindOnce(new FolderIdentity(self.getName(), heartbeat.getCatalog()));
      network.bindTo(heartbeat.getCatalog());
      recordVersion();
      NodeHeartbeatReply reply =
          catalog.callOften(
              CatalogGrpc.getHeartbeatMethod(), heartbeat.build(), EVERY.multipliedBy(2), patience);
      heard = reply.getNamesake().isEmpty();
      if (heard) {
        pace.follow(reply.getRepair());
        reports.forEach(unreported::remove);
        // One that is not here at all has mostly been moved.
        damaged.add(
            reports.keySet().stream()
                .filter(
                    it -> !reply.getHarmlessList().contains(it.toProto()) && !missing.contains(it))
                .count());
        missing.removeAll(reports.keySet());
        followLengths(reply);
      } else if (!reply.getNamesake().equals(namesake)) {
        log.warn("Cannot join while another {} runs at {}", self.getName(), reply.getNamesake());
      }
      namesake = reply.getNamesake();
    } catch (StorageException e) {
      heard = false;
      log.debug("The catalog did not hear a heartbeat: {}", e.getMessage());
    }
    if (!heard) {
      timing.failed();
    }
  }

  private void followLengths(NodeHeartbeatReply reply) {
    timing.answered(reply);
    store.unrecorded().markRecorded(reply.getRecordedList());
    if (reply.getKeepersCount() > 0) {
      spreader.setKeepers(reply.getKeepersList().stream().map(Address::parse).toList());
      keepersHash = reply.getKeepersHash();
    }
  }

  /** Before the first heartbeat, and so before any copy. A full disk must still serve its reads. */
  private void bindOnce(FolderIdentity identity) {
    try {
      if (!bound) {
        folder.writeIdentity(identity);
        bound = true;
      }
    } catch (IOException e) {
      store.writeFailed(e);
    }
  }

  /** Beside the heartbeats, which must go on to say so if the disk hangs. */
  private void recordVersion() {
    ClusterVersion active = network.version().active().orElse(recorded);
    if (bound && active.isAfter(recorded)) {
      recorded = active;
      environment.startDedicated(
          "record-version",
          () -> {
            try {
              folder.recordClusterVersion();
            } catch (IOException e) {
              // The other nodes still turn an older build away, and the next start tries again.
              log.warn("Cannot record cluster version {}: {}", active, e.toString());
            }
          });
    }
  }
}
