package io.refloat.server.hosting;

import io.refloat.environment.Environment;
import io.refloat.environment.ResourceUse;
import io.refloat.protocol.control.HeirReport;
import io.refloat.protocol.control.InspectReply;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.server.recovery.ReplaySources;
import io.refloat.storage.ReadTotals;
import io.refloat.storage.SharedStorage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where this server's time went when it last inherited shards, for its log and for whoever inspects
 * it. All that follows a draft or a command without a pause counts as one recovery. Thread-safe.
 */
final class HeirAccount {
  private static final Logger log = LoggerFactory.getLogger(HeirAccount.class);

  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** For so long after the opens, the clients' return is watched. */
  private static final Duration AFTERWARDS = Duration.ofMillis(500);

  private final Environment environment;
  private final SharedStorage storage;

  // Guarded by this. A draft may be for nothing, so it does not replace the last real recovery.
  private @Nullable Recovery current;
  private @Nullable Recovery lastOpened;
  private final InheritanceTimes byOwner;

  private record Reading(long nanos, ResourceUse use, ReadTotals reads) {}

  private final class Recovery {
    final HeirReport.Builder report = HeirReport.newBuilder();
    final Queue<HostedShard> opening = new ArrayDeque<>();
    final CompletableFuture<Reading> begun = readSoon();
    @Nullable CompletableFuture<Reading> opened;
    @Nullable CompletableFuture<Reading> settled;
    long activeNanos;

    boolean hasNoneOpening() {
      while (!opening.isEmpty() && !opening.element().isOpening()) {
        opening.remove();
      }
      return opening.isEmpty();
    }
  }

  HeirAccount(Environment environment, SharedStorage storage) {
    this.environment = environment;
    this.storage = storage;
    byOwner = new InheritanceTimes(environment);
  }

  synchronized void prepared(PrepareRequest request) {
    if (request.getOwner() == 0) {
      return; // a move
    }
    byOwner.prepared(request);
    HeirReport.Builder report = ongoing().report;
    if (request.getOpensCount() > 0) {
      report.setDraftedMicros(environment.wallMicros());
    }
    if (request.hasSealed()) {
      report.setSealedMicros(environment.wallMicros());
    }
  }

  synchronized void told(List<HostedShard> shards) {
    List<HostedShard> orphans = shards.stream().filter(it -> it.assignment().isOrphan()).toList();
    if (!orphans.isEmpty()) {
      ongoing().opening.addAll(orphans);
      orphans.forEach(it -> byOwner.told(it.assignment()));
    }
  }

  /** For a shard that has just begun to serve. */
  synchronized void opened(PendingOpen open, ReplaySources.Share share) {
    Recovery recovery = current;
    if (recovery == null || !open.planned().isOrphan()) {
      return;
    }
    HeirReport.Builder report = recovery.report;
    report
        .setShards(report.getShards() + 1)
        .setEarlyShards(report.getEarlyShards() + (open.isEarly() ? 1 : 0))
        .setFiles(report.getFiles() + open.planned().files().size())
        .setTailBytes(report.getTailBytes() + share.bytes())
        .setLastShard(open.stages().end());
    recovery.activeNanos = environment.nanos();
    lastOpened = recovery;
    byOwner.opened(open, share.bytes(), () -> reportOf(recovery));
    if (recovery.hasNoneOpening()) {
      recovery.opened = readSoon();
      int shards = report.getShards();
      environment.after(AFTERWARDS, () -> settle(recovery, shards));
    }
  }

  /** Puts the figures of what these incarnations left in place of the latest. Blocks briefly. */
  void describe(Collection<Long> dead, Collection<HostedShard> shards, InspectReply.Builder reply) {
    InheritanceTimes.Sum sum;
    synchronized (this) {
      sum = byOwner.sumOf(dead);
    }
    HeirReport whole = sum.whole().get();
    InspectReply times = sum.times();
    reply
        .setInherited(
            times.getInherited().toBuilder()
                .setOpening(whole.getOpening())
                .setAfterwards(whole.getAfterwards()))
        .setToldToOpenMicros(times.getToldToOpenMicros())
        .setTailsReadMicros(times.getTailsReadMicros())
        .setOpenedMicros(times.getOpenedMicros())
        .setAskedMicros(
            shards.stream()
                .filter(it -> sum.shards().contains(it.id()))
                .mapToLong(HostedShard::firstAskedMicros)
                .max()
                .orElse(0));
  }

  /** Empty if it has inherited nothing. Blocks briefly. */
  HeirReport report() {
    Recovery recovery;
    synchronized (this) {
      recovery = lastOpened;
    }
    return recovery == null ? HeirReport.getDefaultInstance() : reportOf(recovery);
  }

  private Recovery ongoing() {
    Recovery recovery = current;
    if (recovery == null
        || (environment.since(recovery.activeNanos).compareTo(PAUSE) > 0
            && recovery.hasNoneOpening())) {
      recovery = new Recovery();
      current = recovery;
    }
    recovery.activeNanos = environment.nanos();
    return recovery;
  }

  private synchronized void settle(Recovery recovery, int shards) {
    if (recovery.report.getShards() == shards) {
      recovery.settled = readSoon();
      environment.start("heir-account", () -> log.info(sentenceOf(reportOf(recovery))));
    }
  }

  private HeirReport reportOf(Recovery recovery) {
    HeirReport.Builder report;
    CompletableFuture<Reading> opened;
    CompletableFuture<Reading> settled;
    synchronized (this) {
      report = recovery.report.clone();
      opened = recovery.opened;
      if (opened == null) {
        return report.build();
      }
      settled = recovery.settled != null ? recovery.settled : readSoon();
    }
    return report
        .setOpening(between(recovery.begun.join(), opened.join()))
        .setAfterwards(between(opened.join(), settled.join()))
        .build();
  }

  /** The kernel's accounts are read beside the recovery, and not in its way. */
  private CompletableFuture<Reading> readSoon() {
    long nanos = environment.nanos();
    ReadTotals reads = storage.readTotals();
    return CompletableFuture.supplyAsync(
        () -> new Reading(nanos, environment.resourceUse(), reads),
        work -> environment.start("heir-account", work));
  }

  private static HeirReport.Use between(Reading from, Reading to) {
    ResourceUse use = to.use().since(from.use());
    ReadTotals reads = to.reads().since(from.reads());
    return HeirReport.Use.newBuilder()
        .setMicros(Math.max(to.nanos() - from.nanos(), 0) / 1_000)
        .setRunningMicros(use.running())
        .setQueuedMicros(use.queued())
        .setMachineUserMicros(use.machineUser())
        .setMachineKernelMicros(use.machineKernel())
        .setMachineDiskMicros(use.machineDisk())
        .setMachineStolenMicros(use.machineStolen())
        .setMachineIdleMicros(use.machineIdle())
        .setReads(reads.reads())
        .setReadBytes(reads.bytes())
        .setReadMicros(reads.nanos() / 1_000)
        .build();
  }

  private static String sentenceOf(HeirReport report) {
    HeirReport.Use use = report.getOpening();
    HeirReport.Stages last = report.getLastShard();
    return ("Inherited %d shards in %d ms, with %d reads of %d KB. Threads ran for %d ms, and waited"
            + " %d ms for a processor. The last shard took %d ms for its manifest, %d for its tail,"
            + " %d in queues, %d to load and %d for its command")
        .formatted(
            report.getShards(),
            use.getMicros() / 1_000,
            use.getReads(),
            use.getReadBytes() >> 10,
            use.getRunningMicros() / 1_000,
            use.getQueuedMicros() / 1_000,
            last.getManifestMicros() / 1_000,
            last.getTailMicros() / 1_000,
            last.getQueuedMicros() / 1_000,
            last.getLoadingMicros() / 1_000,
            last.getCommandMicros() / 1_000);
  }
}
