package io.refloat.drill.load;

import io.refloat.drill.history.Call;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * The longest that each client waited for any request in a stretch of time. Safe from any thread.
 */
public final class ClientWaits {
  private final AtomicLongArray longestNanos;
  private volatile long endNanos = Long.MAX_VALUE;

  ClientWaits(int clients) {
    longestNanos = new AtomicLongArray(clients);
  }

  /** Leaves out the requests that are due later. Those that are waiting still count in full. */
  public void endAt(long nanos) {
    endNanos = nanos;
  }

  /** For each client, from when the request was due. Complete once the load has stopped. */
  public List<Long> longestNanos() {
    return IntStream.range(0, longestNanos.length()).mapToObj(longestNanos::get).toList();
  }

  void add(int client, Call call) {
    long waited = call.returned() - call.due();
    if (call.due() < endNanos && waited > longestNanos.get(client)) {
      longestNanos.accumulateAndGet(client, waited, Math::max);
    }
  }
}
