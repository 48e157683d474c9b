package io.refloat.coordinator.detection;

import com.google.common.collect.Sets;
import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.waves.WaveSender;
import io.refloat.environment.SilentNodes;
import io.refloat.procedure.Transaction;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Feeds the {@link FailureDetector} during one term, and carries out its verdicts and those of the
 * process's {@link DomainWatch}.
 */
public final class LivenessMonitor {
  private final Term term;
  private final FailureDetector detector;
  private final Evictions evictions;
  private final ClusterTopology topology;
  private final SilenceReporter reporter;
  private final Consumer<Set<String>> prepareForLoss;
  private final Consumer<IncarnationId> fenceAtOnce;
  private Runnable unsubscribe = () -> {};
  private SilentNodes actedOn = SilentNodes.NONE;
  private final Queue<LivenessProbe> unbegun = new ArrayDeque<>();
  private int begunThisTick;
  private long probedNanos;
  private long laggardsDueNanos;
  private long catalogAnsweredNanos;
  private boolean probing;
  private boolean askingCatalog;

  /**
   * @param prepareForLoss is given the addresses of servers whose recovery is likely to follow
   * @param fenceAtOnce is given those of a verdict that other nodes have seconded, and which
   *     therefore holds before its record is durable
   */
  public LivenessMonitor(
      Term term,
      FailureDetector detector,
      Evictions evictions,
      ClusterTopology topology,
      WaveSender waves,
      Consumer<Set<String>> prepareForLoss,
      Consumer<IncarnationId> fenceAtOnce) {
    this.fenceAtOnce = fenceAtOnce;
    this.prepareForLoss = prepareForLoss;
    this.topology = topology;
    this.reporter = new SilenceReporter(term, topology, waves);
    this.term = term;
    this.detector = detector;
    this.evictions = evictions;
    this.probedNanos = term.nanos();
  }

  /** What this process found as a standby holds at once, so no count starts again. */
  public void begin(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    detector.setLaggards(topology.laggards());
    laggardsDueNanos = term.nanos() + term.timeouts().late().toNanos();
    unsubscribe =
        term.silence()
            .subscribe(
                silent -> {
                  term.engine().postAhead(this::actOnSilence);
                  reporter.report(silent);
                });
    if (!term.silence().current().equals(SilentNodes.NONE)) {
      noteSuspects(transaction.state(), term.silence().current());
      // So that the fences need not wait until the deaths have been applied.
      term.engine().postAhead(this::actOnSilence);
      reporter.report(term.silence().current());
    }
  }

  public void end() {
    unsubscribe.run();
  }

  /** It goes by the latest news, so a rack that came back while the core was busy is spared. */
  private void actOnSilence(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    SilentNodes silent = term.silence().current();
    List<ServerState> living = noteSuspects(transaction.state(), silent);
    if (living.isEmpty()) {
      return;
    }
    var why =
        new Diagnosis(
            DeathCause.SILENT,
            term.timeouts().probeInterval().multipliedBy(DomainDetector.ROUNDS_TO_GIVE_UP),
            "with every node of its machine or rack");
    for (IncarnationId server : serversAt(Sets.difference(silent.lost(), actedOn.lost()), living)) {
      evictions.evict(transaction, server, why);
      fenceAtOnce.accept(server);
    }
    actedOn = silent;
  }

  /** Returns the living servers, or none if most are suspected: that is left to slower rules. */
  private List<ServerState> noteSuspects(ClusterState state, SilentNodes silent) {
    List<ServerState> living =
        state.servers().latest().stream().filter(it -> !it.isDead()).toList();
    List<IncarnationId> suspected = serversAt(silent.suspected(), living);
    boolean ailsMost = 2 * suspected.size() > living.size();
    detector.setSuspected(ailsMost ? List.of() : suspected);
    return ailsMost ? List.of() : living;
  }

  private static List<IncarnationId> serversAt(Set<String> addresses, List<ServerState> among) {
    return among.stream()
        .filter(it -> addresses.contains(it.address().toString()))
        .map(ServerState::incarnation)
        .toList();
  }

  /** Follows servers that have joined, become live or died. */
  public void follow(ClusterState state, Set<IncarnationId> changed) {
    if (!changed.isEmpty()) {
      changed.forEach(server -> follow(state, server));
      topology.follow(state);
      beginProbes();
    }
  }

  private void follow(ClusterState state, IncarnationId incarnation) {
    if (!state.servers().isLiving(incarnation)) {
      detector.forget(incarnation);
      return;
    }
    ServerState server = state.servers().get(incarnation);
    if (server.stage() == ServerState.Stage.JOINING) {
      detector.expect(incarnation, server.rack());
    } else if (detector.watch(incarnation, server.rack())) {
      unbegun.add(
          new LivenessProbe(term, detector, evictions, server, () -> prepareForRefusers(state)));
    }
  }

  private void beginProbes() {
    int most = Greetings.atOnce(topology.servers().size());
    for (; begunThisTick < most && !unbegun.isEmpty(); begunThisTick++) {
      unbegun.remove().attend();
    }
  }

  /** All are named, so that a firewall around this coordinator is not taken for many deaths. */
  private void prepareForRefusers(ClusterState state) {
    prepareForLoss.accept(
        state.servers().latest().stream()
            .filter(it -> detector.isOutOfReach(it.incarnation()))
            .map(it -> it.address().toString())
            .collect(Collectors.toSet()));
  }

  public void tick(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    beginProbes();
    begunThisTick = 0;
    topology.setShunned(detector.slowServers());
    findLaggardsIfDue(transaction.state());
    FailureDetector.Verdict verdict =
        detector.tick(term.nanos(), probeOwnLog(transaction), probeOwnCatalog());
    verdict
        .dead()
        .forEach(
            (server, why) -> {
              // Without shards such a server harms nobody, and would only join and be evicted
              // again.
              if (!why.cause().outlastsJoining()
                  || !transaction.state().shardsOn(server).isEmpty()) {
                evictions.evict(transaction, server, why);
              }
            });
    if (verdict.cutOff()) {
      term.engine().resign("it cannot hear, or cannot call, most of the servers");
    }
  }

  /** Not amid a loss, when a command should name the splitters that have been reading ahead. */
  private void findLaggardsIfDue(ClusterState state) {
    if (term.nanos() - laggardsDueNanos >= 0 && term.silence().current().suspected().isEmpty()) {
      laggardsDueNanos = term.nanos() + term.timeouts().heartbeat().toNanos();
      List<ServerState> live =
          state.servers().latest().stream()
              .filter(it -> it.stage() == ServerState.Stage.LIVE)
              .toList();
      topology.setLaggards(Laggards.among(live, detector));
      detector.setLaggards(topology.laggards());
    }
  }

  /** See {@link FailureDetector#findSilentBeside}. */
  public void evictSilent(
      Transaction<ClusterState, ClusterChange, Effect> transaction, int answering) {
    detector
        .findSilentBeside(answering)
        .forEach((server, why) -> evictions.evict(transaction, server, why));
  }

  /**
   * How long the catalog has not answered the coordinator. Evicting a server for want of it helps
   * only if the coordinator can fence that server; until then, there is no need to ask.
   */
  private Duration probeOwnCatalog() {
    if (!detector.isCatalogInQuestion()) {
      catalogAnsweredNanos = term.nanos();
    } else if (!askingCatalog) {
      askCatalog();
    }
    return term.environment().since(catalogAnsweredNanos);
  }

  private void askCatalog() {
    askingCatalog = true;
    term.inBackground(
        "probe the catalog",
        () -> {
          term.storage().probe();
          return true;
        },
        (transaction, answer) -> {
          if (answer instanceof CallResult.Replied) {
            catalogAnsweredNanos = term.nanos();
          }
          transaction.after(term.timeouts().heartbeat(), _ -> askingCatalog = false);
        });
  }

  /** How long the coordinator's own log has been stalled: an effect waits for an append. */
  private Duration probeOwnLog(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    Duration waited = term.environment().since(probedNanos);
    if (probing) {
      return waited;
    }
    if (waited.compareTo(term.timeouts().heartbeat()) > 0) {
      probing = true;
      probedNanos = term.nanos();
      transaction.send(new Effect.Start(() -> probing = false));
    }
    return Duration.ZERO;
  }
}
