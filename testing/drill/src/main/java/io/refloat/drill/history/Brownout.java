package io.refloat.drill.history;

import com.google.common.base.Preconditions;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The seconds in which over 1% of the requests that were due failed, or took over 100 ms from when
 * they were due. A request belongs to the second in which it was due, however late it was sent.
 *
 * @param watched each whole second from the start of a window
 */
public record Brownout(List<Tally> watched) {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final int TOLERATED_PERCENT = 1;

  /** The requests of one second, and those of them that failed or were slow. */
  public record Tally(long due, long bad) {
    /**
     * An open loop always has some due. If none is recorded, it fell behind and never sent them.
     */
    boolean isBrownedOut() {
      return due == 0 || 100 * bad > TOLERATED_PERCENT * due;
    }

    Tally plus(Tally other) {
      return new Tally(due + other.due, bad + other.bad);
    }
  }

  /** Takes one pass over the history of an open loop. */
  public static Brownout of(History history, Window window, Predicate<Call> wellBehaved) {
    int seconds = Math.toIntExact(window.length().toSeconds());
    var due = new long[seconds];
    var bad = new long[seconds];
    history.forEach(
        call -> {
          long second = Math.floorDiv(call.due() - window.from(), SECOND_NANOS);
          if (second >= 0 && second < seconds && call.isRouted() && wellBehaved.test(call)) {
            due[(int) second]++;
            bad[(int) second] += isBad(call) ? 1 : 0;
          }
        });
    return new Brownout(
        IntStream.range(0, seconds).mapToObj(at -> new Tally(due[at], bad[at])).toList());
  }

  private static boolean isBad(Call call) {
    return !call.outcome().answered() || call.returned() - call.due() > SLOW_NANOS;
  }

  /** The requests of both together. They were recorded apart, in the same seconds. */
  public Brownout plus(Brownout other) {
    Preconditions.checkArgument(watched.size() == other.watched.size(), "the windows differ");
    return new Brownout(
        IntStream.range(0, watched.size())
            .mapToObj(at -> watched.get(at).plus(other.watched.get(at)))
            .toList());
  }

  public int seconds() {
    return (int) watched.stream().filter(Tally::isBrownedOut).count();
  }

  /** A brownout that is this long had not ended when the drill stopped looking. */
  public int watchedSeconds() {
    return watched.size();
  }
}
