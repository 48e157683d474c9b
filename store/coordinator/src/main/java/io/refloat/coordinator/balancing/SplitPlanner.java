package io.refloat.coordinator.balancing;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.operations.SplitShard;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.protocol.Limits;
import io.refloat.protocol.control.ChooseSplitKeyReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the shards that may be too large or too hot. Only a shard's server can say whether that is
 * so, and at which key to split it. For one thread at a time.
 */
final class SplitPlanner {
  /** Questions to one server in a round. */
  private static final int MOST_PER_SERVER = 8;

  /** A slip of the hand in a setting must not exhaust every node's memory. */
  private static final int MOST_SHARDS_PER_SERVER = 5_000;

  private final long splitBytes;

  /** The files of the shards that were found not to need a split, or to have no key for one. */
  private final Map<ShardId, List<SortedFileRef>> declined = new ConcurrentHashMap<>();

  /** What to ask a shard's server. */
  record Question(ShardState shard, String table, boolean byLoad) {}

  SplitPlanner(long splitBytes) {
    this.splitBytes = splitBytes;
  }

  /** A file that it shares with others, since a split, counts whole. */
  static long fileBytesAtMost(ShardState shard) {
    long bytes = 0;
    for (SortedFileRef file : shard.contents().files()) {
      bytes += file.bytes();
    }
    return bytes;
  }

  static boolean hasRoom(int shards, int servers) {
    return shards < (long) MOST_SHARDS_PER_SERVER * servers;
  }

  /** Whether a server's advice is a key at which the shard can be split. */
  static boolean isInside(RowKey key, ShardState shard) {
    return key.compareTo(shard.range().start()) > 0
        && key.bytes().length <= Limits.MAX_ROW_KEY_BYTES
        && (shard.range().end().isUnbounded() || key.compareTo(shard.range().end()) < 0);
  }

  /** The hot shards first, and then the largest. */
  List<Question> plan(ClusterSample sample, LoadHistory history) {
    if (!hasRoom(sample.shards().size(), sample.servers().size())) {
      return List.of();
    }
    var questions = new ArrayList<Question>();
    var unchanged = new HashSet<ShardId>();
    for (ShardState shard : sample.shards()) {
      if (shard.contents().files().equals(declined.get(shard.id()))) {
        unchanged.add(shard.id());
      }
      boolean isLarge = !unchanged.contains(shard.id()) && fileBytesAtMost(shard) > splitBytes;
      if (sample.isAvailable(shard) && (isLarge || history.staysHot(shard.id()))) {
        questions.add(new Question(shard, sample.tableOf(shard).name(), !isLarge));
      }
    }
    declined.keySet().retainAll(unchanged);
    Multiset<IncarnationId> asked = HashMultiset.create();
    questions.sort(
        Comparator.comparing(Question::byLoad)
            .thenComparingLong(it -> fileBytesAtMost(it.shard()))
            .reversed());
    var chosen = new ArrayList<Question>();
    for (Question question : questions) {
      if (asked.add(question.shard().server(), 1) < MOST_PER_SERVER) {
        chosen.add(question);
      }
    }
    return chosen;
  }

  /** The split that a server's answer calls for. For any thread. */
  Optional<Proposal> answered(Question question, ChooseSplitKeyReply reply) {
    ShardState shard = question.shard();
    RowKey key = StateWire.key(reply.getKey());
    if (isInside(key, shard) && (question.byLoad() || reply.getBytes() > splitBytes)) {
      return Optional.of(
          new Proposal(
              ProposalReason.SPLIT,
              new SplitShard(question.table(), key),
              List.of(shard),
              shard.server()));
    }
    if (!question.byLoad()) {
      declined.put(shard.id(), shard.contents().files());
    }
    return Optional.empty();
  }
}
