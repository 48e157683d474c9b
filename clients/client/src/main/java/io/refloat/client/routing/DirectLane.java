package io.refloat.client.routing;

import io.refloat.environment.Callbacks;
import io.refloat.protocol.Address;
import io.refloat.protocol.data.Refusal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The {@link DirectReads} of one kind, for one table at one server. Gets gather while a few calls
 * are out, as they do in a {@link SendQueue}. Safe to use from any thread.
 */
final class DirectLane {
  private static final int CALLS_OF_GETS = 2;
  private static final int MOST_REQUESTS = 64;

  private final Address server;
  private final SendQueue.Key key;
  private final DirectReads.Books books;
  private final int mostCalls;

  // Guarded by this. Whoever takes a call or an attempt out of here sees to its end.
  private final Queue<Attempt> unsent = new ArrayDeque<>();
  private final List<Call> calls = new ArrayList<>();
  private int requests;
  private int answered;
  private long ticks;

  /** Until the next tick that finds no trouble, or for good once it has ended. */
  private boolean isShut;

  private static final class Call {
    final List<Attempt> attempts = new ArrayList<>();
    final CompletableFuture<RequestKind.Reply> forRouter = new CompletableFuture<>();
    final long tick;

    Call(long tick) {
      this.tick = tick;
    }
  }

  DirectLane(Address server, SendQueue.Key key, DirectReads.Books books) {
    this.server = server;
    this.key = key;
    this.books = books;
    mostCalls = key.kind() == RequestKind.GET ? CALLS_OF_GETS : MOST_REQUESTS;
  }

  /** False, with nothing done, if the lane is full or shut. */
  boolean offer(Attempt attempt) {
    Call due;
    synchronized (this) {
      if (isShut || requests == MOST_REQUESTS) {
        return false;
      }
      requests++;
      unsent.add(attempt);
      due = beginCall();
    }
    send(due);
    return true;
  }

  /** Called in the router's turn. True if the lane has been idle, and has now ended. */
  boolean tickOrEnd() {
    boolean isHeldUp = books.isHeldUp(server, key);
    boolean isSlow;
    int done;
    synchronized (this) {
      if (requests == 0 && answered == 0 && !isHeldUp) {
        isShut = true;
        return true;
      }
      isSlow = !calls.isEmpty() && calls.get(0).tick < ticks;
      isShut = isHeldUp;
      done = answered;
      answered = 0;
      ticks++;
    }
    books.countAnswered(key, done);
    if (isSlow) {
      handOverAll();
    }
    return false;
  }

  /** Called in the router's turn. */
  void handOverAll() {
    List<Call> sent;
    List<Attempt> waiting;
    synchronized (this) {
      isShut = true;
      sent = List.copyOf(calls);
      waiting = List.copyOf(unsent);
      calls.clear();
      unsent.clear();
      requests = 0;
    }
    sent.forEach(call -> books.adopt(server, call.attempts, call.forRouter));
    waiting.forEach(attempt -> books.admit(attempt.request));
  }

  private @Nullable Call beginCall() {
    if (unsent.isEmpty() || calls.size() == mostCalls) {
      return null;
    }
    var call = new Call(ticks);
    while (!unsent.isEmpty() && call.attempts.size() < key.kind().maxBatch) {
      call.attempts.add(unsent.remove());
    }
    calls.add(call);
    return call;
  }

  private void send(@Nullable Call call) {
    if (call != null) {
      Callbacks.whenDone(
          books.send(server, call.attempts), (reply, failure) -> heard(call, reply, failure));
    }
  }

  private void heard(Call call, RequestKind.@Nullable Reply reply, @Nullable Throwable failure) {
    boolean isGood = reply != null && answersAll(reply, call.attempts);
    if (!isGood) {
      books.inTurn(this::handOverAll);
    }
    if (reply == null) {
      call.forRouter.completeExceptionally(Objects.requireNonNull(failure));
    } else if (isGood && end(call)) {
      for (int i = 0; i < call.attempts.size(); i++) {
        call.attempts.get(i).request.result.complete(reply.answers().get(i).reply());
      }
    } else {
      call.forRouter.complete(reply);
    }
  }

  /** False if the router has it. */
  private boolean end(Call call) {
    Call due;
    synchronized (this) {
      if (!calls.remove(call)) {
        return false;
      }
      requests -= call.attempts.size();
      answered += call.attempts.size();
      due = beginCall();
    }
    send(due);
    return true;
  }

  private static boolean answersAll(RequestKind.Reply reply, List<Attempt> attempts) {
    if (reply.progress().getTicket() != 0
        || reply.progress().getIndexesCount() > 0
        || reply.answers().size() != attempts.size()) {
      return false;
    }
    for (int i = 0; i < attempts.size(); i++) {
      RequestKind.Answer answer = reply.answers().get(i);
      TablePin pin = attempts.get(i).request.pin;
      if (answer.refusal().getReason() != Refusal.Reason.REASON_UNSPECIFIED
          || (pin != null && !pin.accept(attempts.get(i), answer.reply()))) {
        return false;
      }
    }
    return true;
  }
}
