package io.refloat.drill.pauses;

import com.google.protobuf.ByteString;
import io.refloat.client.OperationRequest;
import io.refloat.client.ShardInfo;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Load;
import java.util.List;
import java.util.function.Predicate;

/**
 * One operation to be timed.
 *
 * @param halves the rows that it pauses, cut where their two sides may come back at different times
 * @param outcome holds for some shard once it has taken effect
 */
record Change(OperationRequest request, List<RowRange> halves, Predicate<ShardInfo> outcome) {
  static Change move(String table, RowRange shard, String server) {
    return new Change(
        OperationRequest.moveShard(table, keyOf(shard), server),
        shard.cut(2),
        covers(shard).and(it -> it.server() != null && it.server().getName().equals(server)));
  }

  static Change split(String table, RowRange shard) {
    List<RowRange> halves = shard.cut(2);
    return new Change(
        OperationRequest.splitShard(table, keyOf(halves.getLast())),
        halves,
        covers(halves.getLast()));
  }

  static Change merge(String table, RowRange lower, RowRange upper) {
    return new Change(
        OperationRequest.mergeShards(table, keyOf(lower)),
        List.of(lower, upper),
        covers(new RowRange(lower.first(), upper.last())));
  }

  private static ByteString keyOf(RowRange rows) {
    return ByteString.copyFrom(rows.startKey());
  }

  private static Predicate<ShardInfo> covers(RowRange rows) {
    return shard -> Load.rowsOf(shard).equals(rows);
  }
}
