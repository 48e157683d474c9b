package io.refloat.server.lifecycle;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.WitnessRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confirms this process's time with servers on other machines. A machine cannot tell that it was
 * suspended, so whatever depends on a cell's age waits for a call that was sent after its request
 * arrived. One round is under way at a time, and all who come meanwhile share the next.
 *
 * <p>A round asks two witnesses, then all of them, and last the coordinator. That may have been
 * suspended along with this server, but by then it has caught up, or gives no word. Where nobody
 * knows the time, a wall clock that agrees will do: that of a witness that has restarted, or one of
 * storage.
 */
public final class Witnesses implements AutoCloseable {
  private static final int ASKED_AT_FIRST = 2;

  /** Asks other machines for their wall clocks, and passes on the answers as they come. */
  public interface WallClocks {
    void read(LongConsumer eachInMicros);
  }

  /**
   * When the coordinator first failed to bear out a gap. It may have just woken from a suspension,
   * and not yet have missed anybody, so it must say the same a second later.
   */
  private record Denial(long gaps, long nanos) {}

  private final ServerClock clock;
  private final WitnessRequest question;
  private final Network network;
  private final ActiveCoordinator coordinator;
  private final WallClocks storageClocks;
  private final Environment environment;
  private final Timeouts timeouts;
  private final Metrics.Timer roundTimes;

  /** Those whose last answer was late, or had no time. No round waits for them at first. */
  private final Set<Address> silent = ConcurrentHashMap.newKeySet();

  private volatile long gapsAskedAbout;
  private volatile long wallLeadAskedAboutMicros;
  private volatile boolean closed;
  private volatile @Nullable Denial denial;

  /** In this round the coordinator has answered, but could not confirm this time. */
  private volatile boolean isVetoed;

  // Guarded by this.
  private boolean underWay;
  private @Nullable CompletableFuture<Boolean> next;

  public Witnesses(
      ServerClock clock,
      String machine,
      Network network,
      ActiveCoordinator coordinator,
      WallClocks storageClocks,
      Environment environment,
      Timeouts timeouts) {
    this.clock = clock;
    question = WitnessRequest.newBuilder().setMachine(machine).build();
    this.network = network;
    this.coordinator = coordinator;
    this.storageClocks = storageClocks;
    this.environment = environment;
    this.timeouts = timeouts;
    wallLeadAskedAboutMicros = wallLeadMicros();
    roundTimes =
        environment
            .metrics()
            .timer(
                "refloat_time_confirmation_seconds",
                "Until other machines had confirmed the cluster's time, or had failed to.");
  }

  /**
   * Looks at the clock from now on, so that an idle process has no gaps. While no coordinator
   * answers, it also keeps the time right, since this process is a witness to others.
   */
  public void watch() {
    if (closed) {
      return;
    }
    environment.after(timeouts.heartbeat(), this::watch);
    List<Address> all = clock.witnesses();
    silent.retainAll(all);
    all.stream().filter(silent::contains).forEach(this::ask);
    boolean hasPeers = !all.isEmpty() || !clock.neighbours().isEmpty();
    if (clock.needsWitnesses(timeouts.late())
        && (hasPeers || isAfterAGap() || clock.hasOpenGap())) {
      confirm();
    }
  }

  /** Whether the process has just been paused, so that even a mere timestamp had better wait. */
  public boolean isAfterAGap() {
    return clock.gaps() != gapsAskedAbout;
  }

  /**
   * Whether the wall clock has moved against the monotonic one since the last round, as it does
   * when a suspended machine wakes. That proves nothing, but a timestamp had better wait for a
   * round.
   */
  public boolean mayHaveBeenSuspended() {
    return Math.abs(wallLeadMicros() - wallLeadAskedAboutMicros) > timeouts.lag().toNanos() / 1_000;
  }

  /** Whether tables with no limit on age may be written. They need no round while it holds. */
  public boolean mayStamp() {
    return clock.mayStamp();
  }

  /**
   * True if cells may be stamped and hidden by the clock, which was right at some moment after this
   * call began. Never blocks, and never fails.
   */
  public CompletableFuture<Boolean> confirm() {
    var first = new CompletableFuture<Boolean>();
    synchronized (this) {
      if (underWay) {
        next = next == null ? first : next;
        return next;
      }
      underWay = true;
    }
    begin(first);
    return first;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void begin(CompletableFuture<Boolean> round) {
    long began = environment.nanos();
    long gaps = clock.gaps();
    long wallLead = wallLeadMicros();
    isVetoed = false;
    List<Address> all = clock.witnesses();
    (all.isEmpty() ? askAlone(gaps) : askPeers(all, gaps))
        .exceptionally(_ -> List.of())
        .thenAccept(
            reports -> {
              gapsAskedAbout = gaps;
              wallLeadAskedAboutMicros = wallLead;
              roundTimes.record(environment.since(began));
              // A gap in the middle of a round leaves the clock behind what was confirmed.
              clock.noteAnswered(isVetoed || !reports.isEmpty());
              boolean isAnswered = all.isEmpty() ? !isVetoed : !reports.isEmpty();
              boolean isConfirmed = isAnswered && clock.mayStamp() && clock.gaps() == gaps;
              if (isConfirmed) {
                clock.confirmed(reports);
              }
              round.complete(isConfirmed && !clock.isExpiryOverdue());
              environment.start("confirm-time", this::beginNext);
            });
  }

  private long wallLeadMicros() {
    return environment.wallMicros() - environment.nanos() / 1_000;
  }

  private void beginNext() {
    CompletableFuture<Boolean> round;
    synchronized (this) {
      round = next;
      next = null;
      underWay = round != null;
    }
    if (round != null) {
      begin(round);
    }
  }

  /** The only machine of servers must serve with no coordinator, by the time that they saw pass. */
  private CompletableFuture<List<ClockReport>> askAlone(long gaps) {
    Duration wait = gaps == gapsAskedAbout && clock.mayStamp() ? timeouts.lag() : timeouts.late();
    return askCoordinator(wait, gaps)
        .thenCompose(orElse(() -> clock.hasOpenGap() ? askStorage() : completedFuture(List.of())))
        .thenCompose(orElse(this::catchUpWithNeighbours));
  }

  /** They share this server's clock, and so confirm nothing. */
  private CompletableFuture<List<ClockReport>> catchUpWithNeighbours() {
    List<Address> neighbours = clock.neighbours();
    return neighbours.isEmpty()
        ? completedFuture(List.of())
        : askEach(neighbours).thenAccept(clock::witnessed).thenApply(_ -> List.of());
  }

  private CompletableFuture<List<ClockReport>> askPeers(List<Address> all, long gaps) {
    long sent = environment.nanos();
    List<Address> first =
        all.stream().filter(it -> !silent.contains(it)).limit(ASKED_AT_FIRST).toList();
    return (first.isEmpty() ? askStorage() : askEach(first))
        .thenCompose(
            answers -> {
              clock.outvoted(answers, areOfTwoMachines(answers), sent);
              List<ClockReport> reports = weigh(answers, gaps);
              return reports.isEmpty() && !answers.isEmpty()
                  ? askStorage()
                  : completedFuture(reports);
            })
        .thenCompose(orElse(() -> askAll(all, gaps)));
  }

  /** The coordinator is asked only after the whole wait, in which it notices who is silent. */
  private CompletableFuture<List<ClockReport>> askAll(List<Address> all, long gaps) {
    return askFor(all, (answers, _) -> !weigh(answers, gaps).isEmpty(), timeouts.late())
        .thenCompose(
            answers ->
                completedFuture(weigh(answers, gaps))
                    .thenCompose(orElse(() -> askCoordinator(timeouts.late(), gaps)))
                    .thenApply(
                        reports -> {
                          if (reports.isEmpty() && !isVetoed && answers.size() == all.size()) {
                            clock.settleGaps(gaps, answers, true); // nobody else is left to ask
                          }
                          return clock.confirming(reports.isEmpty() ? answers : reports);
                        }));
  }

  /** Takes in the answers of witnesses, and returns those that confirm the time then. */
  private List<ClockReport> weigh(List<ClockReport> answers, long gaps) {
    clock.witnessed(answers);
    clock.settleGaps(gaps, answers, areOfTwoMachines(answers));
    return clock.confirming(answers);
  }

  private static boolean areOfTwoMachines(List<ClockReport> answers) {
    return answers.stream().map(ClockReport::getMachine).distinct().count() > 1;
  }

  private static Function<List<ClockReport>, CompletableFuture<List<ClockReport>>> orElse(
      Supplier<CompletableFuture<List<ClockReport>>> next) {
    return reports -> reports.isEmpty() ? next.get() : completedFuture(reports);
  }

  private CompletableFuture<List<ClockReport>> askStorage() {
    var first = new CompletableFuture<List<ClockReport>>();
    environment.after(timeouts.lag(), () -> first.complete(List.of()));
    long sent = environment.nanos();
    storageClocks.read(
        wall -> clock.agreementWith(wall, sent).map(List::of).ifPresent(first::complete));
    return first;
  }

  private CompletableFuture<List<ClockReport>> askEach(List<Address> peers) {
    return askFor(peers, (answers, allEnded) -> allEnded && !answers.isEmpty(), timeouts.lag());
  }

  /**
   * The answers that have come when there are enough, or when the wait is over.
   *
   * @param areEnough is given the answers so far, and whether all calls have ended
   */
  private CompletableFuture<List<ClockReport>> askFor(
      List<Address> peers, BiPredicate<List<ClockReport>, Boolean> areEnough, Duration wait) {
    List<CompletableFuture<@Nullable ClockReport>> calls = peers.stream().map(this::ask).toList();
    var over = new CompletableFuture<Boolean>();
    Environment.Alarm alarm = environment.after(wait, () -> over.complete(false));
    Runnable check =
        () -> {
          boolean allEnded = calls.stream().allMatch(CompletableFuture::isDone);
          if (!over.isDone() && areEnough.test(answersTo(calls), allEnded)) {
            over.complete(true);
          }
        };
    calls.forEach(call -> call.thenRun(check));
    check.run();
    return over.thenApply(
        inTime -> {
          alarm.cancel();
          for (int i = 0; !inTime && i < peers.size(); i++) {
            if (!calls.get(i).isDone()) {
              silent.add(peers.get(i));
            }
          }
          return answersTo(calls);
        });
  }

  private static List<ClockReport> answersTo(List<CompletableFuture<@Nullable ClockReport>> calls) {
    var answers = new ArrayList<ClockReport>();
    calls.stream().map(it -> it.getNow(null)).filter(Objects::nonNull).forEach(answers::add);
    return answers;
  }

  /** Gives null if the peer is no witness just now. */
  private CompletableFuture<@Nullable ClockReport> ask(Address peer) {
    long sent = environment.nanos();
    return Network.withoutThrowing(
            () -> network.call(peer, HostingGrpc.getWitnessMethod(), question, timeouts.late()))
        .handle(
            (report, failure) -> {
              ClockReport word = failure == null ? wordOf(report, sent) : null;
              if (word != null && environment.since(sent).compareTo(timeouts.lag()) <= 0) {
                silent.remove(peer);
              } else {
                silent.add(peer);
              }
              return word;
            });
  }

  private @Nullable ClockReport wordOf(ClockReport report, long sentNanos) {
    if (report.getClusterMicros() == 0) {
      return clock.agreementWith(report.getWallMicros(), sentNanos).orElse(null);
    }
    return clock.sharesRunningTime(report) ? report : null;
  }

  private CompletableFuture<List<ClockReport>> askCoordinator(Duration wait, long gaps) {
    Denial first = denial;
    boolean isAskedAgain =
        first != null
            && first.gaps() == gaps
            && environment.since(first.nanos()).compareTo(timeouts.late()) >= 0;
    return coordinator
        .call(MembershipGrpc.getWitnessMethod(), question, wait)
        .handle(
            (report, failure) -> {
              isVetoed = failure == null && !clock.sharesRunningTime(report);
              if (failure != null || isVetoed) {
                return List.of();
              }
              clock.witnessed(List.of(report));
              // One that has a gap itself has not made sure that nobody else knows better.
              boolean isLastWord = report.getUnwatchedMicros() == 0 || clock.witnesses().isEmpty();
              clock.settleGaps(gaps, List.of(report), isLastWord && isAskedAgain);
              if (clock.hasOpenGap() && (first == null || first.gaps() != gaps)) {
                denial = new Denial(gaps, environment.nanos());
              }
              return List.of(report);
            });
  }
}
