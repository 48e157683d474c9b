package io.refloat.server.rpc;

import com.google.protobuf.ByteString;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.protocol.data.Refusal;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.file.ReadScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the items of one admitted call, each as near to the network as it can be:
 *
 * <ol>
 *   <li>A small call begins on the network's thread, and goes on there while its items are brief.
 *   <li>Anything else that is in memory takes its table's turn at a processor.
 *   <li>An item that must wait gets a thread of its own, with any later changes to its row, so that
 *       it holds up nothing else.
 * </ol>
 *
 * No thread waits for the log, a confirmation or an opening shard. Whichever hears of it goes on.
 */
final class CallRunner<A, R> {
  private static final Logger log = LoggerFactory.getLogger(CallRunner.class);

  private static final Duration WHEN_NONE_IS_GIVEN = Duration.ofMinutes(1);

  /** An item may be slow without copying much, as when it passes many dead cells. */
  private static final int ITEMS_BETWEEN_CHECKS = 32;

  /** What a call needs to know of its shards, and of the cluster's time. */
  interface Context {
    long tableOf(long shardId);

    /** Completes when the shard's items are worth trying. Null if they are now. */
    default @Nullable CompletableFuture<?> holdFor(long shardId) {
      return null;
    }

    /** Whether the shard needs the time confirmed, and that was not done for this call. */
    default boolean lacksTime(long shardId) {
      return false;
    }

    /** Whether what has been read may be answered. */
    default CompletableFuture<Boolean> wasTimeRight() {
      return CompletableFuture.completedFuture(true);
    }

    /** For items that were held: one that has checked the time anew, and holds nothing. */
    default CompletableFuture<Context> afterHold() {
      return CompletableFuture.completedFuture(this);
    }
  }

  private final RowOperations<A, R> operations;
  private final PendingCall<A, R> call;
  private final RequestScheduler scheduler;
  private final Environment environment;
  private final long arrivedNanos;

  CallRunner(
      RowOperations<A, R> operations,
      PendingCall<A, R> call,
      RequestScheduler scheduler,
      Environment environment) {
    this.operations = operations;
    this.call = call;
    this.scheduler = scheduler;
    this.environment = environment;
    this.arrivedNanos = environment.nanos();
  }

  /** Never waits. */
  void start(Context context) {
    new FromMemory(context, operations.count(), IntUnaryOperator.identity()).start();
  }

  /** The same once the context is known. */
  void startWith(CompletableFuture<Context> context) {
    context.thenAccept(this::start).exceptionally(CallRunner::uncaught);
  }

  /** A future would keep a bug to itself, and the call would never be answered. */
  private static @Nullable Void uncaught(Throwable bug) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, bug);
    return null;
  }

  private void leaveToWait(Context context, List<Integer> indexes) {
    long latest = indexes.stream().mapToLong(i -> deadlineNanos(i) - arrivedNanos).max().orElse(0);
    var deadline = new Deadline(environment, arrivedNanos + latest);
    long table = context.tableOf(operations.item(indexes.getFirst()).shardId());
    Runnable drop =
        () -> {
          var group = new Group(context, scheduler.meter(deadline));
          indexes.forEach(index -> group.refuse(index, RequestRefusals.TOO_LATE));
          group.finish();
        };
    long due = operations.goesFirst() ? arrivedNanos : deadline.nanos();
    scheduler.await(
        table,
        due,
        deadline,
        () -> call.isOver() ? drop : beginWaiting(context, indexes, table, deadline),
        drop);
  }

  /** They are all of one row, so they share the blocks that the first of them has fetched. */
  private Runnable beginWaiting(
      Context context, List<Integer> indexes, long table, Deadline deadline) {
    var group = new Group(context, scheduler.meter(deadline, table));
    ReadScope scope = ReadScope.waiting(group.meter);
    for (int index : indexes) {
      if (isLate(operations.item(index))) {
        group.refuse(index, RequestRefusals.TOO_LATE);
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
  private boolean isLate(RowOperations.Item item) {
    return item.timeoutMillis() == 1 || environment.nanos() - deadlineNanos(item) >= 0;
  }

  private long deadlineNanos(int index) {
    return deadlineNanos(operations.item(index));
  }

  private long deadlineNanos(RowOperations.Item item) {
    long millis = Integer.toUnsignedLong(item.timeoutMillis());
    return arrivedNanos + (millis == 0 ? WHEN_NONE_IS_GIVEN.toNanos() : millis * 1_000_000);
  }

  /** One try at some of the items, in order and without waiting. One thread has it at a time. */
  private final class FromMemory {
    private final Context context;
    private final int count;
    private final IntUnaryOperator indexAt;
    private final long table;
    private final Group group;
    private final List<List<Integer>> waiting = new ArrayList<>();
    private final Map<ByteString, List<Integer>> waitingByRow = new HashMap<>();
    private final Map<Long, Held> heldByShard = new LinkedHashMap<>();
    private int done;
    private long replyBytes;
    private long moves;

    private record Held(CompletableFuture<?> until, List<Integer> indexes) {}

    FromMemory(Context context, int count, IntUnaryOperator indexAt) {
      this.context = context;
      this.count = count;
      this.indexAt = indexAt;
      table =
          count == 0
              ? RequestScheduler.NO_TABLE
              : context.tableOf(operations.item(indexAt.applyAsInt(0)).shardId());
      group = new Group(context, scheduler.meter(new Deadline(environment, arrivedNanos)));
    }

    void start() {
      if (!operations.isSmall() || !scheduler.tryToComputeHere(table, () -> run(true))) {
        queue();
      }
    }

    /** Its turn is due by the deadline of the first item, which is a batch's oldest. */
    void queue() {
      boolean first = count == 0 || operations.goesFirst();
      long due = first ? arrivedNanos : deadlineNanos(indexAt.applyAsInt(0));
      scheduler.compute(table, due, () -> run(false));
    }

    /** Returns what follows once the processor has been given back. */
    private Runnable run(boolean briefly) {
      for (boolean unwanted = false; done < count; done++) {
        if (done % ITEMS_BETWEEN_CHECKS == 0) {
          unwanted = call.isOver();
        }
        if (!begin(indexAt.applyAsInt(done), unwanted, briefly)) {
          return this::queue;
        }
      }
      call.expect(waiting.size() + heldByShard.size());
      if (!waiting.isEmpty()) {
        operations.expectWaits();
      }
      waiting.forEach(indexes -> leaveToWait(context, indexes));
      heldByShard.values().forEach(this::tryAgainAfter);
      return group::finish;
    }

    /** False, with nothing changed, if the item cannot be done briefly. */
    private boolean begin(int index, boolean unwanted, boolean briefly) {
      RowOperations.Item item = operations.item(index);
      List<Integer> earlier = putOffBefore(item);
      CompletableFuture<?> hold = context.holdFor(item.shardId());
      if (earlier != null) {
        earlier.add(index);
      } else if (unwanted || isLate(item)) {
        group.refuse(index, RequestRefusals.TOO_LATE);
      } else if (hold != null) {
        heldByShard.put(item.shardId(), new Held(hold, new ArrayList<>(List.of(index))));
      } else if (context.lacksTime(item.shardId())) {
        group.refuse(index, RequestRefusals.NO_TIME);
      } else if (replyBytes >= ReadHandler.REPLY_BYTES || moves >= ReadScope.MOST_MOVES_AT_ONCE) {
        mustWait(index, item);
      } else if (briefly) {
        return attempt(index, item, ReadScope.brief(group.meter, moves, 2 * replyBytes));
      } else {
        return attempt(index, item, ReadScope.immediate(group.meter));
      }
      return true;
    }

    /** The items that this one must stay behind, if any. */
    private @Nullable List<Integer> putOffBefore(RowOperations.Item item) {
      Held held = heldByShard.isEmpty() ? null : heldByShard.get(item.shardId());
      if (held != null) {
        return held.indexes();
      }
      return waitingByRow.isEmpty() ? null : waitingByRow.get(item.orderKey());
    }

    private boolean attempt(int index, RowOperations.Item item, ReadScope scope) {
      try {
        group.add(index, operations.begin(index, scope));
      } catch (ReadScope.WouldWaitException _) {
        scope.dropResult();
        if (scope.wasNotBrief()) {
          return false;
        }
        mustWait(index, item);
      } finally {
        // Work that is thrown away counts too. Otherwise a batch of gets that each copy megabytes,
        // and then must wait or are refused, would keep its turn and its memory for minutes.
        replyBytes += scope.copiedBytes() / 2;
        moves += scope.moves();
        scope.dropBlocks();
      }
      return true;
    }

    private void mustWait(int index, RowOperations.Item item) {
      waiting.add(new ArrayList<>(List.of(index)));
      if (item.orderKey() != null) {
        waitingByRow.put(item.orderKey(), waiting.getLast());
      }
    }

    /** At a processor, since the thread that has opened a shard has others to open. */
    private void tryAgainAfter(Held held) {
      List<Integer> indexes = held.indexes();
      held.until()
          .handle((_, _) -> context)
          .thenCompose(Context::afterHold)
          .thenAccept(later -> new FromMemory(later, indexes.size(), indexes::get).queue())
          .exceptionally(CallRunner::uncaught);
    }
  }

  /** Items that are answered together, and the memory of their answers. */
  private final class Group {
    final MemoryMeter meter;
    private final Context context;
    private final List<Integer> indexes = new ArrayList<>();
    private final List<Supplier<A>> begun = new ArrayList<>();

    Group(Context context, MemoryMeter meter) {
      this.context = context;
      this.meter = meter;
    }

    void refuse(int index, Refusal refusal) {
      add(index, () -> operations.refused(refusal));
    }

    void add(int index, Supplier<A> answer) {
      indexes.add(index);
      begun.add(answer);
    }

    void finish() {
      meter.trim();
      // Encoding a large reply would hold up the thread that hears from storage.
      boolean isLarge =
          meter.reservedBytes() > ReadScope.MOST_BRIEF_BYTES
              || begun.size() > RowOperations.MOST_IN_A_SMALL_CALL;
      Executor encoder = isLarge ? scheduler::offload : Runnable::run;
      answers()
          .exceptionally(this::afterBug)
          .thenAcceptAsync(answers -> call.answer(indexes, answers, meter), encoder)
          .exceptionally(CallRunner::uncaught);
    }

    private CompletableFuture<List<A>> answers() {
      if (begun.isEmpty()) {
        return CompletableFuture.completedFuture(List.of());
      }
      return CompletableFuture.completedFuture(begun)
          .thenCompose(operations::finish)
          .thenCompose(
              answers ->
                  context
                      .wasTimeRight()
                      .thenApply(right -> right ? answers : allRefused(RequestRefusals.NO_TIME)));
    }

    /** A bug here has changed no shard, so it fails these items, and need not end the process. */
    private List<A> afterBug(Throwable bug) {
      log.error("A call could not be answered", bug);
      return allRefused(RequestRefusals.LOST_ANSWER);
    }

    private List<A> allRefused(Refusal refusal) {
      return Collections.nCopies(begun.size(), operations.refused(refusal));
    }
  }
}
