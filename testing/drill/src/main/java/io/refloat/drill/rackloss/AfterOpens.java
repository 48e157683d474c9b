package io.refloat.drill.rackloss;

import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.load.Canaries.Answers;
import io.refloat.drill.rackloss.Recoveries.Work;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * Where the end of a blackout went. Each time is from the heirs' last opening, by their own clocks,
 * which is before the coordinator hears of it.
 *
 * @param askedS until every orphan had begun a request. That is the clients' share, and that of the
 *     heirs' queues; what follows is reading, confirming and replying
 * @param getsS until the probe's last get was answered
 */
public record AfterOpens(double askedS, double getsS, double writesS, double scansS) {
  static AfterOpens of(Blackout blackout) {
    long opened = last(blackout.survivorsWork().stream().map(Work::openedNanos), blackout);
    return new AfterOpens(
        since(opened, blackout.survivorsWork().stream().map(Work::askedNanos), blackout),
        since(opened, blackout.answers().map(Answers::getNanos), blackout),
        since(opened, blackout.answers().map(Answers::writeNanos), blackout),
        since(opened, blackout.answers().map(Answers::scanNanos), blackout));
  }

  private static double since(long openedNanos, Stream<Long> times, Blackout blackout) {
    return seconds(Duration.ofNanos(last(times, blackout) - openedNanos));
  }

  private static long last(Stream<Long> times, Blackout blackout) {
    return times.reduce(blackout.faultNanos(), Math::max);
  }
}
