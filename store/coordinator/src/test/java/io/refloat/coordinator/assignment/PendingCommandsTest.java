package io.refloat.coordinator.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.CrashCount;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardContents;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.TargetState;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Limits;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PendingCommandsTest {
  private static final int SHARDS = 400;

  @Test
  void opensWithLongKeysAndManyFilesAreSentInCallsThatAServerAccepts() {
    var key = new RowKey(new byte[Limits.MAX_ROW_KEY_BYTES]);
    var range = new RowKeyRange(key, RowKey.UNBOUNDED);
    var contents =
        new ShardContents(Collections.nCopies(60, new SortedFileRef("f", 1, range)), List.of());
    LongFunction<ShardState> shard = id -> opening(id, range, contents);
    var book = new PendingCommands(new ShardTasks(), new ReportedLoads());
    LongStream.rangeClosed(1, SHARDS).forEach(id -> book.follow(shard.apply(id), 0, 0));

    List<List<PendingCommand>> batches = book.takeDue();

    int each = StateWire.open(shard.apply(1)).getSerializedSize();
    assertThat(batches.stream().mapToInt(List::size).sum()).isEqualTo(SHARDS);
    assertThat(batches.stream().map(batch -> batch.size() * each))
        .allMatch(bytes -> bytes < GrpcNetwork.MAX_MESSAGE_BYTES);
  }

  /** An heir reads a dead log at least once for each call. */
  @Test
  void thousandsOfOrphansReachTheirHeirInOneCallAndAreThenAskedAboutInSeveral() {
    var book = new PendingCommands(new ShardTasks(), new ReportedLoads());
    for (long id = 1; id <= 5_000; id++) {
      ShardState shard = opening(id, RowKeyRange.ALL, ShardContents.EMPTY);
      book.follow(shard.withEditsIn(new IncarnationId(2), 8_000), 0, 0);
    }

    List<List<PendingCommand>> opens = book.takeDue();
    assertThat(opens.size()).isOne();

    opens.getFirst().forEach(it -> it.begun = true);
    book.sendAgain(opens.getFirst());
    assertThat(book.takeDue().size()).isEqualTo(10);
  }

  private static ShardState opening(long id, RowKeyRange range, ShardContents contents) {
    var opening =
        new Assignment(
            Assignment.Phase.OPENING,
            new IncarnationId(1),
            new AssignmentEpoch(id),
            0,
            0,
            CrashCount.NONE);
    return new ShardState(
        new ShardId(id), new TableId(1), range, contents, opening, new TargetState.Open(), 1);
  }
}
