package io.refloat.server.wal;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ClockReading;
import io.refloat.server.lifecycle.SharedRounds;
import io.refloat.server.lifecycle.TimeChecks;
import io.refloat.storage.NodeClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares this server's clock with those of the file nodes that hold its log, before a write is
 * stamped. The write needs those nodes anyway, so it comes to depend on no others.
 */
public final class StorageClockCheck implements TimeChecks.LogHolders {
  private final WriteAheadLog log;
  private final String rack;
  private final String machine;
  private final Predicate<ClockReading> agrees;
  private final Timeouts timeouts;
  private final Environment environment;
  private final SharedRounds rounds;
  private final AtomicBoolean watching = new AtomicBoolean();
  private volatile @Nullable Round latest;

  /** The last to have decided a round alone. */
  private volatile @Nullable NodeClock prompt;

  /** {@code agrees} takes in every reading, and says whether it confirms this server's clock. */
  public StorageClockCheck(
      WriteAheadLog log,
      String rack,
      String machine,
      Predicate<ClockReading> agrees,
      Timeouts timeouts,
      Executor afterTurn,
      Environment environment) {
    this.log = log;
    this.rack = rack;
    this.machine = machine;
    this.agrees = agrees;
    this.timeouts = timeouts;
    this.environment = environment;
    this.rounds = new SharedRounds(this::ask, afterTurn);
  }

  @Override
  public boolean showClocks() {
    return log.showsClocks();
  }

  @Override
  public CompletableFuture<?> awaitAppend() {
    return log.commitFresh();
  }

  @Override
  public CompletableFuture<Boolean> clocksAgree() {
    return log.showsClocks() ? rounds.join() : CompletableFuture.completedFuture(false);
  }

  private CompletableFuture<Boolean> ask() {
    List<NodeClock> clocks = log.clocks();
    if (clocks.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    var round = new Round(clocks, prompt);
    latest = round;
    round.begin();
    watch();
    return round.result;
  }

  /** One alarm a tick, and not one for every round. */
  private void watch() {
    if (!watching.getAndSet(true)) {
      environment.after(
          environment.untilRound(environment.stretched(timeouts.lagCheck())),
          () -> {
            watching.set(false);
            Round round = latest;
            if (round != null && !round.result.isDone()) {
              round.look();
              watch();
            }
          });
    }
  }

  /**
   * A host lies in one rack, so a clock of another rack was not stopped with this one, and decides
   * alone. The rest are asked only if that one is late or disagrees. Within the rack any may have
   * been stopped, so there all must be heard.
   */
  private final class Round {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private final long beganNanos = environment.nanos();
    private final List<NodeClock> clocks;
    private final @Nullable NodeClock first;
    private final AtomicBoolean hasAskedAll = new AtomicBoolean();
    private final AtomicInteger unanswered;
    private volatile boolean anyAgrees;
    private volatile boolean anyDoesNot;

    Round(List<NodeClock> clocks, @Nullable NodeClock preferred) {
      this.clocks = clocks;
      first = preferred != null && clocks.contains(preferred) ? preferred : null;
      unanswered = new AtomicInteger(clocks.size());
    }

    void begin() {
      if (first == null) {
        askTheRest();
      } else {
        ask(first);
      }
    }

    void look() {
      Duration waited = environment.since(beganNanos);
      if (waited.compareTo(environment.stretched(timeouts.lag())) >= 0) {
        result.complete(false);
      } else if (waited.compareTo(environment.stretched(timeouts.lagCheck().dividedBy(2))) >= 0) {
        askTheRest();
      }
    }

    private void askTheRest() {
      if (!hasAskedAll.getAndSet(true)) {
        clocks.stream().filter(it -> !it.equals(first)).forEach(this::ask);
      }
    }

    private void ask(NodeClock clock) {
      clock.read().get().whenComplete((reading, _) -> hear(clock, reading));
    }

    private void hear(NodeClock clock, @Nullable ClockReading reading) {
      if (reading != null && agrees.test(reading)) {
        anyAgrees = true;
        if (!clock.rack().equals(rack) && !result.isDone()) {
          prompt = clock;
          result.complete(true);
        }
      } else if (reading == null || !reading.machine().equals(machine)) {
        anyDoesNot = true;
      }
      if (unanswered.decrementAndGet() == 0) {
        result.complete(anyAgrees && !anyDoesNot);
      } else if (!result.isDone()) {
        askTheRest();
      }
    }
  }
}
