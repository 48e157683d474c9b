package io.refloat.server;

import static java.util.Objects.requireNonNull;

import io.refloat.environment.Backoff;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.environment.VersionGate;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Limits;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.ShardLoad;
import io.refloat.server.hosting.FileReports;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShards;
import io.refloat.server.hosting.HostingContext;
import io.refloat.server.lifecycle.Witnesses;
import io.refloat.server.tenants.KnownRules;
import io.refloat.storage.StorageProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Tells the coordinator that an incarnation lives. Load must not pass for death, so this has a
 * thread of its own, joins no queue, and does not wait for one answer before it sends the next.
 */
final class ServerHeartbeats {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(20);

  private final long incarnation;
  private final ActiveCoordinator coordinator;
  private final HostingContext host;
  private final HostedShards shards;
  private final StorageProbe probe;
  private final VersionGate version;
  private final Witnesses witnesses;
  private final KnownRules rules;
  private final Environment environment;
  private final Timeouts timeouts;
  private final AtomicReference<List<ShardLoad>> loads = new AtomicReference<>(List.of());
  private volatile long loadsReportedNanos;
  private volatile long answeredNanos;
  private volatile boolean isAnchorAwaited;

  ServerHeartbeats(
      long incarnation,
      ActiveCoordinator coordinator,
      HostingContext host,
      HostedShards shards,
      StorageProbe probe,
      VersionGate version,
      Witnesses witnesses,
      KnownRules rules,
      Timeouts timeouts) {
    this.version = version;
    this.incarnation = incarnation;
    this.coordinator = coordinator;
    this.host = host;
    this.shards = shards;
    this.probe = probe;
    this.witnesses = witnesses;
    this.rules = rules;
    this.timeouts = timeouts;
    this.environment = host.lifetime().environment();
    this.loadsReportedNanos = environment.nanos();
    this.answeredNanos = loadsReportedNanos;
  }

  /**
   * Whether neither a coordinator nor the log has answered for so long that the server has probably
   * been replaced, with no way to find out. For any thread.
   */
  boolean isCutOff() {
    long limit = timeouts.silence().toNanos();
    return environment.nanos() - answeredNanos > limit && host.log().nanosSinceProven() > limit;
  }

  void beatUntilOver() throws InterruptedException {
    Duration overslept = Duration.ZERO;
    var untilAnchored = new Backoff(FIRST_PAUSE, timeouts.heartbeat());
    for (long beat = 1; !host.lifetime().isOver(); beat++) {
      long sentMicros = ProcessClocks.monotonicMicros(environment);
      long sentNanos = environment.nanos();
      var request =
          HeartbeatRequest.newBuilder()
              .setIncarnation(incarnation)
              .setOversleptMillis(saturated(overslept.toMillis()))
              .setLogEditsEnd(host.log().editsEnd())
              .setHighestEpoch(shards.highestEpoch())
              .setClock(host.clock().report())
              .setLogStalledMillis(saturated(host.log().stalledFor().toMillis()))
              .setCatalogUnansweredMillis(saturated(probe.unansweredFor().toMillis()));
      request.setRules(rules.stamp());
      if (beat % Limits.BEATS_PER_LOAD_REPORT == 0) {
        // Elsewhere, since it takes locks that busy requests hold.
        environment.start("measure-loads", () -> loads.set(measureLoads()));
      }
      request.addAllLoads(requireNonNull(loads.getAndSet(List.of())));
      HeartbeatRequest built = request.build();
      FileReports reports = host.reports();
      HeartbeatRequest first = reports.withRepeats(built);
      coordinator
          .callAfresh(
              MembershipGrpc.getHeartbeatMethod(),
              () -> reports.withRepeats(built),
              timeouts.silence())
          .thenAccept(
              reply -> {
                witnesses.told(sentMicros, reply.getTime());
                isAnchorAwaited = reply.hasTime() && !request.getClock().hasOffset();
                if (reply.getDismissed()) {
                  host.lifetime().end("the coordinator has declared it dead");
                }
                follow(new ClusterVersion(reply.getClusterVersion()));
                if (reply.hasRules()) {
                  rules.learn(reply.getRules());
                }
                answeredNanos = environment.nanos();
                reports.settledBefore(sentNanos - timeouts.late().toNanos(), first, reply);
              });
      long asleepNanos = environment.nanos();
      Duration pause = untilAnchored.after(saturated(beat));
      environment.sleep(pause);
      // It gets no shards until it has been told its anchor, and has shown it.
      if (!isAnchorAwaited && pause.compareTo(timeouts.heartbeat()) < 0) {
        environment.sleep(timeouts.heartbeat().minus(pause));
        pause = timeouts.heartbeat();
      }
      overslept = environment.since(asleepNanos).minus(pause);
    }
  }

  /** A server of an older build may have joined just as an upgrade was being finalized. */
  private void follow(ClusterVersion active) {
    if (!version.learn(active) && active.isAfter(version.supported().newest())) {
      host.lifetime().end(version.supported().mismatch("this server", active));
    }
  }

  private List<ShardLoad> measureLoads() {
    var measured = new ArrayList<ShardLoad>();
    long millis = Math.max(environment.since(loadsReportedNanos).toMillis(), 1);
    loadsReportedNanos = environment.nanos();
    for (HostedShard shard : shards.all()) {
      measured.add(
          ShardLoad.newBuilder()
              .setShardId(shard.id().value())
              .setTableId(shard.table())
              .setRequestsPerSecond(
                  saturated(Math.ceilDiv(shard.takeRequestCount() * 1000, millis)))
              .setUnflushedBytes(shard.ledger().unrecordedBytes())
              .build());
    }
    return measured;
  }

  private static int saturated(long value) {
    return Math.clamp(value, 0, Integer.MAX_VALUE);
  }
}
