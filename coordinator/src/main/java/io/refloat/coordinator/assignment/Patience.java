package io.refloat.coordinator.assignment;

import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.state.ShardId;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Says when to stop waiting for a server to carry out an order. */
final class Patience {
  private static final int OPEN_FAILURES = 3;
  private static final Duration OPEN_LIMIT = Duration.ofSeconds(30);
  private static final Duration EXCUSE_LASTS = Duration.ofSeconds(10);

  private final Environment environment;
  private final OrderBook book;
  private final FailureDetector detector;
  private final Map<ShardId, Integer> abandonedOpens = new HashMap<>();

  Patience(Environment environment, OrderBook book, FailureDetector detector) {
    this.environment = environment;
    this.book = book;
    this.detector = detector;
  }

  /** How many servers in a row have failed to open the shard. */
  int abandonedOpens(ShardId shard) {
    return abandonedOpens.getOrDefault(shard, 0);
  }

  void abandonOpen(ShardId shard) {
    abandonedOpens.merge(shard, 1, Integer::sum);
  }

  void forget(ShardId shard) {
    abandonedOpens.remove(shard);
  }

  /**
   * Notes that the server is still at work on an order. It is excused if it is getting on while
   * many others have opens too: then the recovery is slow and not the server, and to begin again
   * elsewhere would only make it slower.
   */
  void stillWorking(Order order, long progress) {
    if (progress != order.progress && 3 * book.serversOpening() > detector.liveServers()) {
      order.excusedNanos = environment.nanos();
    }
    order.progress = progress;
  }

  boolean isHopeless(Order order) {
    if (!detector.canBlameServers()) {
      order.sinceNanos = environment.nanos();
      return false;
    }
    Duration waited = environment.since(order.sinceNanos);
    return switch (order.need.kind()) {
      case OPEN -> order.failures >= OPEN_FAILURES || isOverdue(order, waited);
      // The detector evicts a server that does not close.
      case FLUSH, CLOSE, DISCARD -> false;
    };
  }

  /** Each server gets longer than the last, in case the shard simply takes that long. */
  private boolean isOverdue(Order open, Duration waited) {
    return waited.compareTo(OPEN_LIMIT.multipliedBy(abandonedOpens(open.need.shard()) + 1L)) > 0
        && environment.since(open.excusedNanos).compareTo(EXCUSE_LASTS) > 0;
  }
}
