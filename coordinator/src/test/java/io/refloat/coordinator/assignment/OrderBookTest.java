package io.refloat.coordinator.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.core.Wire;
import io.refloat.coordinator.placement.Loads;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.Contents;
import io.refloat.coordinator.state.CrashCount;
import io.refloat.coordinator.state.Epoch;
import io.refloat.coordinator.state.Goal;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.KeyRange;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.Shard;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.SortedFile;
import io.refloat.coordinator.state.TableId;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Limits;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OrderBookTest {
  private static final int SHARDS = 400;

  @Test
  void opensWithLongKeysAndManyFilesAreSentInCallsThatAServerAccepts() {
    var key = new RowKey(new byte[Limits.MAX_ROW_KEY_BYTES]);
    var range = new KeyRange(key, RowKey.UNBOUNDED);
    var contents = new Contents(Collections.nCopies(60, new SortedFile("f", 1, range)), List.of());
    var opening =
        new Assignment(
            Assignment.Phase.OPENING,
            new Incarnation(1),
            new Epoch(1),
            0,
            0,
            Duration.ZERO,
            CrashCount.NONE);
    LongFunction<Shard> shard =
        id ->
            new Shard(
                new ShardId(id), new TableId(1), range, contents, opening, new Goal.Open(), 1);
    var book = new OrderBook(new Loads());
    LongStream.rangeClosed(1, SHARDS).forEach(id -> book.follow(shard.apply(id), 0));

    List<List<Order>> batches = book.takeDue();

    int each = Wire.open(shard.apply(1), Duration.ZERO).getSerializedSize();
    assertThat(batches.stream().mapToInt(List::size).sum()).isEqualTo(SHARDS);
    assertThat(batches.stream().map(batch -> batch.size() * each))
        .allMatch(bytes -> bytes < GrpcNetwork.MAX_MESSAGE_BYTES);
  }
}
