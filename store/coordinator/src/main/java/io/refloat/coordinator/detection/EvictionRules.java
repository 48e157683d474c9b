package io.refloat.coordinator.detection;

import static io.refloat.coordinator.detection.DeathCause.CANNOT_CLOSE;
import static io.refloat.coordinator.detection.DeathCause.LOG_STALLED;
import static io.refloat.coordinator.detection.DeathCause.LOSES_LARGE_PACKETS;
import static io.refloat.coordinator.detection.DeathCause.NOT_JOINED;
import static io.refloat.coordinator.detection.DeathCause.NO_CATALOG;
import static io.refloat.coordinator.detection.DeathCause.NO_HEARTBEATS;
import static io.refloat.coordinator.detection.DeathCause.SILENT;
import static io.refloat.coordinator.detection.DeathCause.STARVED;
import static io.refloat.coordinator.detection.EvictionRule.Quorum.COORDINATOR;
import static io.refloat.coordinator.detection.EvictionRule.Quorum.HALF;
import static java.util.Objects.requireNonNull;

import io.refloat.coordinator.detection.EvictionRule.Quorum;
import io.refloat.coordinator.detection.EvictionRule.Spread;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.environment.StragglerRule;
import io.refloat.environment.Timeouts;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The table of {@link EvictionRule}s, and how widespread each trouble is. Times are on the {@link
 * FailureDetector}'s clock.
 */
final class EvictionRules {
  private static final double MOST_SLOWDOWN = 3;
  private static final int TICKS_SMOOTHED = 40;

  private final Timeouts timeouts;
  private final Map<IncarnationId, ServerHealth> servers;
  private final List<EvictionRule> fatal;

  /** These keep new shards away from a server, long before they could evict it. */
  private final List<EvictionRule> warnings;

  /**
   * Servers that are lost in the same instant were last heard up to a heartbeat apart. One that has
   * been missing for nearly as long as a dead neighbour goes with it, and its shards do not wait.
   */
  private final EvictionRule silentWithItsRack;

  private final Map<DeathCause, Spread> spreads = new EnumMap<>(DeathCause.class);
  private long clock;
  private long ownUsualDelay;
  private double slowdown = 1;

  /** {@code servers} is a view, which follows their comings and goings. */
  EvictionRules(Timeouts timeouts, Map<IncarnationId, ServerHealth> servers) {
    this.timeouts = timeouts;
    this.servers = servers;
    Duration silence = timeouts.silence();
    fatal =
        List.of(
            symptom(SILENT, silence, HALF),
            symptom(LOG_STALLED, timeouts.stall(), HALF),
            symptom(STARVED, timeouts.stall().plus(silence), HALF),
            symptom(LOSES_LARGE_PACKETS, timeouts.giveUp(), HALF),
            // Only a fence can take the place of a confirmed close, which includes a flush.
            symptom(CANNOT_CLOSE, timeouts.giveUp(), HALF),
            // No client waits for these two. What the server cannot open is given to another.
            symptom(NO_HEARTBEATS, timeouts.giveUp(), HALF),
            symptom(NO_CATALOG, timeouts.giveUp(), HALF),
            // Shards are offline, so in the end even most servers must be given up.
            symptom(SILENT, silence.multipliedBy(3), COORDINATOR),
            symptom(CANNOT_CLOSE, timeouts.lastResort(), COORDINATOR),
            symptom(NOT_JOINED, timeouts.lastResort(), COORDINATOR));
    warnings =
        List.of(
            symptom(LOG_STALLED, Duration.ZERO, HALF),
            symptom(STARVED, timeouts.heartbeat(), HALF),
            symptom(LOSES_LARGE_PACKETS, Duration.ZERO, HALF),
            symptom(NO_CATALOG, timeouts.late(), COORDINATOR));
    silentWithItsRack = symptom(SILENT, silence.multipliedBy(4).dividedBy(5), HALF);
    survey(Duration.ZERO, Duration.ZERO);
  }

  private EvictionRule symptom(DeathCause cause, Duration limit, Quorum quorum) {
    return new EvictionRule(cause, limit, quorum, timeouts.longestGrace());
  }

  /** Moves on to {@code now}, given how long storage has kept the coordinator itself waiting. */
  void assess(Duration ownLogStalled, Duration ownCatalogUnanswered, long now) {
    clock = now;
    survey(ownLogStalled, ownCatalogUnanswered);
    long ownWait = Math.min(ownLogStalled.toNanos(), timeouts.late().toNanos());
    ownUsualDelay += (ownWait - ownUsualDelay) / TICKS_SMOOTHED;
    slowdown = measureSlowdown();
    fatal.forEach(this::assess);
    warnings.forEach(this::assess);
    assess(silentWithItsRack);
  }

  /** See {@link FailureDetector#slowdown}. */
  double slowdown() {
    return slowdown;
  }

  /**
   * Its own log is slow, and a server that it used to reach is heard but cannot be called. If that
   * one's log is about as slow, the fault is more likely in storage.
   */
  boolean suspectsOwnLink() {
    return ownUsualDelay > timeouts.lag().toNanos()
        && servers.values().stream()
            .filter(it -> it.isHeard(clock) && !it.isInTouch(clock) && !it.isOnlyHeard(clock))
            .anyMatch(it -> 4 * it.usualDelay() < ownUsualDelay);
  }

  /**
   * Counts who has each trouble. One that is common excuses those that it could cause, as if the
   * coordinator had them too: nobody can close a shard while storage or the catalog is away.
   */
  private void survey(Duration ownLogStalled, Duration ownCatalogUnanswered) {
    int live = servers.size() - count(NOT_JOINED);
    int heard = live - count(SILENT);
    boolean hearsMost = tally(SILENT, live, heard == 0 && live > 0);
    boolean mostLog = tally(LOG_STALLED, heard, !hearsMost || isLate(ownLogStalled));
    boolean mostHeartbeat = tally(NO_HEARTBEATS, heard, !mostLog);
    boolean mostHaveCatalog = tally(NO_CATALOG, heard, !mostLog || isLate(ownCatalogUnanswered));
    tally(CANNOT_CLOSE, heard, !mostHeartbeat || !mostHaveCatalog);
    tally(STARVED, heard, false);
    tally(LOSES_LARGE_PACKETS, heard, !hearsMost);
    tally(NOT_JOINED, servers.size(), !mostLog);
  }

  private double measureSlowdown() {
    long delay =
        StragglerRule.median(
            servers.values().stream()
                .filter(health -> health.isHeard(clock))
                .mapToLong(ServerHealth::usualDelay));
    return Math.clamp(
        4.0 * Math.max(delay, ownUsualDelay) / timeouts.lag().toNanos(), 1, MOST_SLOWDOWN);
  }

  /** Returns whether the coordinator and half of the servers are free of it. */
  private boolean tally(DeathCause cause, int among, boolean affectsCoordinator) {
    spreads.put(cause, new Spread(count(cause), among, affectsCoordinator));
    return spreadOf(cause).spares(HALF);
  }

  private int count(DeathCause cause) {
    int count = 0;
    for (ServerHealth health : servers.values()) {
      count += health.shows(cause, clock) ? 1 : 0;
    }
    return count;
  }

  Map<IncarnationId, Diagnosis> findDead() {
    var dead = new TreeMap<IncarnationId, Diagnosis>();
    var silentRacks = new HashSet<String>();
    servers.forEach(
        (server, health) -> {
          for (EvictionRule symptom : fatal) {
            if (symptom.blames(health, clock)) {
              dead.putIfAbsent(server, diagnose(health, symptom.cause));
              if (symptom.cause == SILENT) {
                silentRacks.add(health.rack);
              }
            }
          }
        });
    servers.forEach(
        (server, health) -> {
          if (silentRacks.contains(health.rack) && silentWithItsRack.blames(health, clock)) {
            dead.putIfAbsent(server, diagnose(health, SILENT));
          }
        });
    return dead;
  }

  /**
   * Those that have been silent for too long, given that so many others answer. {@link #findDead}
   * cannot tell while those others are still joining, since it does not count them.
   */
  Map<IncarnationId, Diagnosis> findSilentBeside(int answering) {
    int silent = count(SILENT);
    var spread = new Spread(silent, silent + answering, answering == 0);
    var dead = new TreeMap<IncarnationId, Diagnosis>();
    servers.forEach(
        (server, health) -> {
          if (fatal.stream()
              .anyMatch(it -> it.cause == SILENT && it.blamesAmid(spread, health, clock))) {
            dead.put(server, diagnose(health, SILENT, spread));
          }
        });
    return dead;
  }

  private Diagnosis diagnose(ServerHealth health, DeathCause cause) {
    return diagnose(health, cause, spreadOf(cause));
  }

  private Diagnosis diagnose(ServerHealth health, DeathCause cause, Spread spread) {
    Duration lasted = Duration.ofNanos(clock - health.onset(cause));
    return new Diagnosis(
        cause,
        lasted,
        "for %d ms; %d of %d servers are affected"
            .formatted(lasted.toMillis(), spread.affected(), spread.servers()));
  }

  private void assess(EvictionRule symptom) {
    symptom.assess(spreadOf(symptom.cause), slowdown, clock);
  }

  Spread spreadOf(DeathCause cause) {
    return requireNonNull(spreads.get(cause));
  }

  boolean isAiling(ServerHealth health) {
    for (EvictionRule warning : warnings) {
      if (warning.blames(health, clock)) {
        return true;
      }
    }
    return false;
  }

  private boolean isLate(Duration wait) {
    return wait.compareTo(timeouts.late()) >= 0;
  }
}
