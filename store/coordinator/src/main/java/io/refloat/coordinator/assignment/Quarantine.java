package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterChange.Advance;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.CrashCount;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.procedure.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds servers for the shards that seem to kill whoever has them. Such a shard is tried only on a
 * <em>host</em>: a server that has been set aside, and emptied of other shards if need be.
 *
 * <p>Most suspects are innocent, and were only being opened beside the culprit, or through three
 * power cuts. So they get their share of the servers and are tried many at a time. Each further
 * death makes the groups smaller, until the culprit is alone, and each success makes them larger.
 *
 * <p>A culprit looks just like a shard whose heirs were unlucky, and that one is owed its 60 s. So
 * a suspect that has waited too long for a host is tried beside other shards.
 */
final class Quarantine {
  private static final Logger log = LoggerFactory.getLogger(Quarantine.class);

  /** How many are tried together, by their deaths in quarantine. After these, one at a time. */
  private static final List<Integer> GROUP_SIZES = List.of(64, 8);

  /** Each try leaves a dead log. But once the crashes have been cured, all must soon be back. */
  private static final Backoff BETWEEN_TRIES =
      new Backoff(Duration.ofMillis(50), Duration.ofSeconds(20));

  /** After so many crashes in a row, the last live server's other shards matter more. */
  private static final int CRASHES_TO_SPARE_THE_LAST = 8;

  /** Fewer will do if they came while it was opened, and no other shard has been through them. */
  private static final int CRASHES_OF_A_CULPRIT = ShardState.DEATHS_FOR_QUARANTINE + 2;

  /**
   * A suspect is not tried while this many servers that crashed under it are still down. That is
   * more crashes in a row than chance is likely to bring.
   */
  private static final int MOST_VICTIMS = 13;

  /** No suspect is kept waiting nearly as long. */
  private static final Duration LONGEST_WAIT = Duration.ofDays(100);

  private final Environment environment;
  private final long patienceNanos;
  private final Map<ShardId, Suspect> waiting = new HashMap<>();
  private final NavigableSet<Suspect> inTurn =
      new TreeSet<>(Comparator.comparingInt(Suspect::deaths).thenComparing(Suspect::shard));
  private final Map<ShardId, IncarnationId> onTrial = new HashMap<>();
  private final Set<IncarnationId> hosts = new TreeSet<>();

  /** The hosts that have been empty. Suspects that have opened there since then stay. */
  private final Set<IncarnationId> emptied = new HashSet<>();

  /** How many suspects each living server has been given. */
  private final Map<IncarnationId, Integer> given = new HashMap<>();

  private final List<Suspect> unannounced = new ArrayList<>();
  private IncarnationId lastResort = IncarnationId.NONE;
  private long lastDeathNanos;
  private volatile int count;

  /** {@code deaths} are those while opening it, since it was quarantined for such. */
  private record Suspect(ShardId shard, int deaths, long dueNanos, boolean opens) {}

  Quarantine(Term term) {
    this.environment = term.environment();
    this.patienceNanos = term.timeouts().giveUp().toNanos();
    this.lastDeathNanos = environment.nanos() - LONGEST_WAIT.toNanos();
    term.metrics()
        .gauge(
            "refloat_shards_quarantined",
            "Shards that are kept apart from others, since servers keep crashing under them.",
            () -> count);
  }

  /** Takes note of any shard that has changed. A successor finds the hosts in this way. */
  void follow(ShardState shard) {
    if (shard.phase() != Phase.CLOSED || !shard.isQuarantined()) {
      forget(shard.id());
    }
    if (shard.phase() == Phase.OPENING && shard.isQuarantined()) {
      onTrial.put(shard.id(), shard.server());
      hosts.add(shard.server());
    } else if (shard.phase() == Phase.OPEN && shard.isQuarantined()) {
      hosts.add(shard.server());
    } else if (shard.phase() == Phase.OPENING) {
      release(shard.server()); // no other server was left for it
    }
  }

  /** A quarantined shard is closed, and wants a server. */
  void enqueue(ClusterState state, ShardState shard) {
    CrashCount crashes = shard.assignment().crashes();
    int deaths = Math.max(crashes.whileOpening() - ShardState.DEATHS_FOR_QUARANTINE, 0);
    long since = environment.nanos() - timeSinceFence(state, shard).toNanos();
    long due = since + BETWEEN_TRIES.after(deaths).toNanos();
    var suspect = new Suspect(shard.id(), deaths, due, !crashes.blocksOpening());
    if (waiting.putIfAbsent(shard.id(), suspect) == null) {
      inTurn.add(suspect);
      unannounced.add(suspect);
      if (!state.servers().isLiving(shard.server())) {
        lastDeathNanos += Math.max(since - lastDeathNanos, 0);
      }
    }
  }

  /**
   * How long it has been waiting, under earlier coordinators too. A wrong wall clock only brings a
   * try forward, or begins the wait again.
   */
  private Duration timeSinceFence(ClusterState state, ShardState shard) {
    long now = environment.wallMicros();
    long fenced =
        state.servers().recoveryOf(shard.server()).map(it -> it.times().fenced()).orElse(now);
    return Duration.ofMillis(Math.clamp((now - fenced) / 1_000, 0, LONGEST_WAIT.toMillis()));
  }

  void forget(ShardId shard) {
    onTrial.remove(shard);
    Suspect suspect = waiting.remove(shard);
    if (suspect != null) {
      inTurn.remove(suspect);
    }
  }

  boolean isHost(IncarnationId server) {
    return hosts.contains(server);
  }

  /** Sets hosts aside, and returns the servers that are left for other shards. Those come first. */
  List<ServerState> reserveAmong(ClusterState state, List<ServerState> servers) {
    count = state.quarantined().size();
    for (IncarnationId host : List.copyOf(hosts)) {
      if (!state.servers().isLiving(host)
          || (hosts.size() > count && !onTrial.containsValue(host))) {
        release(host);
      }
    }
    given.keySet().removeIf(server -> count == 0 || !state.servers().isLiving(server));
    if (count == 0) {
      return servers;
    }

    var others = new ArrayList<>(servers.stream().filter(it -> !isHost(it.incarnation())).toList());
    others.sort(emptiestFirst(state));
    long wanted = Math.ceilDiv((long) servers.size() * count, state.shards().size());
    int needed = count < state.shards().size() ? 1 : 0;
    while (hosts.size() < wanted && others.size() > needed && mayHost(state, others.getFirst())) {
      hosts.add(others.removeFirst().incarnation());
    }
    return others.isEmpty() ? servers : others;
  }

  /** A likely culprit's last victim is given some time to come back, empty. */
  private boolean mayHost(ClusterState state, ServerState server) {
    return state.shardsOn(server.incarnation()).isEmpty()
        || (!inTurn.isEmpty()
            && (inTurn.getFirst().deaths() < GROUP_SIZES.size()
                || environment.nanos() - lastDeathNanos >= patienceNanos));
  }

  /** Takes the next step on each host among {@code servers}. */
  void advance(
      Transaction<ClusterState, ClusterChange, Effect> transaction, List<ServerState> servers) {
    announce(transaction);
    if (waiting.isEmpty()) {
      return;
    }
    Set<IncarnationId> trying = new HashSet<>(onTrial.values());
    // A cluster of one server has no other place, ever.
    boolean isAlone = transaction.state().servers().latest().size() == 1;
    long now = environment.nanos();
    for (ServerState server : servers) {
      IncarnationId id = server.incarnation();
      if (!trying.contains(id)
          && (isAlone || (isHost(id) && empty(transaction, id, servers.size() > 1)))) {
        tryNextGroup(transaction, server, suspect -> now - suspect.dueNanos() >= 0);
      }
    }
    placeOverdue(transaction, servers);
  }

  /**
   * Those that have waited long enough for a host go where they can harm fewest. One server is
   * risked at a time, so that many culprits cannot bring down all of them together.
   */
  private void placeOverdue(
      Transaction<ClusterState, ClusterChange, Effect> transaction, List<ServerState> servers) {
    ClusterState state = transaction.state();
    Set<IncarnationId> trying = new HashSet<>(onTrial.values());
    if (waiting.isEmpty() || trying.contains(lastResort)) {
      return;
    }
    Optional<ServerState> emptiest =
        servers.stream().filter(it -> !trying.contains(it.incarnation())).min(emptiestFirst(state));
    // One that is trying another suspect may be about to die.
    boolean isLast =
        state.servers().latest().stream()
                .filter(server -> !server.isDead() && !trying.contains(server.incarnation()))
                .count()
            == 1;
    long now = environment.nanos();
    Predicate<Suspect> mayGo =
        suspect -> isOverdue(suspect, now) && !(isLast && usesUpServers(state, suspect));
    if (emptiest.isPresent() && tryNextGroup(transaction, emptiest.get(), mayGo)) {
      lastResort = emptiest.get().incarnation();
    }
  }

  /** While suspects go on killing hosts, it is not for want of a host that the others wait. */
  private boolean isOverdue(Suspect suspect, long now) {
    return suspect.opens()
        ? now - suspect.dueNanos() >= patienceNanos
        : now - suspect.dueNanos() >= 0 && now - lastDeathNanos >= 2 * patienceNanos;
  }

  /** Whether the last live server must be spared it. */
  private static boolean usesUpServers(ClusterState state, Suspect suspect) {
    boolean isCulprit =
        !suspect.opens() && state.shard(suspect.shard()).assignment().crashes().singledOut();
    return hasKilled(isCulprit ? CRASHES_OF_A_CULPRIT : CRASHES_TO_SPARE_THE_LAST, state, suspect);
  }

  private static boolean hasTooManyVictims(ClusterState state, Suspect suspect) {
    return hasKilled(MOST_VICTIMS, state, suspect)
        && state.servers().latest().stream().filter(ServerState::isDead).count() >= MOST_VICTIMS;
  }

  /** Whether so many servers have crashed under it, and the last has not been restarted. */
  private static boolean hasKilled(int servers, ClusterState state, Suspect suspect) {
    ShardState shard = state.shard(suspect.shard());
    CrashCount crashes = shard.assignment().crashes();
    return (suspect.opens() ? crashes.inARow() : crashes.whileOpening()) >= servers
        && state.servers().latest().stream()
            .anyMatch(server -> server.isDead() && server.incarnation().equals(shard.server()));
  }

  /**
   * Among equals the oldest, so that every empty server gets a turn: one may have a larger heap.
   */
  private static Comparator<ServerState> emptiestFirst(ClusterState state) {
    return Comparator.comparingInt(
            (ServerState server) -> state.shardsOn(server.incarnation()).size())
        .thenComparing(ServerState::incarnation);
  }

  /**
   * Closes a few more of a host's shards, which then open elsewhere, and says whether none is left.
   * These are no procedures, since a recovery must not wait for a lock. Other suspects stay, or two
   * would close each other in turn.
   */
  private boolean empty(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId host,
      boolean thereIsAnother) {
    if (emptied.contains(host)) {
      return true;
    }
    ClusterState state = transaction.state();
    List<ShardState> shards =
        state.shardsOn(host).stream()
            .sorted()
            .map(state::shard)
            .filter(shard -> !shard.isQuarantined())
            .toList();
    if (shards.isEmpty()) {
      emptied.add(host);
      return true;
    }
    long closing = shards.stream().filter(shard -> shard.phase() == Phase.CLOSING).count();
    List<ShardId> next =
        shards.stream()
            .filter(shard -> shard.phase() == Phase.OPEN)
            .limit(Math.max(OperationAdmission.MOST_PER_SERVER - closing, 0))
            .map(ShardState::id)
            .toList();
    if (thereIsAnother && !next.isEmpty()) {
      transaction.change(new ClusterChange.ShardsAdvanced(Advance.CLOSING, next));
    }
    return false;
  }

  /** Returns whether any suspect was ready. */
  private boolean tryNextGroup(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      ServerState host,
      Predicate<Suspect> due) {
    Predicate<Suspect> ready = due.and(suspect -> !hasTooManyVictims(transaction.state(), suspect));
    Optional<Integer> fewest = inTurn.stream().filter(ready).findFirst().map(Suspect::deaths);
    if (fewest.isEmpty()) {
      return false;
    }
    int deaths = fewest.get();
    int survived = given.getOrDefault(host.incarnation(), 0);
    int size = Math.max(deaths < GROUP_SIZES.size() ? GROUP_SIZES.get(deaths) : 1, survived);
    List<ShardId> group =
        inTurn.stream()
            .filter(ready)
            .takeWhile(suspect -> suspect.deaths() == deaths)
            .limit(Math.min(size, Math.ceilDiv(count, Math.max(hosts.size(), 1))))
            .map(Suspect::shard)
            .toList();
    group.forEach(this::forget);
    group.forEach(shard -> onTrial.put(shard, host.incarnation()));
    given.put(host.incarnation(), survived + group.size());
    transaction.change(new ClusterChange.ShardsAssigned(host.incarnation(), group));
    transaction.send(
        new Effect.Start(() -> log.warn("Trying the quarantined {} on {}", group, host)));
    return true;
  }

  /** One line for all, since after a few power cuts every shard may be a suspect. */
  private void announce(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    unannounced.removeIf(suspect -> !waiting.containsKey(suspect.shard()));
    if (!unannounced.isEmpty()) {
      ShardState first = transaction.state().shard(unannounced.getFirst().shard());
      String line =
          "Quarantined %s of table %s at %s, and %d more: %d servers in a row have crashed under it"
              .formatted(
                  first.id(),
                  transaction.state().table(first.table()).name(),
                  first.range().start(),
                  unannounced.size() - 1,
                  first.assignment().crashes().inARow());
      transaction.send(new Effect.Start(() -> log.warn("{}", line)));
      unannounced.clear();
    }
  }

  private void release(IncarnationId host) {
    hosts.remove(host);
    emptied.remove(host);
  }
}
