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

import com.google.common.collect.Maps;
import io.refloat.coordinator.detection.EvictionRule.Quorum;
import io.refloat.coordinator.detection.EvictionRule.Spread;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import io.refloat.environment.StragglerRule;
import io.refloat.environment.Timeouts;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Judges servers by a table of {@link EvictionRule}s. It does no I/O, and learns the time from
 * {@link #tick}. Its clock hardly moves while the coordinator is paused, so that is held against
 * nobody.
 */
public final class FailureDetector {
  /** How often {@link #tick} should be called. */
  public static final Duration TICK = Duration.ofMillis(50);

  private static final int MOST_TICKS_AT_ONCE = 4;
  private static final double MOST_SLOWDOWN = 3;
  private static final int TICKS_SMOOTHED = 40;

  private final Timeouts timeouts;
  private final List<EvictionRule> fatal;

  /** These keep new shards away from a server, long before they could evict it. */
  private final List<EvictionRule> warnings;

  /**
   * Servers that are lost in the same instant were last heard up to a heartbeat apart. One that has
   * been missing for nearly as long as a dead neighbour goes with it, and its shards do not wait.
   */
  private final EvictionRule silentWithItsRack;

  private final IsolationCheck isolation;
  private final Map<IncarnationId, ServerHealth> servers = new TreeMap<>();
  private final Map<ShardId, IncarnationId> closers = new HashMap<>();
  private final Map<DeathCause, Spread> spreads = new EnumMap<>(DeathCause.class);
  private Set<IncarnationId> suspected = Set.of();
  private long lastTickNanos;
  private long clock;
  private long ownUsualDelay;

  /** When the term began, or the coordinator last woke from a pause. */
  private long watchingSince;

  private double slowdown = 1;

  /** What a tick has found: who is dead, and whether another coordinator would do better. */
  record Verdict(Map<IncarnationId, Diagnosis> dead, boolean cutOff) {}

  record Diagnosis(DeathCause cause, Duration lasted, String evidence) {}

  public FailureDetector(Timeouts timeouts, long nowNanos) {
    this.timeouts = timeouts;
    lastTickNanos = nowNanos;
    isolation = new IsolationCheck(timeouts);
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

  /** Expects a first heartbeat from a server that has just joined. */
  void expect(IncarnationId server, String rack) {
    if (servers.putIfAbsent(server, new ServerHealth(rack, true, timeouts, clock)) == null) {
      isolation.heardJoiningServer(clock);
    }
  }

  /** Begins to watch a live server, and says whether it is new here. */
  public boolean watch(IncarnationId server, String rack) {
    boolean isNew = !isWatched(server);
    if (isNew) {
      servers.put(server, new ServerHealth(rack, false, timeouts, clock));
    }
    return isNew;
  }

  public void forget(IncarnationId server) {
    isolation.serverDied();
    servers.remove(server);
  }

  /** It has answered the coordinator's own call. */
  void answered(IncarnationId server) {
    update(server, health -> health.answered(clock));
  }

  /**
   * Says whether the last call to it found no connection, or was one of many that failed. That
   * proves nothing, but it may be dying, or behind a firewall. Whatever its heartbeats say, it
   * could not be told of a shard.
   */
  void setHungUp(IncarnationId server, boolean hungUp) {
    update(server, health -> health.setHungUp(hungUp, clock));
  }

  /**
   * It says how long its oldest append has waited, how overdue the catalog's answer is, and how
   * late it woke.
   */
  public void heartbeat(
      IncarnationId server, Duration logStalled, Duration catalogUnanswered, Duration overslept) {
    if (servers.containsKey(server) && !isWatched(server)) {
      isolation.heardJoiningServer(clock);
    }
    update(server, health -> health.heartbeat(logStalled, catalogUnanswered, overslept, clock));
  }

  /** Says that a padded call was answered, or that it was lost and then a small one answered. */
  void setLargeCallLost(IncarnationId server, boolean lost) {
    update(server, health -> health.setLargeCallLost(lost, clock));
  }

  /** Says which servers are in a rack or on a machine that has fallen silent. */
  void setSuspected(List<IncarnationId> all) {
    suspected = Set.copyOf(all);
  }

  /** Says which server owes a close of this shard now: {@link IncarnationId#NONE} if none does. */
  public void setClosing(ShardId shard, IncarnationId server) {
    IncarnationId before =
        server.equals(IncarnationId.NONE) ? closers.remove(shard) : closers.put(shard, server);
    if (before != null && !before.equals(server)) {
      update(before, health -> health.closed(shard, clock));
    }
    update(server, health -> health.closing(shard, clock));
  }

  /**
   * Whether it has been heard from lately, can be called, and can use storage. Only such servers
   * get work.
   */
  public boolean isResponsive(IncarnationId server) {
    ServerHealth health = servers.get(server);
    return health != null
        && !health.isJoining()
        && health.isHeard(clock)
        && !health.isOutOfReach()
        && !suspected.contains(server)
        && !isAiling(health);
  }

  /** Whether calls to it fail just now, so that it could not be told of a shard. */
  public boolean isOutOfReach(IncarnationId server) {
    ServerHealth health = servers.get(server);
    return health != null && health.isOutOfReach();
  }

  /**
   * Whether its heartbeats come, but calls to it have long failed while those to another do not.
   * One other is enough, since a coordinator that loses most servers gives way long before this.
   */
  boolean isWalledOff(IncarnationId server) {
    ServerHealth health = servers.get(server);
    return health != null
        && health.isHeard(clock)
        && health.hasHungUpFor(timeouts.giveUp(), clock)
        && count(it -> it.isInTouch(clock)) > 0;
  }

  /** Whether it is gone, or well on its way to being declared dead. */
  public boolean isSuspect(IncarnationId server) {
    ServerHealth health = servers.get(server);
    return health == null
        || health.isJoining()
        || health.isLate(clock)
        || suspected.contains(server)
        || isAiling(health);
  }

  /** The live servers whose signs of life are overdue. */
  public Set<IncarnationId> silentServers() {
    return liveServersThat(it -> it.isLate(clock));
  }

  /** The live servers that have not been heard from in this term, and are not overdue yet. */
  public Set<IncarnationId> unconfirmedServers() {
    return liveServersThat(it -> !it.isHeard(clock) && !it.isLate(clock));
  }

  private Set<IncarnationId> liveServersThat(Predicate<ServerHealth> condition) {
    return Set.copyOf(
        Maps.filterValues(servers, it -> !it.isJoining() && condition.test(it)).keySet());
  }

  /**
   * Whether it has been seen alive since the coordinator last began to watch. What arrives just
   * after a pause may have been sent long before.
   */
  boolean wasSeenAlive(IncarnationId server, long nowNanos) {
    ServerHealth health = servers.get(server);
    return health != null
        && !hasPaused(nowNanos)
        && health.onset(SILENT) > watchingSince + timeouts.heartbeat().toNanos();
  }

  private boolean hasPaused(long nowNanos) {
    return isLate(Duration.ofNanos(nowNanos - lastTickNanos));
  }

  public int liveServers() {
    return spreadOf(SILENT).servers();
  }

  /**
   * By how much limits on time are stretched, from 1 to 3. Where the coordinator or the median
   * server keeps waiting for its log or a processor, one of them is always the unluckiest, and
   * evicting it only adds a recovery to the load. A brief stall, such as the loss of a rack brings,
   * stretches nothing.
   */
  public double slowdown() {
    return slowdown;
  }

  /** Whether most servers are kept waiting, as by the backlog after an outage. */
  public boolean isClusterBehind() {
    return slowdown >= 2;
  }

  /** False while any server's failure to do its work is more likely not its own fault. */
  public boolean canBlameServers() {
    return spreadOf(LOG_STALLED).spares(HALF);
  }

  /** Whether any server has lost the catalog, so that it matters if the coordinator has it. */
  boolean isCatalogInQuestion() {
    return spreadOf(NO_CATALOG).affected() > 0;
  }

  /** Moves the clock on, given how long storage has kept the coordinator itself waiting. */
  Verdict tick(long nowNanos, Duration ownLogStalled, Duration ownCatalogUnanswered) {
    clock += Math.min(nowNanos - lastTickNanos, MOST_TICKS_AT_ONCE * TICK.toNanos());
    if (hasPaused(nowNanos)) {
      watchingSince = clock;
    }
    lastTickNanos = nowNanos;
    survey(ownLogStalled, ownCatalogUnanswered);
    long ownWait = Math.min(ownLogStalled.toNanos(), timeouts.late().toNanos());
    ownUsualDelay += (ownWait - ownUsualDelay) / TICKS_SMOOTHED;
    slowdown = measureSlowdown();
    fatal.forEach(this::assess);
    warnings.forEach(this::assess);
    assess(silentWithItsRack);
    int inTouch = count(it -> it.isInTouch(clock));
    int neverReached = count(it -> it.isOnlyHeard(clock));
    return new Verdict(
        findDead(),
        isolation.isCutOff(
            inTouch, neverReached, liveServers(), suspectsOwnLink(), slowdown, clock));
  }

  /**
   * Its own log is slow, and a server that it used to reach is heard but cannot be called. If that
   * one's log is about as slow, the fault is more likely in storage.
   */
  private boolean suspectsOwnLink() {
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
    return count(health -> health.shows(cause, clock));
  }

  private int count(Predicate<ServerHealth> condition) {
    int count = 0;
    for (ServerHealth health : servers.values()) {
      count += condition.test(health) ? 1 : 0;
    }
    return count;
  }

  private Map<IncarnationId, Diagnosis> findDead() {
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
   * Those that have been silent for too long, given that so many others answer. {@link #tick}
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

  private Spread spreadOf(DeathCause cause) {
    return requireNonNull(spreads.get(cause));
  }

  private boolean isAiling(ServerHealth health) {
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

  private boolean isWatched(IncarnationId server) {
    ServerHealth health = servers.get(server);
    return health != null && !health.isJoining();
  }

  private void update(IncarnationId server, Consumer<ServerHealth> news) {
    if (isWatched(server)) {
      news.accept(servers.get(server));
    }
  }
}
