package io.refloat.server.rpc;

import io.grpc.Status;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.protocol.Limits;
import io.refloat.protocol.LingerPolicy;
import io.refloat.protocol.ReplyPace;
import io.refloat.protocol.TrackedReply;
import io.refloat.protocol.data.Progress;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.file.ReadScope;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The answers of one admitted call, on their way to its caller: whole, or in parts as they become
 * ready (see {@code Progress} in data.proto). Each keeps its memory until the network has sent it.
 */
final class PendingCall<A, R> implements AnswerSink<A> {
  private static final Logger log = LoggerFactory.getLogger(PendingCall.class);

  /** So long a part is held for something to say: well within the caller's timeout. */
  static final Duration HOLD = Limits.CALL_TIMEOUT.multipliedBy(2).dividedBy(5);

  /** A client limits the calls that it has heard nothing of, so the first part comes sooner. */
  private static final Duration FIRST_HOLD = HOLD.dividedBy(100);

  private static final Duration STARVED_GATHERING = HOLD.dividedBy(4);

  /** For a reply whose caller has just left another unread, if it is in the way of others. */
  private static final Duration AFTER_AN_UNREAD_REPLY = Duration.ofMillis(20);

  /** The calls of one method whose callers hold a ticket for the next part. */
  static final class Tickets<R> {
    private final Map<Long, PendingCall<?, R>> calls = new ConcurrentHashMap<>();

    CompletableFuture<R> redeem(long ticket) {
      PendingCall<?, R> call = calls.remove(ticket);
      if (call == null) {
        throw Status.NOT_FOUND.withDescription("no such ticket").asRuntimeException();
      }
      return call.nextPart();
    }
  }

  /**
   * What the call was admitted with.
   *
   * @param tickets null if the caller wants one whole reply
   * @param load begins a part's progress with what the caller should know of the server's load
   * @param release gives back the memory of the request
   */
  record Terms<R>(
      @Nullable Tickets<R> tickets,
      Supplier<Progress.Builder> load,
      WaitingCallers.Call standing,
      Runnable release) {}

  private record Answers<A>(List<Integer> indexes, List<A> values, long bytes, MemoryMeter meter) {}

  private record Part<A, R>(TrackedReply<R> reply, List<Answers<A>> answers, boolean last) {}

  private final RowOperations<A, R> operations;
  private final Terms<R> terms;
  private final Environment environment;

  /** The groups of items that are being worked on, and one more until the last part has gone. */
  private final AtomicInteger holds = new AtomicInteger(2);

  // Guarded by this.
  private final Queue<Answers<A>> ready = new ArrayDeque<>();
  private long readyBytes;
  private int itemsLeft;
  private @Nullable TrackedReply<R> asked;
  private Environment.@Nullable Alarm alarm;
  private boolean hasReplied;
  private boolean isGathering;
  private boolean over;

  PendingCall(
      RowOperations<A, R> operations,
      Terms<R> terms,
      Environment environment,
      TrackedReply<R> first) {
    this.operations = operations;
    this.terms = terms;
    this.environment = environment;
    this.asked = first;
    this.itemsLeft = operations.count();
  }

  /**
   * Sees to it that the caller hears of the call in time, however long it waits for a processor or
   * the log. Otherwise it would be taken for lost, and sent again to the back of the queue.
   */
  synchronized void keepCallerWaiting(EqualAlarms afterHold) {
    if (terms.tickets() != null) {
      alarm = afterHold.set(this::sayStillAtWork);
    }
  }

  @Override
  public void putOff(List<Integer> indexes) {
    expectAnotherGroup();
  }

  void expectAnotherGroup() {
    holds.incrementAndGet();
    terms.standing().beginsToWait();
  }

  /** For a call whose first group is known to take a while. */
  void sayAtWorkSoon() {
    terms.standing().beginsToWait();
    sendIfDue(false);
  }

  @Override
  public synchronized boolean isOver() {
    return over;
  }

  /** Closes {@code meter} once the answers have been sent. */
  @Override
  public void answer(List<Integer> indexes, List<A> values, MemoryMeter meter) {
    long bytes = 0;
    for (A value : values) {
      bytes += operations.replyBytes(value);
    }
    boolean kept;
    synchronized (this) {
      itemsLeft -= indexes.size();
      if (itemsLeft == 0) {
        terms.standing().waitsNoMore();
      }
      kept = !over && !indexes.isEmpty();
      if (kept) {
        ready.add(new Answers<>(indexes, values, bytes, meter));
        readyBytes += bytes;
      }
    }
    if (!kept) {
      meter.close();
    }
    sendIfDue(false);
    letGo();
  }

  private CompletableFuture<R> nextPart() {
    var reply = new TrackedReply<R>();
    boolean isBrief;
    synchronized (this) {
      isBrief =
          readyBytes <= ReadScope.MOST_BRIEF_BYTES / 2
              && operations.count() <= RowItems.MOST_IN_A_SMALL_CALL;
      asked = reply;
      cancelAlarm();
    }
    endWithTheCallerOf(reply);
    if (isBrief) {
      sendIfDue(false);
    } else {
      environment.start("next part", () -> sendIfDue(false));
    }
    return reply;
  }

  private void sendIfDue(boolean evenIfEmpty) {
    Part<A, R> part = terms.tickets() == null ? takeWhole() : takePart(evenIfEmpty);
    if (part == null) {
      return;
    }
    part.reply()
        .sent()
        .whenComplete(
            (_, _) -> {
              part.answers().forEach(answers -> answers.meter().close());
              if (part.last()) {
                letGo();
              }
            });
    deliver(part);
    if (!part.reply().sent().isDone()) {
      awaitReading(part.reply(), part.answers().stream().mapToLong(Answers::bytes).sum());
    }
  }

  /** A slow link gets its time, though at other callers' cost only while it keeps pace. */
  private void awaitReading(TrackedReply<R> reply, long bytes) {
    WaitingCallers.Call standing = terms.standing();
    var anySize = Deadline.after(environment, SlowCallerTimeout.USUAL);
    var onPace = Deadline.after(environment, ReplyPace.timeFor(bytes));
    BooleanSupplier isInTheWay =
        () ->
            anySize.hasPassed()
                ? standing.isMemoryWantedByOthers() || standing.isRoomWanted()
                : holdsMuch(bytes) && standing.isMemoryWantedByOthers();
    var unread =
        new SlowCallerTimeout(
            environment,
            standing.followsUnreadReply() ? AFTER_AN_UNREAD_REPLY : Limits.CALL_TIMEOUT,
            Limits.LONGEST_TRANSFER,
            () -> (onPace.hasPassed() || !standing.keepsPace()) && isInTheWay.getAsBoolean(),
            () -> {
              standing.wasLeftUnread();
              reply.abandon();
            });
    reply.sent().whenComplete((_, _) -> unread.cancel());
  }

  /** A bug here has changed no shard, so it fails this call, and need not end the process. */
  private void deliver(Part<A, R> part) {
    try {
      part.reply().complete(terms.tickets() == null ? whole(part) : inPart(part, terms.tickets()));
    } catch (RuntimeException e) {
      log.error("A reply could not be built", e);
      part.reply().completeExceptionally(Status.INTERNAL.withCause(e).asRuntimeException());
      part.reply().sent().complete(true);
    }
  }

  private synchronized @Nullable Part<A, R> takeWhole() {
    TrackedReply<R> reply = asked;
    if (reply == null || (itemsLeft > 0 && readyBytes < ReadHandler.REPLY_BYTES)) {
      return null;
    }
    asked = null;
    over = true;
    var part = new Part<>(reply, List.copyOf(ready), true);
    ready.clear();
    return part;
  }

  private synchronized @Nullable Part<A, R> takePart(boolean evenIfEmpty) {
    TrackedReply<R> reply = asked;
    if (reply == null) {
      return null;
    }
    if (ready.isEmpty() && itemsLeft > 0 && !evenIfEmpty) {
      if (!hasReplied) {
        cancelAlarm();
      }
      Duration hold = hasReplied ? HOLD : environment.stretched(FIRST_HOLD);
      alarm = alarm != null ? alarm : environment.after(hold, this::sayStillAtWork);
      return null;
    }
    if (itemsLeft > 0 && !evenIfEmpty && gathersMore()) {
      return null;
    }
    asked = null;
    hasReplied = true;
    isGathering = false;
    cancelAlarm();
    var taken = new ArrayList<Answers<A>>();
    for (long before = readyBytes;
        !ready.isEmpty() && before - readyBytes < ReadHandler.REPLY_BYTES; ) {
      taken.add(ready.remove());
      readyBytes -= taken.getLast().bytes();
    }
    over = ready.isEmpty() && itemsLeft == 0;
    return new Part<>(reply, taken, over);
  }

  /** Each part costs a call, which on a starved machine is dearer than the answers in it. */
  private boolean gathersMore() {
    if (!environment.isStarved() || LingerPolicy.isWorthwhile(0, readyBytes)) {
      return false;
    }
    if (!isGathering) {
      isGathering = true;
      cancelAlarm();
      alarm = environment.after(STARVED_GATHERING, this::sayStillAtWork);
    }
    return true;
  }

  private void sayStillAtWork() {
    environment.start("next part", () -> sendIfDue(true));
  }

  private R whole(Part<A, R> part) {
    var all =
        new ArrayList<>(
            Collections.nCopies(
                operations.count(), operations.refused(RequestRefusals.REPLY_FULL)));
    long bytes = 0;
    for (Answers<A> answers : part.answers()) {
      for (int i = 0; i < answers.indexes().size() && bytes < ReadHandler.REPLY_BYTES; i++) {
        all.set(answers.indexes().get(i), answers.values().get(i));
      }
      bytes += answers.bytes();
    }
    return operations.reply(all, Progress.getDefaultInstance());
  }

  private R inPart(Part<A, R> part, Tickets<R> tickets) {
    // First, since it is the ticket's running out that ends the call if the rest should fail.
    long ticket = part.last() ? 0 : issue(tickets, part.reply().sent());
    var progress = terms.load().get().setTicket(ticket);
    if (part.answers().size() == 1
        && part.answers().getFirst().values().size() == operations.count()) {
      return operations.reply(part.answers().getFirst().values(), progress.build());
    }
    var values = new ArrayList<A>();
    for (Answers<A> answers : part.answers()) {
      progress.addAllIndexes(answers.indexes());
      values.addAll(answers.values());
    }
    return operations.reply(values, progress.build());
  }

  private synchronized long issue(Tickets<R> tickets, CompletableFuture<?> sent) {
    long ticket = environment.secureRandom().nextLong() | 1; // whoever has it gets the rows
    tickets.calls.put(ticket, this);
    // A caller asks for the next part as soon as it has this one, but cannot before.
    CompletableFuture<Long> leftNanos = sent.thenApply(_ -> environment.nanos());
    alarm =
        new SlowCallerTimeout(
            environment,
            HOLD,
            () ->
                hasBeenOutFor(HOLD, leftNanos) && holdsMuch(0) && terms.standing().isMemoryWanted(),
            () -> {
              if (tickets.calls.remove(ticket) != null) {
                environment.start("abandon", this::abandon);
              }
            });
    return ticket;
  }

  private boolean hasBeenOutFor(Duration time, CompletableFuture<Long> leftNanos) {
    return leftNanos.isDone() && environment.since(leftNanos.join()).compareTo(time) >= 0;
  }

  /** Whether this call holds a good piece of the memory for its caller. */
  private boolean holdsMuch(long unsentBytes) {
    long held;
    synchronized (this) {
      held = unsentBytes + readyBytes;
    }
    return held >= MemoryMeter.SMALL_READ_BYTES;
  }

  /** Gives the call up, if its caller leaves while it waits for {@code reply}. */
  void endWithTheCallerOf(TrackedReply<R> reply) {
    reply
        .sent()
        .thenRun(
            () -> {
              if (!reply.isDone() && withdraw(reply)) {
                reply.completeExceptionally(
                    Status.CANCELLED.withDescription("the caller has gone").asRuntimeException());
                environment.start("abandon", this::abandon);
              }
            });
  }

  /** False if a part has been taken for it already. */
  @SuppressWarnings("ReferenceEquality")
  private synchronized boolean withdraw(TrackedReply<R> reply) {
    if (reply != asked) {
      return false;
    }
    asked = null;
    cancelAlarm();
    return true;
  }

  /** Its items that have not begun never will. */
  private void abandon() {
    List<Answers<A>> unsent;
    synchronized (this) {
      over = true;
      unsent = List.copyOf(ready);
      ready.clear();
    }
    unsent.forEach(answers -> answers.meter().close());
    letGo();
  }

  private void cancelAlarm() {
    if (alarm != null) {
      alarm.cancel();
      alarm = null;
    }
  }

  private void letGo() {
    if (holds.decrementAndGet() == 0) {
      terms.release().run();
    }
  }
}
