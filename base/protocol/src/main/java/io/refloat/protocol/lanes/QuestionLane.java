package io.refloat.protocol.lanes;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes small calls on a lane, which answers them in their order. The lane ends with the first that
 * is refused or overdue, and when it falls idle. Safe to use from any thread.
 */
final class QuestionLane<Q, R> extends ClientCall.Listener<R> {
  /** A log's next segment is mostly on other nodes. */
  private static final Duration IDLE = Duration.ofSeconds(10);

  private static final Status BEHIND_ANOTHER =
      Status.UNAVAILABLE.withDescription("an earlier call has ended the lane");

  private record Question<R>(CompletableFuture<R> answer, long dueNanos) {}

  private final LaneCall<Q, R> lane;
  private final EventLoop loop;

  // Used only on the lane's thread.
  private final Queue<Question<R>> unanswered = new ArrayDeque<>();
  private boolean isStarted;
  private boolean isOver;
  private long askedNanos = System.nanoTime();

  /** No call has a timer of its own, so one of {@code timeout} may run over by half. */
  QuestionLane(LaneCall<Q, R> lane, EventLoop loop, Duration timeout) {
    this.lane = lane;
    this.loop = loop;
    long half = timeout.toNanos() / 2;
    var looks = loop.scheduleWithFixedDelay(this::look, half, half, TimeUnit.NANOSECONDS);
    lane.closed().thenRun(() -> looks.cancel(false));
  }

  /** Null, with nothing sent, unless the lane stands. */
  @Nullable CompletableFuture<R> ask(Q request, Duration timeout) {
    if (!lane.stands()) {
      return null;
    }
    var question =
        new Question<>(new CompletableFuture<R>(), System.nanoTime() + timeout.toNanos());
    if (loop.inEventLoop()) {
      send(request, question);
    } else {
      loop.execute(() -> send(request, question));
    }
    return question.answer;
  }

  private void send(Q request, Question<R> question) {
    if (isOver) {
      question.answer.completeExceptionally(BEHIND_ANOTHER.asRuntimeException());
      return;
    }
    if (!isStarted) {
      isStarted = true;
      lane.start(this, new Metadata());
    }
    askedNanos = System.nanoTime();
    unanswered.add(question);
    lane.sendMessage(request);
  }

  @Override
  public void onMessage(R answer) {
    unanswered.remove().answer.complete(answer);
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    fail(status.isOk() ? BEHIND_ANOTHER : status);
  }

  private void look() {
    long now = System.nanoTime();
    Question<R> oldest = unanswered.peek();
    if (oldest == null ? now - askedNanos > IDLE.toNanos() : now - oldest.dueNanos > 0) {
      lane.cut();
      fail(Status.DEADLINE_EXCEEDED);
    }
  }

  private void fail(Status ofTheOldest) {
    isOver = true;
    for (Status why = ofTheOldest; !unanswered.isEmpty(); why = BEHIND_ANOTHER) {
      unanswered.remove().answer.completeExceptionally(why.asRuntimeException());
    }
  }
}
