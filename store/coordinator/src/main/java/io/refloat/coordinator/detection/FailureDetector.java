package io.refloat.coordinator.detection;

import static io.refloat.coordinator.detection.DeathCause.LOG_STALLED;
import static io.refloat.coordinator.detection.DeathCause.NO_CATALOG;
import static io.refloat.coordinator.detection.DeathCause.SILENT;
import static io.refloat.coordinator.detection.EvictionRule.Quorum.HALF;

import com.google.common.collect.Maps;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keeps what is known of each server's health, for the {@link EvictionRules} and for whoever has
 * work to give. It does no I/O, and learns the time from {@link #tick}. Its clock hardly moves
 * while the coordinator is paused, so that is held against nobody.
 */
public final class FailureDetector {
  /** How often {@link #tick} should be called. */
  public static final Duration TICK = Duration.ofMillis(50);

  private static final int MOST_TICKS_AT_ONCE = 4;

  private final Timeouts timeouts;
  private final EvictionRules rules;
  private final IsolationCheck isolation;
  private final Map<IncarnationId, ServerHealth> servers = new TreeMap<>();
  private final Map<ShardId, IncarnationId> closers = new HashMap<>();
  private Set<IncarnationId> suspected = Set.of();
  private Set<IncarnationId> laggards = Set.of();
  private long lastTickNanos;
  private long clock;

  /** When the term began, or the coordinator last woke from a pause. */
  private long watchingSince;

  private volatile Map<IncarnationId, Address> slow = Map.of();

  /** What a tick has found: who is dead, and whether another coordinator would do better. */
  record Verdict(Map<IncarnationId, Diagnosis> dead, boolean cutOff) {}

  public FailureDetector(Timeouts timeouts, long nowNanos) {
    this.timeouts = timeouts;
    lastTickNanos = nowNanos;
    isolation = new IsolationCheck(timeouts);
    rules = new EvictionRules(timeouts, Collections.unmodifiableMap(servers));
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

  /** It has answered, though perhaps by way of a relay. */
  public void heard(IncarnationId server) {
    update(server, health -> health.heard(clock));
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
    return isPresent(server) && !isSlow(server) && !isSuspect(server);
  }

  /** Whether nothing says that it is gone, though it may be slow or ailing. */
  public boolean isPresent(IncarnationId server) {
    ServerHealth health = servers.get(server);
    return health != null
        && !health.isJoining()
        && health.isHeard(clock)
        && !health.isOutOfReach()
        && !suspected.contains(server);
  }

  /** Says which servers are to get no work, since they are far slower than their peers. */
  public void setSlow(Map<IncarnationId, Address> all) {
    slow = all;
  }

  public boolean isSlow(IncarnationId server) {
    return slow.containsKey(server);
  }

  void setLaggards(Set<IncarnationId> all) {
    laggards = all;
  }

  /** Whether a recovery should do without it if it can. See {@link Laggards}. */
  public boolean mayBeSlow(IncarnationId server) {
    return isSlow(server) || laggards.contains(server);
  }

  Set<IncarnationId> slowServers() {
    return slow.keySet();
  }

  /** For any thread. */
  public List<Address> withoutSlow(List<Address> servers) {
    Collection<Address> shunned = slow.values();
    return shunned.isEmpty()
        ? servers
        : servers.stream().filter(it -> !shunned.contains(it)).toList();
  }

  /** How long a server has lately said that it waits for its log or a processor, in nanoseconds. */
  public long usualDelayOf(IncarnationId server) {
    ServerHealth health = servers.get(server);
    return health == null ? 0 : health.usualDelay();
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
        || rules.isAiling(health);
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
    return nowNanos - lastTickNanos >= timeouts.late().toNanos();
  }

  public int liveServers() {
    return rules.spreadOf(SILENT).servers();
  }

  /**
   * By how much limits on time are stretched, from 1 to 3. Where the coordinator or the median
   * server keeps waiting for its log or a processor, one of them is always the unluckiest, and
   * evicting it only adds a recovery to the load. A brief stall, such as the loss of a rack brings,
   * stretches nothing.
   */
  public double slowdown() {
    return rules.slowdown();
  }

  /** Whether most servers are kept waiting, as by the backlog after an outage. */
  public boolean isClusterBehind() {
    return slowdown() >= 2;
  }

  /** False while any server's failure to do its work is more likely not its own fault. */
  public boolean canBlameServers() {
    return rules.spreadOf(LOG_STALLED).spares(HALF);
  }

  /** Whether any server has lost the catalog, so that it matters if the coordinator has it. */
  boolean isCatalogInQuestion() {
    return rules.spreadOf(NO_CATALOG).affected() > 0;
  }

  /** Moves the clock on, given how long storage has kept the coordinator itself waiting. */
  Verdict tick(long nowNanos, Duration ownLogStalled, Duration ownCatalogUnanswered) {
    clock += Math.min(nowNanos - lastTickNanos, MOST_TICKS_AT_ONCE * TICK.toNanos());
    if (hasPaused(nowNanos)) {
      watchingSince = clock;
    }
    lastTickNanos = nowNanos;
    rules.assess(ownLogStalled, ownCatalogUnanswered, clock);
    int inTouch = count(it -> it.isInTouch(clock));
    int neverReached = count(it -> it.isOnlyHeard(clock));
    return new Verdict(
        rules.findDead(),
        isolation.isCutOff(
            inTouch, neverReached, liveServers(), rules.suspectsOwnLink(), slowdown(), clock));
  }

  private int count(Predicate<ServerHealth> condition) {
    int count = 0;
    for (ServerHealth health : servers.values()) {
      count += condition.test(health) ? 1 : 0;
    }
    return count;
  }

  /** See {@link EvictionRules#findSilentBeside}. */
  Map<IncarnationId, Diagnosis> findSilentBeside(int answering) {
    return rules.findSilentBeside(answering);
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
