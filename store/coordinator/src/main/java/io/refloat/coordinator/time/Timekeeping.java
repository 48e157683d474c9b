package io.refloat.coordinator.time;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RecoveryState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.WitnessRequest;
import io.refloat.storage.ClockReading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings the {@link ClusterClock} the clocks of every kind of node, and records what it decides.
 * Used on the core's thread only.
 */
public final class Timekeeping {
  private final Term term;
  private final Supplier<List<ClockReading>> coordinators;
  private final String machine;
  private final boolean trustClocks;

  /** How many steps each server has heard of, while the latest is under way. */
  private final Map<IncarnationId, Long> stepsKnown = new HashMap<>();

  /** When each live server was last heard, or else first seen. */
  private final Map<IncarnationId, Long> heardNanos = new HashMap<>();

  /** Those that have fallen silent, and whose marks have been asked for since. */
  private final Set<IncarnationId> silent = new HashSet<>();

  private int silencesAwaitingMarks;
  private boolean marksAreOwed;
  private boolean isReadingLastMarks;
  private WitnessChoice witnesses = new WitnessChoice(List.of());
  private int joinsAwaitingMarks;
  private @Nullable ClusterClock clock;
  private long advancedNanos;
  private long storageAskedNanos;
  private long witnessesAskedNanos;

  /**
   * Does nothing until it is begun.
   *
   * @param coordinators the latest readings of their clocks, this one's included
   * @param machine this one's
   */
  public Timekeeping(
      Term term, Supplier<List<ClockReading>> coordinators, String machine, boolean trustClocks) {
    this.machine = machine;
    this.term = term;
    this.coordinators = coordinators;
    this.trustClocks = trustClocks;
  }

  public void begin(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    List<String> earlier =
        transaction.state().servers().latest().stream().map(Timekeeping::machineOf).toList();
    clock =
        new ClusterClock(
            term.environment(),
            term.timeouts(),
            transaction.state().time(),
            machine,
            earlier,
            trustClocks);
    advancedNanos = term.nanos();
    witnessesAskedNanos = advancedNanos;
    witnesses = new WitnessChoice(liveServers(transaction.state()));
    readMarks(transaction);
    askStorage();
  }

  public void tick(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (clock().isUnsettled() || hasPassed(term.timeouts().heartbeat(), advancedNanos)) {
      advance(transaction);
    }
    if (clock().beginsToAwaitMarks()) {
      readMarks(transaction);
    }
    if (clock().wantsLastMarks() && !isReadingLastMarks) {
      readLastMarks();
    }
    Duration betweenAsks = clock().isUnsettled() ? term.timeouts().late() : usualBetweenAsks();
    if (hasPassed(betweenAsks, storageAskedNanos)) {
      askStorage();
    }
  }

  /** Takes in the clocks of a server that has joined. The reply must wait for the log. */
  public ClusterTime joined(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      ServerState server,
      ClockReport report) {
    takeIn(transaction.state(), server, report);
    if (transaction.state().time().runningMicros() == 0) {
      advance(transaction);
    }
    if (report.getClusterMicros() == 0
        && clock().hasTime()
        && !Stakes.in(transaction.state()).ages().isEmpty()) {
      // If this machine was stopped, and all servers have restarted since, only storage knows.
      joinsAwaitingMarks++;
      readMarks(transaction, (_, _) -> joinsAwaitingMarks--);
    }
    return withWitnesses(clock().timeOnceDurable(), server);
  }

  /** Takes in the clocks of a living server, and returns the time to answer it with. */
  public ClusterTime heard(ClusterState state, ServerState server, ClockReport report) {
    takeIn(state, server, report);
    return withWitnesses(clock().time(), server);
  }

  private void takeIn(ClusterState state, ServerState server, ClockReport report) {
    heardNanos.replace(server.incarnation(), term.nanos());
    silent.remove(server.incarnation());
    if (report.getWallMicros() != 0) {
      clock().heard(server.name(), server.address().host(), server.rack(), report);
    }
    if (state.time().steps().isUnderWay()) {
      stepsKnown.put(server.incarnation(), report.getSteps());
    }
  }

  /** What this coordinator tells a server that asks it to confirm the time. No time is a veto. */
  public ClockReport report(
      Transaction<ClusterState, ClusterChange, Effect> transaction, String asker) {
    readMarksOfTheSilent(transaction);
    return silencesAwaitingMarks > 0 ? ClockReport.getDefaultInstance() : clock().report(asker);
  }

  /** The cluster's time, or 0 while there is none to give. */
  public long nowMicros() {
    return clock == null ? 0 : clock.time().getNowMicros();
  }

  /** Whether a server that has joined must be told the time before it is given shards. */
  public boolean isAwaitedBy(ClockReport report) {
    return report.getWallMicros() != 0 && (joinsAwaitingMarks > 0 || !clock().isFollowedBy(report));
  }

  private ClusterTime withWitnesses(ClusterTime time, ServerState server) {
    if (time.getNowMicros() == 0
        || !clock().tells(server.name(), server.address().host(), server.rack())) {
      return ClusterTime.getDefaultInstance();
    }
    List<String> others = witnesses.of(server);
    return time.toBuilder()
        .addAllWitnesses(others)
        .addAllNeighbours(others.isEmpty() ? witnesses.onTheMachineOf(server) : List.of())
        .build();
  }

  private void advance(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    ClusterState state = transaction.state();
    advancedNanos = term.nanos();
    readMarksOfTheSilent(transaction);
    if (!silent.isEmpty() && clock().hasTime()) {
      askWitnesses(state);
    }
    if (clock().vouches()) {
      // A server with no witnesses serves even if no coordinator answers.
      witnesses = witnesses.among(liveServers(state));
    }
    clock().replaced(replacedMachines(state));
    coordinators.get().forEach(it -> clock().vote(it, term.timeouts().clockSkew()));
    if (state.time().steps().isUnderWay() && allFollowThePresentLine(state)) {
      clock().completeSteps();
      stepsKnown.clear();
    }
    clock()
        .advance(Stakes.in(state), !silent.isEmpty())
        .ifPresent(
            record -> {
              transaction.change(new ClusterChange.TimeRecorded(record));
              transaction.send(new Effect.Start(() -> clock().becameDurable(record)));
            });
  }

  /**
   * Servers also seem silent if this machine's clock runs fast. Their heartbeats would then come
   * too seldom to outvote it before its lead is believed, so it asks at its own pace. As with their
   * heartbeats, that takes servers on three machines.
   */
  private void askWitnesses(ClusterState state) {
    if (!hasPassed(term.timeouts().heartbeat(), witnessesAskedNanos)) {
      return;
    }
    witnessesAskedNanos = term.nanos();
    var machines = new HashSet<>(Set.of(machine));
    List<ServerState> asked =
        liveServers(state).stream()
            .filter(it -> clock().mayBeOutvotedBy(it.name()))
            .sorted(
                comparingLong(
                    it ->
                        witnessesAskedNanos
                            - heardNanos.getOrDefault(it.incarnation(), witnessesAskedNanos)))
            .filter(it -> machines.add(machineOf(it)))
            .limit(2)
            .toList();
    if (asked.size() < 2
        || liveServers(state).stream().map(Timekeeping::machineOf).distinct().count() < 3) {
      return;
    }
    var question = WitnessRequest.newBuilder().setMachine(machine).build();
    var reports = new ArrayList<ClockReport>();
    Consumer<List<ClockReport>> weigh = clock().awaitWitnesses();
    for (ServerState server : asked) {
      term.call(
          server,
          HostingGrpc.getWitnessMethod(),
          question,
          term.timeouts().late(),
          (_, answer) -> {
            if (answer instanceof CallResult.Replied(ClockReport report)) {
              reports.add(report);
              if (reports.size() == asked.size()) {
                weigh.accept(reports);
              }
            }
          });
    }
  }

  /** This machine may have been suspended, and those that knew the time may have died meanwhile. */
  private void readMarksOfTheSilent(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    List<IncarnationId> live =
        liveServers(transaction.state()).stream().map(ServerState::incarnation).toList();
    if (heardNanos.keySet().retainAll(new HashSet<>(live))) {
      clock().serverLeft();
      marksAreOwed = true;
    }
    boolean anyLeft = marksAreOwed;
    marksAreOwed = false;
    silent.retainAll(heardNanos.keySet());
    Duration patience = term.timeouts().heartbeat().multipliedBy(2);
    boolean anyFellSilent = false;
    for (IncarnationId server : live) {
      long heard = heardNanos.computeIfAbsent(server, _ -> term.nanos());
      anyFellSilent |= hasPassed(patience, heard) && silent.add(server);
    }
    if ((anyLeft || anyFellSilent)
        && clock().hasTime()
        && !Stakes.in(transaction.state()).ages().isEmpty()) {
      silencesAwaitingMarks++;
      readMarks(
          transaction,
          (_, wereRead) -> {
            silencesAwaitingMarks--;
            if (!wereRead) {
              silent.clear(); // so that they are read again
              marksAreOwed |= anyLeft;
            }
          });
    }
  }

  /** A dead server may go on taking writes until its log is fenced. */
  private boolean allFollowThePresentLine(ClusterState state) {
    long steps = state.time().steps().count();
    return liveServers(state).stream()
            .allMatch(it -> stepsKnown.getOrDefault(it.incarnation(), 0L) == steps)
        && state.servers().recoveries().stream()
            .noneMatch(recovery -> recovery.stage() == RecoveryState.Stage.FENCING);
  }

  /** Those whose servers are all drained, unless more machines than that are in use. */
  private static Set<String> replacedMachines(ClusterState state) {
    if (state.directives().drains().isEmpty()) {
      return Set.of();
    }
    var drained = new HashSet<String>();
    var inUse = new HashSet<String>();
    for (ServerState server : state.servers().latest()) {
      (state.directives().isDrained(server.name()) ? drained : inUse).add(machineOf(server));
    }
    drained.removeAll(inUse);
    return drained.size() >= inUse.size() ? drained : Set.of();
  }

  private static String machineOf(ServerState server) {
    return TimeWire.machine(server.address().host(), server.rack());
  }

  private static List<ServerState> liveServers(ClusterState state) {
    return state.servers().latest().stream()
        .filter(server -> server.stage() == ServerState.Stage.LIVE)
        .toList();
  }

  private void readMarks(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (transaction.state().time().runningMicros() == 0) {
      return;
    }
    if (!clock().isUnsettled()) {
      marksAreOwed = true; // a server has given it the time, but the marks may be later
      return;
    }
    readMarks(
        transaction,
        (later, wereRead) -> {
          if (!wereRead) {
            later.after(term.timeouts().heartbeat(), this::readMarks);
          }
        });
  }

  private void readMarks(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      BiConsumer<Transaction<ClusterState, ClusterChange, Effect>, Boolean> then) {
    long coldStarts = transaction.state().time().steps().coldStarts();
    term.inBackground(
        "read-time-marks",
        () -> latestMark(coldStarts),
        (later, answer) -> {
          if (answer instanceof CallResult.Replied(Long latest)
              && coldStarts == clock().coldStarts()) {
            clock().marked(latest);
          }
          then.accept(later, answer instanceof CallResult.Replied);
        });
  }

  /** A cold start goes on from the latest mark, so they are read once more just before it. */
  private void readLastMarks() {
    isReadingLastMarks = true;
    long coldStarts = clock().coldStarts();
    term.inBackground(
        "read-time-marks",
        () -> latestMark(coldStarts),
        (later, answer) -> {
          if (answer instanceof CallResult.Replied(Long latest)) {
            clock().lastMarksRead(latest);
          }
          later.after(term.timeouts().heartbeat(), _ -> isReadingLastMarks = false);
        });
  }

  private long latestMark(long coldStarts) {
    String folder = StorageLayout.timeMarkFolder(coldStarts);
    return term.storage().list(folder, "", Integer.MAX_VALUE).stream()
        .map(path -> path.name().substring(folder.length()))
        .filter(name -> name.matches("[0-9]{1,18}"))
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }

  private void askStorage() {
    storageAskedNanos = term.nanos();
    Duration validFor = usualBetweenAsks().plus(term.timeouts().call());
    term.storage().readClocks(it -> term.engine().post(_ -> clock().vote(it, validFor)));
  }

  private Duration usualBetweenAsks() {
    return term.timeouts().longestGrace();
  }

  private boolean hasPassed(Duration time, long sinceNanos) {
    return term.environment().since(sinceNanos).compareTo(time) >= 0;
  }

  private ClusterClock clock() {
    return requireNonNull(clock);
  }
}
