package io.refloat.server.rpc;

import com.google.protobuf.ByteString;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.file.ReadScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the items of one admitted call. Each is first tried from memory, in one turn at a processor.
 * One that would have to wait is left to a thread of its own, with any later changes to its row, so
 * that it holds up nothing else.
 */
final class CallRunner<A, R> {
  private static final Logger log = LoggerFactory.getLogger(CallRunner.class);
  private static final Duration WHEN_NONE_IS_GIVEN = Duration.ofMinutes(1);

  /** An item may be slow without copying much, as when it passes many dead cells. */
  private static final int ITEMS_BETWEEN_CHECKS = 32;

  private final RowOperations<A, R> operations;
  private final PendingCall<A, R> call;
  private final RequestScheduler scheduler;
  private final LongUnaryOperator tableOfShard;
  private final BooleanSupplier wasTimeRight;
  private final Environment environment;
  private final long arrivedNanos;

  CallRunner(
      RowOperations<A, R> operations,
      PendingCall<A, R> call,
      RequestScheduler scheduler,
      LongUnaryOperator tableOfShard,
      BooleanSupplier wasTimeRight,
      Environment environment) {
    this.operations = operations;
    this.call = call;
    this.scheduler = scheduler;
    this.tableOfShard = tableOfShard;
    this.wasTimeRight = wasTimeRight;
    this.environment = environment;
    this.arrivedNanos = environment.nanos();
  }

  /** When its turn is due: by the deadline of the first item, which is a batch's oldest. */
  long dueNanos() {
    return operations.count() == 0 || operations.goesFirst() ? arrivedNanos : deadlineNanos(0);
  }

  /**
   * Never waits. Returns the rest of the work, which waits for the log or the lease.
   *
   * @param lacksTime whether a shard needs the time confirmed, and that was not done for this call
   */
  Runnable beginFromMemory(LongPredicate lacksTime) {
    var immediate = new Group(scheduler.meter(new Deadline(environment, arrivedNanos)));
    var waiting = new ArrayList<List<Integer>>();
    Map<ByteString, List<Integer>> waitingByRow = new HashMap<>();
    boolean unwanted = false;
    for (int index = 0; index < operations.count(); index++) {
      if (index % ITEMS_BETWEEN_CHECKS == 0) {
        unwanted = call.isOver();
      }
      RowOperations.Item item = operations.item(index);
      ByteString key = item.orderKey();
      List<Integer> earlier = waitingByRow.isEmpty() ? null : waitingByRow.get(key);
      if (earlier != null) {
        earlier.add(index);
      } else if (unwanted || isLate(index)) {
        immediate.refuseAsLate(index);
      } else if (lacksTime.test(item.shardId())) {
        immediate.add(index, () -> operations.refused(RequestRefusals.NO_TIME));
      } else if (!immediate.tryFromMemory(index)) {
        waiting.add(new ArrayList<>(List.of(index)));
        if (key != null) {
          waitingByRow.put(key, waiting.getLast());
        }
      }
    }
    call.expect(waiting.size());
    waiting.forEach(this::leaveToWait);
    return immediate::finish;
  }

  private void leaveToWait(List<Integer> indexes) {
    long latest = indexes.stream().mapToLong(i -> deadlineNanos(i) - arrivedNanos).max().orElse(0);
    var deadline = new Deadline(environment, arrivedNanos + latest);
    long table = tableOfShard.applyAsLong(operations.item(indexes.getFirst()).shardId());
    Runnable drop =
        () -> {
          var group = new Group(scheduler.meter(deadline));
          indexes.forEach(group::refuseAsLate);
          group.finish();
        };
    long due = operations.goesFirst() ? arrivedNanos : deadline.nanos();
    scheduler.await(
        table,
        due,
        deadline,
        () -> call.isOver() ? drop : beginWaiting(indexes, table, deadline),
        drop);
  }

  /** They are all of one row, so they share the blocks that the first of them has fetched. */
  private Runnable beginWaiting(List<Integer> indexes, long table, Deadline deadline) {
    var group = new Group(scheduler.meter(deadline, table));
    ReadScope scope = ReadScope.waiting(group.meter);
    for (int index : indexes) {
      if (isLate(index)) {
        group.refuseAsLate(index);
      } else {
        group.add(index, operations.begin(index, scope));
      }
    }
    scope.dropBlocks();
    scheduler.noteWaitingRead(group.meter.reservedBytes());
    return group::finish;
  }

  /**
   * Asked just before each item, since its sender may have tried again while the one before it ran.
   * A sender whose time is already up says one millisecond, as it cannot say less.
   */
  private boolean isLate(int index) {
    return operations.item(index).timeoutMillis() == 1
        || environment.nanos() - deadlineNanos(index) >= 0;
  }

  private long deadlineNanos(int index) {
    long millis = Integer.toUnsignedLong(operations.item(index).timeoutMillis());
    return arrivedNanos + (millis == 0 ? WHEN_NONE_IS_GIVEN.toNanos() : millis * 1_000_000);
  }

  /** Items that are answered together, and the memory of their answers. */
  private final class Group {
    final MemoryMeter meter;
    private final List<Integer> indexes = new ArrayList<>();
    private final List<Supplier<A>> begun = new ArrayList<>();
    private long replyBytes;
    private long moves;

    Group(MemoryMeter meter) {
      this.meter = meter;
    }

    boolean tryFromMemory(int index) {
      if (replyBytes >= ReadHandler.REPLY_BYTES || moves >= ReadScope.MOST_MOVES_AT_ONCE) {
        return false;
      }
      ReadScope scope = ReadScope.immediate(meter);
      try {
        add(index, operations.begin(index, scope));
        return true;
      } catch (ReadScope.WouldWaitException _) {
        scope.dropResult();
        return false;
      } finally {
        // Work that is thrown away counts too. Otherwise a batch of gets that each copy megabytes,
        // and then must wait or are refused, would keep its turn and its memory for minutes.
        replyBytes += scope.copiedBytes() / 2;
        moves += scope.moves();
        scope.dropBlocks();
      }
    }

    void refuseAsLate(int index) {
      add(index, () -> operations.refused(RequestRefusals.TOO_LATE));
    }

    void add(int index, Supplier<A> answer) {
      indexes.add(index);
      begun.add(answer);
    }

    void finish() {
      meter.trim();
      call.answer(indexes, begun.isEmpty() ? List.of() : answers(), meter);
    }

    /** A bug here has changed no shard, so it fails these items, and need not end the process. */
    private List<A> answers() {
      try {
        List<A> answers = operations.finish(begun);
        return wasTimeRight.getAsBoolean()
            ? answers
            : Collections.nCopies(begun.size(), operations.refused(RequestRefusals.NO_TIME));
      } catch (RuntimeException e) {
        log.error("A call could not be answered", e);
        return Collections.nCopies(begun.size(), operations.refused(RequestRefusals.LOST_ANSWER));
      }
    }
  }
}
