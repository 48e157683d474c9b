package io.refloat.server.rpc;

import com.google.protobuf.ByteString;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.protocol.data.Refusal;
import io.refloat.server.scheduling.Admission;
import io.refloat.server.scheduling.Cost;
import io.refloat.server.scheduling.Flow;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.file.ReadScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
 *   <li>Anything else that is in memory takes its flow's turn at a processor.
 *   <li>An item that must wait gets a thread of its own, with any later changes to its row, so that
 *       it holds up nothing else.
 * </ol>
 *
 * No thread waits for the log, a confirmation or an opening shard. Whichever hears of it goes on.
 */
final class CallRunner<A> {
  private static final Logger log = LoggerFactory.getLogger(CallRunner.class);

  /** An item may be slow without copying much, as when it passes many dead cells. */
  private static final int ITEMS_BETWEEN_CHECKS = 32;

  /** What a call needs to know of its shards, and of the cluster's time. */
  interface Context {
    /** Completes when the shard's items are worth trying. Null if they are now. */
    default @Nullable CompletableFuture<?> holdFor(long shardId) {
      return null;
    }

    /** Whether the shard needs the time confirmed, and that was not done for this call. */
    default boolean lacksTime(long shardId) {
      return false;
    }

    /** If not, {@link #wasTimeRight} need not be asked. */
    default boolean checksTimeAfterwards() {
      return true;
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

  private final RowItems<A> operations;
  private final AnswerSink<A> call;
  private final Admission admission;
  private final RequestScheduler scheduler;
  private final Environment environment;
  private final long arrivedNanos;

  CallRunner(
      RowItems<A> operations,
      AnswerSink<A> call,
      Admission admission,
      RequestScheduler scheduler,
      Environment environment) {
    this.operations = operations;
    this.call = call;
    this.scheduler = scheduler;
    this.environment = environment;
    this.admission = admission;
    this.arrivedNanos = admission.arrivedNanos();
  }

  /** Never waits. */
  void start(Context context) {
    new FromMemory(context, operations.count(), IntUnaryOperator.identity(), false).start();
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

  private void leaveToWait(Context context, List<Integer> indexes, boolean wereHeld) {
    long latest = indexes.stream().mapToLong(i -> deadlineNanos(i) - arrivedNanos).max().orElse(0);
    var deadline = new Deadline(environment, arrivedNanos + latest);
    Flow flow = admission.flowOf(indexes.getFirst());
    Runnable drop =
        () -> {
          var group = new Group(context, scheduler.meter(deadline), wereHeld);
          indexes.forEach(index -> group.refuse(index, RequestRefusals.TOO_LATE));
          group.finish();
        };
    Supplier<Runnable> work =
        () ->
            call.isOver()
                ? drop
                : beginWaiting(
                    new Group(context, scheduler.meter(deadline, flow), wereHeld), indexes, flow);
    long due = operations.goesFirst() ? arrivedNanos : deadline.nanos();
    scheduler.await(flow, admission.placeInLine(due), deadline, work, drop);
  }

  /** They are all of one row, so they share the blocks that the first of them has fetched. */
  private Runnable beginWaiting(Group group, List<Integer> indexes, Flow flow) {
    ReadScope scope = ReadScope.waiting(group.meter);
    for (int index : indexes) {
      Refusal refusal = refusalAtItsTurn(index, operations.item(index), group.wereHeld);
      if (refusal != null) {
        group.refuse(index, refusal);
      } else {
        long cost = costOf(scope) - Cost.ITEM;
        long cells = scope.cellsExamined();
        group.add(index, operations.begin(index, scope));
        admission.sample(
            index, Math.max(costOf(scope) - cost, Cost.ITEM), scope.cellsExamined() - cells);
      }
    }
    flow.charge(costOf(scope), scope.cellsExamined(), environment.nanos());
    scope.dropBlocks();
    scheduler.noteWaitingRead(group.meter.reservedBytes());
    return group::finish;
  }

  private static long costOf(ReadScope scope) {
    return Cost.ITEM
        + Math.max(scope.cellsExamined(), scope.moves())
        + Cost.ofBytes(scope.copiedBytes());
  }

  /**
   * Asked just before each item, since its sender may have tried again while the one before it ran.
   * A sender whose time is already up says one millisecond, as it cannot say less. What has waited
   * for its shard to open is no sign of overload, and is not shed.
   */
  private @Nullable Refusal refusalAtItsTurn(int index, RowItems.Item item, boolean wasHeld) {
    long now = environment.nanos();
    Refusal shed = wasHeld ? null : admission.refusalAtItsTurn(index, now);
    boolean isLate =
        item.timeoutMillis() == 1 || now - admission.deadlineNanos(item.timeoutMillis()) >= 0;
    return shed == null && isLate ? RequestRefusals.TOO_LATE : shed;
  }

  private long deadlineNanos(int index) {
    return admission.deadlineNanos(operations.item(index).timeoutMillis());
  }

  /** One try at some of the items, in order and without waiting. One thread has it at a time. */
  private final class FromMemory {
    private final Context context;
    private final int count;
    private final IntUnaryOperator indexAt;
    private final Group group;
    private final List<List<Integer>> waiting = new ArrayList<>();
    private final Map<ByteString, List<Integer>> waitingByRow = new HashMap<>();
    private final Map<Long, Held> heldByShard = new LinkedHashMap<>();
    private int done;
    private long replyBytes;
    private long moves;

    /** Of the items since the last charge, which are all of one flow. */
    private long unchargedCost;

    private long unchargedCells;

    private record Held(CompletableFuture<?> until, List<Integer> indexes) {}

    FromMemory(Context context, int count, IntUnaryOperator indexAt, boolean wereHeld) {
      this.context = context;
      this.count = count;
      this.indexAt = indexAt;
      group =
          new Group(context, scheduler.meter(new Deadline(environment, arrivedNanos)), wereHeld);
    }

    void start() {
      if (!operations.isSmall()
          || !scheduler.tryToComputeHere(nextFlow(), operations.isPatient(), () -> run(true))) {
        queue();
      }
    }

    /** Its turn is due by the deadline of the first item, which is a batch's oldest. */
    void queue() {
      boolean first = count == 0 || operations.goesFirst();
      long due = first ? arrivedNanos : deadlineNanos(indexAt.applyAsInt(0));
      scheduler.compute(nextFlow(), admission.placeInLine(due), () -> run(false));
    }

    private Flow nextFlow() {
      return count == 0 ? admission.firstFlow() : admission.flowOf(indexAt.applyAsInt(done));
    }

    /** Returns what follows once the processor has been given back. */
    private Runnable run(boolean briefly) {
      if (count > 0 && !beginSome(briefly)) {
        return this::queue;
      }
      if (waiting.isEmpty() && heldByShard.isEmpty()) {
        return group::finish;
      }
      waiting.forEach(call::putOff);
      heldByShard.values().forEach(held -> call.putOff(held.indexes()));
      if (!waiting.isEmpty()) {
        operations.expectWaits();
        waiting.forEach(indexes -> leaveToWait(context, indexes, group.wereHeld));
      }
      heldByShard.values().forEach(this::tryAgainAfter);
      return group::finish;
    }

    /** Charges each item to its own flow. False if the rest must wait for another turn. */
    private boolean beginSome(boolean briefly) {
      Flow flow = nextFlow();
      long ofSlice = 0;
      for (boolean unwanted = false; done < count; done++) {
        if (done % ITEMS_BETWEEN_CHECKS == 0) {
          unwanted = call.isOver();
        }
        if (!nextFlow().equals(flow)) {
          ofSlice += charge(flow);
          flow = nextFlow();
        }
        boolean givesWay = ofSlice + unchargedCost >= Cost.SLICE && scheduler.areProcessorsWanted();
        if (givesWay || !begin(indexAt.applyAsInt(done), unwanted, briefly)) {
          break;
        }
      }
      charge(flow);
      return done == count;
    }

    private long charge(Flow flow) {
      long cost = unchargedCost;
      unchargedCost = 0;
      flow.charge(cost, unchargedCells, environment.nanos());
      unchargedCells = 0;
      return cost;
    }

    /** False, with nothing changed, if the item cannot be done briefly. */
    private boolean begin(int index, boolean unwanted, boolean briefly) {
      RowItems.Item item = operations.item(index);
      Refusal refusal = admission.refusalAtTheDoor(index);
      List<Integer> earlier = refusal == null ? putOffBefore(item) : null;
      if (earlier != null) {
        earlier.add(index);
        return true;
      }
      if (refusal == null) {
        refusal =
            unwanted ? RequestRefusals.TOO_LATE : refusalAtItsTurn(index, item, group.wereHeld);
      }
      CompletableFuture<?> hold = refusal == null ? context.holdFor(item.shardId()) : null;
      if (refusal != null) {
        group.refuse(index, refusal);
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
    private @Nullable List<Integer> putOffBefore(RowItems.Item item) {
      Held held = heldByShard.isEmpty() ? null : heldByShard.get(item.shardId());
      if (held != null) {
        return held.indexes();
      }
      return waitingByRow.isEmpty() ? null : waitingByRow.get(item.orderKey());
    }

    private boolean attempt(int index, RowItems.Item item, ReadScope scope) {
      try {
        group.add(index, operations.begin(index, scope));
        admission.sample(index, costOf(scope), scope.cellsExamined());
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
        unchargedCost += costOf(scope);
        unchargedCells += scope.cellsExamined();
        scope.dropBlocks();
      }
      return true;
    }

    private void mustWait(int index, RowItems.Item item) {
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
          .thenAccept(later -> new FromMemory(later, indexes.size(), indexes::get, true).queue())
          .exceptionally(CallRunner::uncaught);
    }
  }

  /** Items that are answered together, and the memory of their answers. */
  private final class Group {
    final MemoryMeter meter;

    /** Whether they waited here for their shard to open. */
    final boolean wereHeld;

    private final Context context;
    private final List<Integer> indexes = new ArrayList<>();
    private final List<Supplier<A>> begun = new ArrayList<>();

    Group(Context context, MemoryMeter meter, boolean wereHeld) {
      this.wereHeld = wereHeld;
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
              || begun.size() > RowItems.MOST_IN_A_SMALL_CALL;
      answers().whenComplete((answers, bug) -> hand(answers, bug, isLarge));
    }

    /** One stage and not a chain, since each stage costs a small call a part of its time. */
    private void hand(@Nullable List<A> answers, @Nullable Throwable bug, boolean isLarge) {
      try {
        List<A> given = answers != null ? answers : afterBug(bug);
        if (isLarge) {
          scheduler.offload(() -> answer(given));
        } else {
          answer(given);
        }
      } catch (RuntimeException | Error e) {
        uncaught(e);
      }
    }

    private void answer(List<A> answers) {
      admission.answered(
          indexes, at -> operations.refusalIn(answers.get(at)), wereHeld, environment.nanos());
      call.answer(indexes, answers, meter);
    }

    private CompletableFuture<List<A>> answers() {
      if (begun.isEmpty()) {
        return CompletableFuture.completedFuture(List.of());
      }
      try {
        CompletableFuture<List<A>> finished = operations.finish(begun);
        return context.checksTimeAfterwards()
            ? finished.thenCompose(this::ifTimeWasRight)
            : finished;
      } catch (RuntimeException | Error e) {
        return CompletableFuture.failedFuture(e);
      }
    }

    private CompletableFuture<List<A>> ifTimeWasRight(List<A> answers) {
      return context
          .wasTimeRight()
          .thenApply(right -> right ? answers : allRefused(RequestRefusals.NO_TIME));
    }

    /** A bug here has changed no shard, so it fails these items, and need not end the process. */
    private List<A> afterBug(@Nullable Throwable bug) {
      log.error("A call could not be answered", bug);
      return allRefused(RequestRefusals.LOST_ANSWER);
    }

    private List<A> allRefused(Refusal refusal) {
      return Collections.nCopies(begun.size(), operations.refused(refusal));
    }
  }
}
