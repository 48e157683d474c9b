package io.refloat.coordinator.balancing;

import static java.util.Comparator.comparingLong;

import io.refloat.coordinator.balancing.Examination.Finding;
import io.refloat.coordinator.balancing.Examination.Verdict;
import io.refloat.coordinator.balancing.SpeedHistory.Standing;
import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.detection.Laggards;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.environment.Backoff;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which servers are far slower than their peers. Heartbeats tell of waits, and a server that stands
 * out by them is {@linkplain Examination examined}. One that is found slow loses its shards if the
 * balancer is on, and has no part in a recovery or a new table until it has passed an examination
 * under strain. So must one that has joined again, since it may have been evicted for the same
 * trouble. Slowness comes in spells, so one that was emptied is refilled only after a second test,
 * which is the later the more spells it has had. None of this is recorded: a new coordinator is
 * only told who was shunned. It belongs to the core's thread.
 */
final class SlowServers {
  private static final Logger log = LoggerFactory.getLogger(SlowServers.class);

  private static final int PEERS = 3;
  private static final int FEWEST_PEERS = 2;

  /** A whole rack's. */
  private static final int MOST_AT_ONCE = 64;

  /** More would put too much on the rest. One is always allowed. */
  private static final int SERVERS_PER_SLOW_ONE = 4;

  /** Until a slow server is tested, by how often it has been found slow. */
  private static final Backoff UNTIL_TESTED =
      new Backoff(Duration.ofSeconds(10), Duration.ofMinutes(5));

  /** Until a suspect is examined again, by how often that was for nothing. */
  private static final Backoff UNTIL_SUSPECTED =
      new Backoff(Duration.ofMillis(500), Duration.ofSeconds(8));

  /** From the test that ends a spell to the one that lets it be refilled, by its spells. */
  private static final Backoff UNTIL_REFILLED =
      new Backoff(Duration.ofMinutes(1), Duration.ofMinutes(30));

  /** From this share of waiting, it takes the place of one that is only mending. */
  private static final double GRAVE = 0.5;

  /** So it does after so many verdicts in a row, which take longer than a spell. */
  private static final int LASTING = 5;

  private static final Duration FORGIVEN_AFTER = Duration.ofMinutes(10);

  /** After a spell in one rack, one in another is for so long more likely the cluster's noise. */
  private static final Duration NOISY_FOR = Duration.ofMinutes(1);

  private final Term term;
  private final FailureDetector detector;
  private final BooleanSupplier isSettling;
  private final BlamedShards blamed;
  private final Map<String, Long> lastSpellByRack = new HashMap<>();
  private final Map<String, SpeedHistory> byName = new HashMap<>();
  private volatile List<ServerState> slow = List.of();
  private boolean isExamining;
  private boolean isTesting;
  private long lookedNanos;

  /** {@code isSettling} says whether there has just been a recovery. */
  SlowServers(Term term, FailureDetector detector, BooleanSupplier isSettling) {
    this.isSettling = isSettling;
    this.term = term;
    this.detector = detector;
    blamed = new BlamedShards(term.environment());
    lookedNanos = term.nanos();
    term.metrics()
        .gauge(
            "refloat_slow_servers",
            "Servers that are kept free of shards, since they are far slower than their peers.",
            () -> slow.size());
  }

  /** Those whose shards are to go elsewhere. */
  List<ServerState> toEmpty() {
    return slow.stream().filter(it -> historyOf(it).isToBeEmptied).toList();
  }

  boolean isShunned(ServerState server) {
    return detector.isSlow(server.incarnation());
  }

  /** They are shunned at once, since a takeover may be for a recovery, until they are tested. */
  void inherit(ClusterState state, Set<IncarnationId> shunned) {
    List<ServerState> found =
        liveServers(state).stream().filter(it -> shunned.contains(it.incarnation())).toList();
    for (ServerState server : found) {
      historyOf(server).standing = Standing.DISTRUSTED;
      putOffTest(historyOf(server));
    }
    shun(found);
  }

  /** An empty server may pass a test on a saturated machine, so each time it waits for longer. */
  void evicted(ServerState server) {
    SpeedHistory history = historyOf(server);
    boolean isForgiven =
        term.environment().since(history.evictedNanos).compareTo(FORGIVEN_AFTER) > 0;
    history.evictions = isForgiven ? 1 : history.evictions + 1;
    history.evictedNanos = term.nanos();
    history.standing = history.standing == Standing.SLOW ? Standing.SLOW : Standing.DISTRUSTED;
  }

  /** Being empty, it would be the first choice for any shard before the next tick. */
  void joined(ClusterState state, IncarnationId server) {
    if (state.servers().find(server).filter(it -> isSlow(it) || isDistrusted(it)).isPresent()) {
      publish(state, liveServers(state));
    }
  }

  private void putOffTest(SpeedHistory history) {
    int times = history.standing == Standing.UNTESTED ? 1 : history.evictions;
    history.nextNanos = term.nanos() + UNTIL_TESTED.after(times).toNanos() / 2;
  }

  boolean mayBeFilled(ServerState server) {
    SpeedHistory history = byName.get(server.name());
    return history == null || history.standing == Standing.WELL;
  }

  boolean isMending(ServerState server) {
    SpeedHistory history = byName.get(server.name());
    return history != null && history.standing == Standing.MENDING;
  }

  /**
   * Called often.
   *
   * @param isCalm if not, every server has reason to be slow. Only the distrusted are then tested,
   *     since a recovery may be waiting for their room
   * @param mayRefill if not, a server that has joined again needs no test
   */
  void tick(ClusterState state, boolean isCalm, boolean mayRefill) {
    if (term.environment().since(lookedNanos).compareTo(term.timeouts().heartbeat()) < 0) {
      return;
    }
    lookedNanos = term.nanos();
    List<ServerState> live = liveServers(state);
    publish(state, live);
    List<ServerState> inTouch =
        live.stream().filter(it -> !detector.isOutOfReach(it.incarnation())).toList();
    List<ServerState> notSlow = inTouch.stream().filter(it -> !isSlow(it)).toList();
    if (isCalm && !isExamining) {
      isExamining = examine(suspectsAmong(notSlow), notSlow, false);
    }
    if (!isTesting) {
      isTesting =
          examine(
              inTouch.stream()
                  .filter(it -> isCalm || isDistrusted(it))
                  .filter(it -> needsTest(it, mayRefill) && isDue(it))
                  .toList(),
              notSlow,
              true);
    }
  }

  private boolean needsTest(ServerState server, boolean mayRefill) {
    SpeedHistory history = historyOf(server);
    return switch (history.standing) {
      case WELL -> false;
      case UNTESTED -> mayRefill;
      case DISTRUSTED, SLOW -> true;
      case MENDING -> term.nanos() - history.mendedNanos >= 0;
    };
  }

  private List<ServerState> liveServers(ClusterState state) {
    byName.keySet().removeIf(name -> state.servers().named(name).isEmpty());
    var live = new ArrayList<ServerState>();
    for (ServerState server : state.servers().latest()) {
      if (server.stage() == ServerState.Stage.LIVE) {
        live.add(server);
        SpeedHistory history = historyOf(server);
        if (!history.incarnation.equals(server.incarnation())) {
          history.incarnation = server.incarnation();
          if (!isSlow(server) && !isDistrusted(server)) {
            history.standing = Standing.UNTESTED;
          }
          putOffTest(history);
        }
      }
    }
    return live;
  }

  /** The worst first, and never most of them. */
  private List<ServerState> suspectsAmong(List<ServerState> servers) {
    return Laggards.byHeartbeats(servers, detector).stream().filter(this::isDue).toList();
  }

  /** Says whether it has begun. A server that has no peers to be held against needs no test. */
  private boolean examine(List<ServerState> due, List<ServerState> notSlow, boolean underStrain) {
    int most = Math.clamp(notSlow.size() / 2, 1, MOST_AT_ONCE);
    List<ServerState> examined = due.stream().limit(most).toList();
    if (examined.isEmpty()) {
      return false;
    }
    var others = new ArrayList<>(notSlow);
    others.removeAll(examined);
    if (others.size() < FEWEST_PEERS) {
      examined.forEach(server -> historyOf(server).standing = Standing.WELL);
      return false;
    }
    Collections.shuffle(others, term.environment().random());
    List<ServerState> peers = others.stream().limit(PEERS).toList();
    var examination = new Examination(term.environment(), term.network(), underStrain);
    term.inBackground(
        "examine servers",
        () -> examination.of(examined, peers),
        (transaction, answer) -> examined(transaction.state(), answer, underStrain));
    return true;
  }

  private void examined(ClusterState state, CallResult<List<Finding>> answer, boolean underStrain) {
    isTesting &= !underStrain;
    isExamining &= underStrain;
    switch (answer) {
      case CallResult.Failed(Throwable bug) -> log.error("Servers could not be examined", bug);
      case CallResult.Replied(List<Finding> findings) -> {
        List<ServerState> live = liveServers(state);
        for (Finding finding : findings) {
          if (live.contains(finding.server())) {
            take(finding, state.shardsOn(finding.server().incarnation()), underStrain, live);
            publish(state, live);
          }
        }
      }
    }
  }

  private void take(
      Finding finding, Collection<ShardId> shards, boolean underStrain, List<ServerState> live) {
    SpeedHistory history = historyOf(finding.server());
    if (history.standing != Standing.MENDING
        && term.environment().since(history.examinedNanos).compareTo(FORGIVEN_AFTER) > 0) {
      history.timesSlow = 0;
      history.spells = 0;
      history.falseAlarms = 0;
    }
    history.examinedNanos = term.nanos();
    history.slowInARow = finding.verdict() == Verdict.SLOW ? history.slowInARow + 1 : 0;
    boolean wasSlow = history.standing == Standing.SLOW;
    Duration untilNext = UNTIL_SUSPECTED.after(++history.falseAlarms);
    if (finding.verdict() == Verdict.SLOW && !wasSlow && blamed.anyExplains(shards)) {
      log.info("{} is slow, but keeps its shards: one of them has slowed others", finding.server());
    } else if (finding.verdict() == Verdict.SLOW && makeRoomFor(finding, live)) {
      history.spells += wasSlow ? 0 : 1;
      blamed.foundSlow(finding.server().name(), shards);
      history.isToBeEmptied = history.standing != Standing.WELL || isBeyondNoise(finding);
      history.standing = Standing.SLOW;
      if (!wasSlow) {
        lastSpellByRack.put(finding.server().rack(), term.nanos());
      }
      history.falseAlarms = 0;
      untilNext = UNTIL_TESTED.after(++history.timesSlow);
      log.warn(
          "{} is slow, and is to have {}: it kept callers waiting {}% of the time, and its"
              + " peers {}%. It is tested again in {} s",
          finding.server(),
          history.isToBeEmptied ? "no shards" : "no more shards",
          Math.round(100 * finding.waiting()),
          Math.round(100 * finding.waitingForPeers()),
          untilNext.toSeconds());
    } else if (underStrain && finding.verdict() == Verdict.WELL) {
      history.standing = wasSlow && history.isToBeEmptied ? Standing.MENDING : Standing.WELL;
      history.falseAlarms = 0;
      if (history.standing == Standing.MENDING) {
        Duration wait = UNTIL_REFILLED.after(history.spells);
        history.mendedNanos = term.nanos() + wait.toNanos();
        log.info(
            "{} is as quick as its peers again, and is refilled if it still is in {} s",
            finding.server(),
            wait.toSeconds());
      }
    }
    history.nextNanos = term.nanos() + untilNext.toNanos();
  }

  /** Most spells on a noisy cluster, or after a recovery, are over by the first test. */
  private boolean isBeyondNoise(Finding finding) {
    lastSpellByRack.values().removeIf(it -> term.environment().since(it).compareTo(NOISY_FOR) > 0);
    boolean isAlone = lastSpellByRack.keySet().stream().allMatch(finding.server().rack()::equals);
    return !isSettling.getAsBoolean() && (isAlone || finding.waiting() >= GRAVE);
  }

  /**
   * False if too many are kept empty already. That goes by verdicts, and not by who is shunned,
   * which is nobody while too few others answer.
   */
  private boolean makeRoomFor(Finding finding, List<ServerState> live) {
    List<ServerState> emptied = live.stream().filter(it -> isSlow(it) || isMending(it)).toList();
    if (emptied.contains(finding.server())
        || emptied.size() < Math.max(live.size() / SERVERS_PER_SLOW_ONE, 1)) {
      return true;
    }
    if (finding.waiting() < GRAVE && historyOf(finding.server()).slowInARow < LASTING) {
      return false;
    }
    Optional<SpeedHistory> givesWay =
        emptied.stream()
            .filter(this::isMending)
            .map(this::historyOf)
            .min(comparingLong(it -> it.mendedNanos - lookedNanos));
    givesWay.ifPresent(it -> it.standing = Standing.WELL);
    return givesWay.isPresent();
  }

  /**
   * A slow server is better than none, so it is shunned only while enough others are well and not
   * drained. For the distrusted, those must have shards and keep them: when a whole cluster
   * returns, nobody is to blame.
   */
  private void publish(ClusterState state, List<ServerState> live) {
    List<ServerState> found = live.stream().filter(this::isSlow).toList();
    List<ServerState> doubtful =
        live.stream().filter(it -> isSlow(it) || isDistrusted(it)).toList();
    List<ServerState> well =
        live.stream()
            .filter(
                it ->
                    !isSlow(it)
                        && detector.isPresent(it.incarnation())
                        && !detector.isSuspect(it.incarnation())
                        && !state.directives().isDrained(it.name()))
            .toList();
    long serving =
        well.stream()
            .filter(it -> !isDistrusted(it) && !state.shardsOn(it.incarnation()).isEmpty())
            .count();
    slow = well.size() >= FEWEST_PEERS * found.size() ? found : List.of();
    shun(serving >= (long) FEWEST_PEERS * doubtful.size() ? doubtful : slow);
  }

  private void shun(List<ServerState> servers) {
    detector.setSlow(
        servers.stream().collect(Collectors.toMap(ServerState::incarnation, ServerState::address)));
  }

  private SpeedHistory historyOf(ServerState server) {
    return byName.computeIfAbsent(
        server.name(), _ -> new SpeedHistory(server.incarnation(), term.nanos()));
  }

  private boolean isSlow(ServerState server) {
    return historyOf(server).standing == Standing.SLOW;
  }

  private boolean isDistrusted(ServerState server) {
    return historyOf(server).standing == Standing.DISTRUSTED;
  }

  private boolean isDue(ServerState server) {
    return term.nanos() - historyOf(server).nextNanos >= 0;
  }
}
