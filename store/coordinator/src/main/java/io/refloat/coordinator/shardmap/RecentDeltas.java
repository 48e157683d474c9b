package io.refloat.coordinator.shardmap;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The latest rounds of one table's news, each beginning where the one before ended. */
final class RecentDeltas {
  private static final int MOST_ROUNDS = 512;
  private static final long MOST_BYTES = 12 << 20;

  private final Deque<ShardMapDelta> rounds = new ArrayDeque<>();
  private long bytes;

  RecentDeltas(ShardMapDelta first) {
    add(first);
  }

  void add(ShardMapDelta round) {
    rounds.addLast(round);
    bytes += round.weight();
    while (rounds.size() > MOST_ROUNDS || (bytes > MOST_BYTES && rounds.size() > 1)) {
      bytes -= rounds.removeFirst().weight();
    }
  }

  long oldestVersion() {
    return rounds.getFirst().since();
  }

  ShardMapDelta newest() {
    return rounds.getLast();
  }

  /** All that is new to a follower at {@code known}, which is no lower than the oldest version. */
  ShardMapDelta after(long known) {
    var missed = new ArrayDeque<PackedMapPage>();
    for (ShardMapDelta round : rounds.reversed()) {
      if (round.version() <= known) {
        break;
      }
      round.pages().reversed().forEach(missed::addFirst);
    }
    ShardMapDelta last = newest();
    return new ShardMapDelta(
        last.schema(), known, last.version(), last.counters(), List.copyOf(missed));
  }
}
