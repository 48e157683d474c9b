package io.refloat.coordinator.shardmap;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The latest rounds of one table's news, each beginning where the one before ended. */
final class RecentDeltas {
  private static final int MOST_ROUNDS = 512;
  private static final long MOST_BYTES = 4 << 20;
  private static final long MOST_JOINED_BYTES = 128 << 10;

  private final Deque<ShardMapDelta> rounds = new ArrayDeque<>();
  private long bytes;

  RecentDeltas(ShardMapDelta first) {
    add(first);
  }

  void add(ShardMapDelta round) {
    rounds.addLast(round);
    bytes += round.bytes();
    while (rounds.size() > MOST_ROUNDS || (bytes > MOST_BYTES && rounds.size() > 1)) {
      bytes -= rounds.removeFirst().bytes();
    }
  }

  long oldestVersion() {
    return rounds.getFirst().since();
  }

  long newestVersion() {
    return rounds.getLast().version();
  }

  /**
   * What to tell next to a follower at {@code known}, which is from the oldest version to just
   * short of the newest: one long round, or as many short ones as make a reply.
   */
  List<ShardMapDelta> after(long known) {
    var missed = new ArrayDeque<ShardMapDelta>();
    for (ShardMapDelta round : rounds.reversed()) {
      if (round.version() <= known) {
        break;
      }
      missed.addFirst(round);
    }
    var joined = new ArrayList<>(List.of(missed.removeFirst()));
    long room = joined.getFirst().isLong() ? -1 : MOST_JOINED_BYTES - joined.getFirst().bytes();
    for (ShardMapDelta round : missed) {
      room -= round.bytes();
      if (room < 0 || round.isLong()) {
        break;
      }
      joined.add(round);
    }
    return joined;
  }
}
