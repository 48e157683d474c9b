package io.refloat.drill.rackloss;

import io.refloat.drill.history.Brownout;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.RangeIndex;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.members.Team;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * How the live load of the whole team fared. Each member works it out from its own history, and the
 * results are added.
 *
 * @param before the requests answered in the last {@link #SAMPLE} before the fault
 * @param after the same, before the rack was brought back
 * @param sinceReturn the requests that were due from then on, until the next loss was prepared
 * @param ofOrphans the requests to them that were due or waiting during the blackout
 * @param untilAllAnswered from the fault until every request due in the blackout was answered
 * @param longestWaits of each client, in nanoseconds, from the fault until the return
 * @param brownout from the fault until the return
 * @param refusedBefore requests that were due before the fault and had no effect, probes included
 * @param refused the same from the fault until the return
 * @param seconds as {@link Aftermath} takes them
 */
record Experience(
    Latencies bystanders,
    Latencies before,
    Latencies writesBefore,
    Latencies after,
    Latencies sinceReturn,
    Latencies ofOrphans,
    Duration untilAllAnswered,
    List<Long> longestWaits,
    Brownout brownout,
    long refusedBefore,
    long refused,
    List<Latencies> seconds) {
  static final Duration SAMPLE = Duration.ofSeconds(2);

  /** Further than any figure does. */
  private static final Duration LOOKS_BACK = Duration.ofSeconds(10);

  static Experience of(Team team, LoadReport whole, Strike.Result strike, Window back)
      throws InterruptedException {
    Blackout blackout = strike.blackout();
    long returnNanos = back.from();
    Window window = blackout.window();
    List<RowRange> orphans = blackout.orphans().stream().map(Fall.Orphan::rows).toList();
    // Each figure takes a pass, and a long drill's history has gigabytes.
    var around = new Window(window.from() - LOOKS_BACK.toNanos(), back.to());
    var refusedBefore = new AtomicLong();
    LoadReport own =
        whole.within(
            around,
            call -> {
              if (call.outcome() == Call.Outcome.REFUSED && call.due() < window.from()) {
                refusedBefore.incrementAndGet();
              }
            });
    var index = new RangeIndex(orphans);
    Predicate<Call> before = returnedJustBefore(window.from());
    List<Latencies> sums =
        team.sum(
            "the latencies",
            List.of(
                own.bystanders(orphans, window),
                own.latencies(before),
                own.latencies(before.and(call -> call.kind().writes())),
                own.latencies(returnedJustBefore(returnNanos)),
                own.latencies(call -> call.due() >= returnNanos && call.due() <= back.to()),
                own.latencies(
                    call -> call.isRouted() && window.overlaps(call) && index.touches(call))));
    return new Experience(
        sums.get(0),
        sums.get(1),
        sums.get(2),
        sums.get(3),
        sums.get(4),
        sums.get(5),
        blackout.sinceFault(team.max("the last answer", lastAnswer(own, window))),
        team.gather("the clients' waits", Long.class, strike.waits().longestNanos()),
        brownoutOf(team, own, new Window(window.from(), returnNanos)),
        team.sum("the refusals before", refusedBefore.get()),
        team.sum("the refusals", refused(own, window.from(), returnNanos)),
        team.sum("each second", Aftermath.secondsOf(own.history(), window, returnNanos)));
  }

  private static Brownout brownoutOf(Team team, LoadReport own, Window away)
      throws InterruptedException {
    List<Brownout> ofMember = List.of(Brownout.of(own.history(), away, _ -> true));
    return team.gather("the brownout", Brownout.class, ofMember).stream()
        .reduce(Brownout::plus)
        .orElseThrow();
  }

  private static long refused(LoadReport own, long from, long to) {
    return own.latencies(
            call -> call.outcome() == Call.Outcome.REFUSED && call.due() >= from && call.due() < to)
        .count();
  }

  private static long lastAnswer(LoadReport own, Window blackout) {
    var last = new AtomicLong(blackout.to());
    own.history()
        .forEach(
            call -> {
              if (call.isRouted() && blackout.overlaps(call)) {
                last.accumulateAndGet(call.returned(), Math::max);
              }
            });
    return last.get();
  }

  private static Predicate<Call> returnedJustBefore(long end) {
    return call -> call.returned() < end && call.returned() >= end - SAMPLE.toNanos();
  }
}
