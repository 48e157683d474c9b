package io.refloat.coordinator.time;

import static java.util.Objects.requireNonNull;

import io.refloat.coordinator.core.Answer;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.Recovery;
import io.refloat.coordinator.state.Server;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import io.refloat.storage.ClockReading;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings the {@link ClusterClock} the clocks of every kind of node, and records what it decides.
 * Used on the core's thread only.
 */
public final class Timekeeping {
  private final Term term;
  private final Supplier<List<ClockReading>> coordinators;
  private final boolean trustClocks;

  /** How many steps each server has heard of, while the latest is under way. */
  private final Map<Incarnation, Long> stepsKnown = new HashMap<>();

  private final Leads leads;
  private @Nullable ClusterClock clock;
  private long advancedNanos;
  private long storageAskedNanos;

  /**
   * Does nothing until it is begun.
   *
   * @param coordinators the latest readings of their clocks, this one's included
   */
  public Timekeeping(Term term, Supplier<List<ClockReading>> coordinators, boolean trustClocks) {
    this.term = term;
    this.coordinators = coordinators;
    this.trustClocks = trustClocks;
    leads = new Leads(term.timeouts().giveUp());
  }

  public void begin(Transaction<ClusterState, Change, Effect> transaction) {
    clock =
        new ClusterClock(
            term.environment(), term.timeouts(), transaction.state().time(), trustClocks);
    advancedNanos = term.nanos();
    readMarks(transaction);
    askStorage();
  }

  public void tick(Transaction<ClusterState, Change, Effect> transaction) {
    if (clock().isUnsettled() || hasPassed(term.timeouts().heartbeat(), advancedNanos)) {
      advance(transaction);
    }
    Duration betweenAsks = clock().isUnsettled() ? term.timeouts().late() : usualBetweenAsks();
    if (hasPassed(betweenAsks, storageAskedNanos)) {
      askStorage();
    }
  }

  /** Takes in the clocks of a server that has joined. The reply must wait for the log. */
  public ClusterTime joined(
      Transaction<ClusterState, Change, Effect> transaction, Server server, ClockReport report) {
    heard(transaction.state(), server, report);
    if (transaction.state().time().runningMicros() == 0) {
      advance(transaction);
    }
    return clock().timeOnceDurable();
  }

  /** Takes in the clocks of a living server, and returns the time to answer it with. */
  public ClusterTime heard(ClusterState state, Server server, ClockReport report) {
    if (report.getWallMicros() != 0) {
      clock().heard(server.name(), server.address().host(), server.rack(), report);
    }
    if (state.time().steps().isUnderWay()) {
      stepsKnown.put(server.incarnation(), report.getSteps());
    }
    return server.stage() == Server.Stage.LIVE
            && leads.isUndecidedAfter(
                server.incarnation(), clock().leadMicros(report), term.nanos())
        ? ClusterTime.getDefaultInstance()
        : clock().time();
  }

  /** The cluster's time, or 0 while there is none to give. */
  public long nowMicros() {
    return clock == null ? 0 : clock.time().getNowMicros();
  }

  /** Whether a server that has joined must be told the time before it is given shards. */
  public boolean isAwaitedBy(ClockReport report) {
    return report.getWallMicros() != 0 && !clock().isFollowedBy(report);
  }

  private void advance(Transaction<ClusterState, Change, Effect> transaction) {
    ClusterState state = transaction.state();
    advancedNanos = term.nanos();
    long lead = leads.isEmpty() ? 0 : leads.takeCommonMicros(liveServers(state));
    if (lead > 0) {
      clock().catchUp(lead);
    }
    coordinators.get().forEach(it -> clock().vote(it, term.timeouts().clockSkew()));
    if (state.time().steps().isUnderWay() && allFollowThePresentLine(state)) {
      clock().completeSteps();
      stepsKnown.clear();
    }
    clock()
        .advance(Stakes.in(state))
        .ifPresent(
            record -> {
              transaction.change(new Change.TimeRecorded(record));
              transaction.send(new Effect.Start(() -> clock().becameDurable(record)));
            });
  }

  /** A dead server may go on taking writes until its log is fenced. */
  private boolean allFollowThePresentLine(ClusterState state) {
    long steps = state.time().steps().count();
    return liveServers(state).stream().allMatch(it -> stepsKnown.getOrDefault(it, 0L) == steps)
        && state.servers().recoveries().stream()
            .noneMatch(recovery -> recovery.stage() == Recovery.Stage.FENCING);
  }

  private static List<Incarnation> liveServers(ClusterState state) {
    return state.servers().latest().stream()
        .filter(server -> server.stage() == Server.Stage.LIVE)
        .map(Server::incarnation)
        .toList();
  }

  private void readMarks(Transaction<ClusterState, Change, Effect> transaction) {
    if (transaction.state().time().runningMicros() == 0 || !clock().isUnsettled()) {
      return;
    }
    long coldStarts = transaction.state().time().steps().coldStarts();
    term.inBackground(
        "read-time-marks",
        () -> latestMark(coldStarts),
        (later, answer) -> {
          switch (answer) {
            case Answer.Replied(Long runningMicros) -> clock().marked(runningMicros);
            case Answer.Failed<Long> _ -> later.after(term.timeouts().heartbeat(), this::readMarks);
          }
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
