package io.refloat.server.lifecycle;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.AnchoredClock;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.LocalClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rules out that the machines which confirmed this clock were stopped together with it, by the host
 * that they share. A host lies in one rack, so a clock of another rack settles that. Otherwise
 * every known machine is asked, and all but one must be heard, since it takes two to outvote a
 * host.
 *
 * <p>Machines that stay silent while storage can be reached are given up until they answer again.
 * They are still asked, but only with the short wait.
 */
final class HostStopCheck {
  /** More nodes are asked less often, but still well before their anchors lapse. */
  private static final int NODES_PER_REFRESH = 8;

  private static final int MOST_STRETCH = 20;

  private final String machine;
  private final Witnesses witnesses;
  private final WitnessCalls calls;
  private final AnchoredClock anchored;
  private final Environment environment;
  private final Timeouts timeouts;
  private final LastAnchors lastAnchors;
  private final SharedRounds brief;
  private final SharedRounds patient;
  private final Set<String> givenUp = ConcurrentHashMap.newKeySet();
  private final LongAdder waits = new LongAdder();
  private long refreshedNanos;

  HostStopCheck(
      Witnesses witnesses,
      WitnessCalls calls,
      AnchoredClock anchored,
      Environment environment,
      Timeouts timeouts) {
    this.witnesses = witnesses;
    this.calls = calls;
    this.anchored = anchored;
    this.environment = environment;
    this.timeouts = timeouts;
    machine = anchored.ownReading().machine();
    lastAnchors = new LastAnchors(anchored, ClockLimits.of(timeouts));
    brief = new SharedRounds(this::askBriefly, calls.afterTurn());
    patient = new SharedRounds(this::askOrGiveUp, calls.afterTurn());
    refreshedNanos = environment.nanos();
    environment
        .metrics()
        .counter(
            "refloat_time_all_machines_waits_total",
            "Calls for which every machine was asked for its clock, since none of another rack had answered.",
            waits::sum);
  }

  /**
   * True if the clock, which may have been corrected meanwhile, can be used.
   *
   * @param reachesStorage completes once this machine's network is known to be up
   */
  CompletableFuture<Boolean> run(Supplier<CompletableFuture<?>> reachesStorage) {
    waits.increment();
    return brief
        .join()
        .thenCompose(
            yes ->
                yes
                    ? completedFuture(true)
                    : reachesStorage.get().thenCompose(_ -> patient.join()));
  }

  /** Keeps every node of storage anchored. Call it every heartbeat. */
  void refresh() {
    if (environment.since(refreshedNanos).compareTo(betweenRefreshes()) >= 0
        && calls.asksAllOfStorage(anchored.anchors())) {
      refreshedNanos = environment.nanos();
      environment.start("compare-all-clocks", () -> new Round().run(timeouts.late()));
    }
  }

  /** Catalog members may run elsewhere though all nodes that keep time share one machine. */
  boolean knowsOtherMachines() {
    return !lastAnchors.machines().stream().allMatch(machine::equals);
  }

  private Duration betweenRefreshes() {
    int times = Math.clamp(lastAnchors.machines().size() / NODES_PER_REFRESH, 1, MOST_STRETCH);
    return timeouts.late().multipliedBy(times);
  }

  private CompletableFuture<Boolean> askBriefly() {
    var round = new Round();
    return round
        .run(timeouts.lag())
        .thenApply(yes -> yes || (round.lacksOnlyThoseGivenUp() && round.followThoseAhead()));
  }

  private CompletableFuture<Boolean> askOrGiveUp() {
    var round = new Round();
    return round.run(timeouts.clockSkew()).thenApply(yes -> yes || round.giveUpTheSilent());
  }

  private final class Round {
    private final LocalClock.State asked = anchored.now();
    private final CompletableFuture<Boolean> heardEnough = new CompletableFuture<>();

    // Guarded by this.
    private final Set<String> unheard = calls.knownMachines(anchored.anchors());
    private final Set<String> ahead = new HashSet<>();
    private final List<ClockReading> readings = new ArrayList<>();
    private int unanswered;

    CompletableFuture<Boolean> run(Duration patience) {
      List<CompletableFuture<ClockReading>> answers = calls.askEveryMachine(anchored.anchors());
      synchronized (this) {
        unheard.addAll(lastAnchors.machines());
        unheard.remove(machine);
        unanswered = answers.size() + 1;
      }
      heardEnough.thenRun(environment.after(patience, () -> heardEnough.complete(false))::cancel);
      answers.forEach(it -> it.whenComplete((reading, _) -> hear(reading)));
      hear(null);
      return heardEnough.thenApply(yes -> yes && followThoseAhead());
    }

    boolean giveUpTheSilent() {
      synchronized (this) {
        givenUp.addAll(unheard);
      }
      return followThoseAhead();
    }

    private void hear(@Nullable ClockReading reading) {
      if (reading != null) {
        lastAnchors.keepOrRestoreFor(reading);
      }
      boolean isAhead =
          reading != null && !witnesses.overhear(reading) && witnesses.isAhead(reading);
      boolean isEnough;
      boolean isLast;
      synchronized (this) {
        if (reading != null) {
          readings.add(reading);
          unheard.remove(reading.machine());
          givenUp.remove(reading.machine());
          if (isAhead) {
            ahead.add(reading.machine());
          }
        }
        isLast = --unanswered == 0;
        isEnough =
            ahead.size() >= 2
                || cannotOutvote(unheard.size())
                || (cannotOutvote(unanswered) && lacksOnlyThoseGivenUp());
      }
      if (isEnough || witnesses.hasAnotherRackAgreedSince(asked.monotonic())) {
        heardEnough.complete(true);
      } else if (isLast) {
        heardEnough.complete(false);
      }
    }

    synchronized boolean lacksOnlyThoseGivenUp() {
      return cannotOutvote(unheard.stream().filter(it -> !givenUp.contains(it)).count());
    }

    /** Even if so many more turn out to be ahead. */
    private boolean cannotOutvote(long more) {
      return ahead.size() + more < 2;
    }

    synchronized boolean followThoseAhead() {
      return ahead.isEmpty() || witnesses.decideBy(asked, readings) || ahead.size() == 1;
    }
  }
}
