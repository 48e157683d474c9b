package io.refloat.drill.overload;

import io.refloat.drill.history.Call;
import io.refloat.drill.history.History;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.Window;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One table's requests before, during and after the overload, from one pass over its history. */
final class Timeline {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  final Latencies usual = new Latencies();
  final Latencies overloaded = new Latencies();
  final Latencies answeredWhileOverloaded = new Latencies();

  private final Window before;
  private final Window during;
  private final List<Latencies> secondsAfter;
  private final long[] answeredByTenth = new long[10];
  private long sent;

  /** All windows are on the clock of the history. */
  Timeline(History history, Window before, Window during, Duration after) {
    this.before = before;
    this.during = during;
    secondsAfter = Stream.generate(Latencies::new).limit(after.toSeconds()).toList();
    history.forEach(this::add);
  }

  /** The requests that really left during the overload, whenever they were due. */
  long sentWhileOverloaded() {
    return sent;
  }

  /** The requests that were answered in each tenth of the overload. */
  LongStream answeredByTenth() {
    return LongStream.of(answeredByTenth);
  }

  boolean isNormalIn(int secondAfter) {
    Latencies second = secondsAfter.get(secondAfter);
    return second.count() > 0
        && second.failed() == 0
        && second.percentile(99).compareTo(usual.percentile(99).multipliedBy(2)) <= 0;
  }

  private void add(Call call) {
    if (call.kind() == Call.Kind.SCANNED) {
      return;
    }
    sent += holds(during, call.invoked()) ? 1 : 0;
    if (call.outcome().answered() && holds(during, call.returned())) {
      answeredWhileOverloaded.add(call);
      long tenth = (call.returned() - during.from()) * 10 / during.length().toNanos();
      answeredByTenth[(int) tenth]++;
    }
    long second = Math.floorDiv(call.due() - during.to(), SECOND);
    if (holds(before, call.due())) {
      usual.add(call);
    } else if (holds(during, call.due())) {
      overloaded.add(call);
    } else if (second >= 0 && second < secondsAfter.size()) {
      secondsAfter.get((int) second).add(call);
    }
  }

  private static boolean holds(Window window, long nanos) {
    return nanos >= window.from() && nanos < window.to();
  }
}
