package io.refloat.server.lifecycle;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.AnchoredClock;
import io.refloat.environment.clock.Bounds;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.ClockPoll;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.LocalClock;
import io.refloat.environment.clock.Peers;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.ClusterTime;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares this server's clock with those of other machines, since a machine cannot tell that it
 * was suspended. That happens every heartbeat, and when a request {@linkplain TimeChecks needs it}.
 *
 * <p>A round asks two witnesses. Unless they simply agree, it then asks all of them, the
 * coordinators and a few nodes of storage. Requests that come during a round share the next.
 */
public final class Witnesses implements AutoCloseable {
  /** Enough for the coordinator's slewing, and for the drift of a sound clock on top of that. */
  static final long DRIFT_DIVISOR = 600;

  private final ServerClock clock;
  private final AnchoredClock anchored;
  private final WitnessCalls calls;
  private final Environment environment;
  private final Timeouts timeouts;
  private final ClockLimits limits;
  private final RecentAgreements recent;
  private final HostStopCheck hostStop;
  private final SharedRounds wallCounts;
  private final Metrics.Timer roundTimes;
  private final LongAdder waits = new LongAdder();

  // These are on the monotonic clock.
  private final AtomicLong storageAgreedAt = new AtomicLong(Long.MIN_VALUE);
  private final AtomicLong anotherRackAgreedAt = new AtomicLong(Long.MIN_VALUE);
  private volatile long agreedAt;
  private volatile long laterClockHeardAt = Long.MIN_VALUE;
  private volatile long allAskedAt = Long.MIN_VALUE;

  private volatile long wallLeadAskedAbout;
  private volatile boolean areGivenUp;
  private volatile boolean closed;

  // Guarded by this.
  private CompletableFuture<Boolean> latest = completedFuture(false);
  private @Nullable CompletableFuture<Boolean> next;
  private long toldAt = Long.MIN_VALUE;

  public Witnesses(
      ServerClock clock, WitnessCalls calls, Environment environment, Timeouts timeouts) {
    this.clock = clock;
    this.anchored = clock.anchored();
    this.calls = calls;
    this.environment = environment;
    this.timeouts = timeouts;
    limits = ClockLimits.of(timeouts);
    recent = new RecentAgreements(limits);
    hostStop = new HostStopCheck(this, calls, anchored, environment, timeouts);
    wallCounts = new SharedRounds(this::askForWallClocks, calls.afterTurn());
    agreedAt = anchored.now().monotonic();
    wallLeadAskedAbout = wallLead();
    environment
        .metrics()
        .counter(
            "refloat_time_confirmation_waits_total",
            "Calls that needed a round of witnesses, since no other machine's clock had come with them.",
            waits::sum);
    roundTimes =
        environment
            .metrics()
            .timer(
                "refloat_time_confirmation_seconds",
                "Until other machines had confirmed the cluster's time, or had failed to.");
  }

  /**
   * Makes a round every heartbeat from now on, unless a coordinator on another machine has just
   * agreed. It does not wait for the last round, whose questions may have been lost.
   */
  public void watch() {
    if (closed) {
      return;
    }
    environment.after(environment.untilRound(timeouts.heartbeat()), this::watch);
    LocalClock.State now = anchored.now();
    boolean isAgreed = now.monotonic() - agreedAt <= limits.period() + limits.drift();
    if (now.isAnchored() && (!isAgreed || hasHeardALaterClock())) {
      environment.start("compare-clocks", this::begin);
    }
    hostStop.refresh();
  }

  /** Takes in the coordinator's answer to a call that was sent at {@code sentMicros}. */
  public void told(long sentMicros, ClusterTime time) {
    var asked = new Bounds(sentMicros, anchored.now().monotonic());
    synchronized (this) {
      if (asked.least() < toldAt || !clock.adjust(time)) {
        return;
      }
      toldAt = asked.least();
      calls.take(time);
    }
    ClockReading coordinator = TimeWire.decode("the coordinator", time.getClock(), asked);
    anchored.follow(coordinator, limits.period() / DRIFT_DIVISOR);
    if (overhear(coordinator)) {
      agreedAt = asked.most();
    }
  }

  /**
   * Whether even a mere timestamp had better wait for a round: after a long gap, or if the wall
   * clock has moved against the monotonic one, as it does when a suspended machine wakes.
   */
  boolean isInDoubt() {
    return anchored.now().missed() > limits.skew()
        || Math.abs(wallLead() - wallLeadAskedAbout) > limits.agreement();
  }

  /** Takes in the clock of a file node that holds the log. True if it confirms this one. */
  public boolean heardStorage(ClockReading reading) {
    boolean agrees = recent.cover(reading, anchored.now().evenSince());
    if (!agrees && overhear(reading)) {
      recent.add(reading);
      agrees = true;
    }
    if (agrees) {
      storageAgreedAt.accumulateAndGet(reading.asked().least(), Math::max);
      noteAgreement(reading);
    }
    return agrees;
  }

  /**
   * Takes in the clocks that come with one confirmation of the log, which begins now. One of
   * another rack that agrees decides alone, as it does for a write, so those after it are passed
   * over.
   */
  public Consumer<ClockReading> roundOfStorage() {
    long began = monotonicMicros();
    return reading -> {
      if (storageAgreedAt.get() < began || !hasAnotherRackAgreedSince(began)) {
        heardStorage(reading);
      }
    };
  }

  /** Whether there is no other machine, or they were given up and none has agreed since. */
  boolean areGone() {
    return areGivenUp || clock.isOnlyMachine();
  }

  /** Like {@link #confirm}, for a caller that has just found this machine's network up. */
  CompletableFuture<Boolean> confirmOrGiveUp() {
    return confirm().whenComplete((yes, _) -> areGivenUp = !yes);
  }

  /** Whether the time was confirmed within a heartbeat, and nothing has put it in doubt since. */
  boolean isSettled(LocalClock.State now) {
    return clock.isFreshlyConfirmed(now) && !hasHeardALaterClock() && !isInDoubt();
  }

  /** False for HDFS, which shows no clocks. */
  boolean hearsStorage(LocalClock.State now) {
    return storageAgreedAt.get() >= now.monotonic() - limits.settling();
  }

  boolean hasStorageAgreedSince(LocalClock.State then) {
    return storageAgreedAt.get() >= then.monotonic() && !hasHeardALaterClock();
  }

  /**
   * True if cells may be stamped and hidden by the clock, which was right at some moment after this
   * call began. Never blocks, and never fails.
   */
  CompletableFuture<Boolean> confirm() {
    CompletableFuture<Boolean> round;
    boolean isDue;
    waits.increment();
    synchronized (this) {
      isDue = next == null && latest.isDone();
      round = next == null ? new CompletableFuture<>() : next;
      next = round;
    }
    if (isDue) {
      calls.afterTurn().execute(this::begin); // so that all requests of this turn share it
    }
    return round;
  }

  /** For a clock that has been confirmed since a request arrived: see {@link HostStopCheck}. */
  CompletableFuture<Boolean> confirmBeyondTheHost(
      long arrivedMicros, Supplier<CompletableFuture<?>> reachesStorage) {
    return hasAnotherRackAgreedSince(arrivedMicros)
            || (clock.isOnlyMachine() && !hostStop.knowsOtherMachines())
            || !anchored.now().isAnchored()
        ? completedFuture(true)
        : hostStop.run(reachesStorage);
  }

  /** Completes once the clock knows whether others share its wall time. Never fails. */
  CompletableFuture<Boolean> countWallClocks() {
    return wallCounts.join();
  }

  private CompletableFuture<Boolean> askForWallClocks() {
    return new ClockPoll(anchored::note, _ -> true)
        .run(calls.askAll(calls.peers()), environment, timeouts)
        .thenApply(
            answers -> {
              clock.countWallClocks(answers.readings());
              return true;
            });
  }

  /** This process's monotonic clock, which takes no lock. */
  long monotonicMicros() {
    return ProcessClocks.monotonicMicros(environment);
  }

  boolean hasAnotherRackAgreedSince(long micros) {
    return anotherRackAgreedAt.get() >= micros;
  }

  boolean isAhead(ClockReading reading) {
    Bounds lead = anchored.leadOf(reading).orElse(null);
    return lead != null && lead.least() > limits.agreement();
  }

  /** Corrects the clock if these answers show it wrong. False if they decide nothing. */
  boolean decideBy(LocalClock.State asked, List<ClockReading> readings) {
    return take(asked, readings, anchored.decide(readings, asked.monotonic(), calls.peers(), true));
  }

  @Override
  public void close() {
    closed = true;
  }

  /** Takes in a clock that came with an answer to something else. True if it confirms this one. */
  boolean overhear(ClockReading reading) {
    LocalClock.State now = anchored.now();
    anchored.note(reading);
    if (isAhead(reading)) {
      laterClockHeardAt = now.monotonic();
    }
    return take(now, List.of(reading), anchored.confirm(List.of(reading), reading.asked().least()));
  }

  private boolean hasHeardALaterClock() {
    return laterClockHeardAt > allAskedAt;
  }

  private void begin() {
    CompletableFuture<Boolean> round;
    synchronized (this) {
      round = next == null ? new CompletableFuture<>() : next;
      next = null;
      latest = round;
    }
    long began = environment.nanos();
    long wallLead = wallLead();
    ask()
        .thenAccept(
            isConfirmed -> {
              wallLeadAskedAbout = wallLead;
              roundTimes.record(environment.since(began));
              round.complete(isConfirmed);
              if (isNextDue()) {
                calls.afterTurn().execute(this::begin);
              }
            });
  }

  private synchronized boolean isNextDue() {
    return next != null && latest.isDone();
  }

  private CompletableFuture<Boolean> ask() {
    LocalClock.State now = anchored.asking();
    if (!now.isAnchored()) {
      return completedFuture(true);
    }
    if (hasHeardALaterClock()) {
      return askAll();
    }
    return askAFew(now).thenCompose(agree -> agree ? completedFuture(true) : askAll());
  }

  /** One of another rack decides alone, so the loss of the other's rack holds nobody up. */
  private CompletableFuture<Boolean> askAFew(LocalClock.State now) {
    List<CompletableFuture<ClockReading>> few = calls.askAFew();
    CompletableFuture<Boolean> agree = poll(now, few, it -> anchored.confirm(it, now.monotonic()));
    for (CompletableFuture<ClockReading> call : few) {
      call.thenAccept(
          it -> {
            if (calls.isInAnotherRack(it.machine()) && overhear(it)) {
              agree.complete(true);
            }
          });
    }
    return agree;
  }

  private CompletableFuture<Boolean> askAll() {
    LocalClock.State now = anchored.now();
    Peers peers = calls.peers();
    CompletableFuture<Boolean> decided =
        poll(now, calls.askAll(peers), it -> anchored.decide(it, now.monotonic(), peers, true));
    if (clock.isOnlyMachine()) {
      // It serves anyway, so it waits less. After a gap the others have probably been paused too.
      Duration wait = allAskedAt < now.evenSince() ? timeouts.late() : timeouts.lag();
      decided.thenRun(environment.after(wait, () -> decided.complete(false))::cancel);
    }
    return decided.thenApply(
        isDecided -> {
          allAskedAt = now.monotonic();
          return isDecided || clock.confirmByItself();
        });
  }

  private CompletableFuture<Boolean> poll(
      LocalClock.State asked,
      List<CompletableFuture<ClockReading>> questions,
      Function<List<ClockReading>, Optional<Bounds>> decide) {
    return new ClockPoll(anchored::note, readings -> take(asked, readings, decide.apply(readings)))
        .run(questions, environment, timeouts)
        .thenApply(ClockPoll.Result::isDecided);
  }

  private boolean take(
      LocalClock.State asked, List<ClockReading> readings, Optional<Bounds> decided) {
    for (ClockReading reading : readings) {
      clock.noteWallClock(reading);
    }
    if (decided.isPresent()) {
      clock.confirm(asked.steps().coldStarts(), decided.get());
      areGivenUp = false;
      for (ClockReading reading : readings) {
        if (agrees(reading)) {
          noteAgreement(reading);
        }
      }
    }
    return decided.isPresent();
  }

  private boolean agrees(ClockReading reading) {
    Bounds lead = anchored.leadOf(reading).orElse(null);
    return lead != null && lead.isNear(Bounds.exactly(0), limits.agreement());
  }

  private void noteAgreement(ClockReading reading) {
    if (calls.isInAnotherRack(reading.machine())) {
      anotherRackAgreedAt.accumulateAndGet(reading.asked().least(), Math::max);
    }
  }

  private long wallLead() {
    return environment.wallMicros() - environment.nanos() / 1_000;
  }
}
