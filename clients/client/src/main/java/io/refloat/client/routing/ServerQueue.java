package io.refloat.client.routing;

import io.refloat.client.routing.RequestEvent.Leaving;
import io.refloat.client.routing.RequestEvent.Plain;
import io.refloat.client.routing.RequestEvent.SetBack;
import io.refloat.client.routing.RequestMachine.Action;
import io.refloat.environment.Callbacks;
import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import io.refloat.protocol.LingerPolicy;
import io.refloat.protocol.Network.PeerThread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Owns what is queued for one server and in flight to it. Any thread may call its methods, which
 * only leave mail. The mail is read on the thread of the server's connection, which must wake for
 * each call and reply anyway. So a request changes threads once on its way out, and not at all on
 * its way back, and the queue needs no lock.
 */
final class ServerQueue {
  /** So that a flood of mail keeps nothing from leaving. */
  private static final int MAIL_PER_TURN = 1_024;

  private static final long KEPT_IDLE_NANOS = Duration.ofMinutes(1).toNanos();

  private final Router router;
  private final Address server;
  private final PeerThread thread;
  private final Queue<Consumer<Turn>> mail = new ConcurrentLinkedQueue<>();
  private final Runnable readMail = this::readMail;
  private final ReplyReader replies;
  private volatile long lastTurnNanos;
  private volatile boolean isBusy;

  /** Empty during a turn, and whenever no tick is to come. */
  private volatile List<Gathering> gatherings = List.of();

  // Used only on its thread.
  private final Set<SentCall> calls = new LinkedHashSet<>();
  private ServerBatcher batcher = new ServerBatcher();
  private long timesEmptySeen;
  private boolean isInTurn;
  private boolean awaitsTick;
  private boolean isRetired;

  ServerQueue(Router router, Address server, PeerThread thread) {
    this.router = router;
    this.server = server;
    this.thread = thread;
    replies = new ReplyReader(router);
    lastTurnNanos = router.environment.nanos();
  }

  void add(List<Attempt> attempts, long nowNanos) {
    mail.add(turn -> takeIn(attempts, turn));
    for (Gathering lane : gatherings) {
      if (lane.absorbs(attempts, nowNanos)) {
        return;
      }
    }
    thread.tasks().execute(readMail);
  }

  /** False if it is known that a tick would find nothing to do. */
  boolean mayBeDue(long nowNanos) {
    List<Gathering> known = gatherings;
    return known.isEmpty() || known.stream().anyMatch(it -> nowNanos - it.untilNanos >= 0);
  }

  void routesChanged() {
    post(this::rerouteOutdated);
  }

  void abandoned(Attempt attempt) {
    post(
        turn -> {
          if (attempt.lane != null) {
            attempt.lane.abandoned(attempt);
          }
        });
  }

  void tick() {
    post(turn -> awaitsTick = false);
  }

  /** Forgets all that is queued or in flight. Replies that still come reach their requests. */
  void empty() {
    post(
        turn -> {
          calls.clear();
          batcher = new ServerBatcher();
          awaitsTick = false;
        });
  }

  /** Wakes it only if it has work and has done none for a while, or has long had none. */
  void lookAround(long nowNanos) {
    long patience = isBusy || !mail.isEmpty() ? router.watchdog.roundNanos : KEPT_IDLE_NANOS;
    if (nowNanos - lastTurnNanos >= patience) {
      post(turn -> tidyUp(nowNanos, turn));
    }
  }

  /** The letter has a wake of its own, so there is no flag that a lost wake could leave set. */
  private void post(Consumer<Turn> letter) {
    mail.add(letter);
    thread.tasks().execute(readMail);
  }

  /**
   * A reply is dealt with before the connection's next is read. A gateway relies on that, to drop
   * the pages that it has no room for.
   */
  private void postReply(Consumer<Turn> letter) {
    if (thread.isCurrent().getAsBoolean() && !isInTurn) {
      mail.add(letter);
      readMail();
    } else {
      post(letter);
    }
  }

  private void readMail() {
    if (!mail.isEmpty()) {
      isInTurn = true;
      try {
        router.inTurn(this::takeTurn);
      } finally {
        isInTurn = false;
      }
    }
  }

  private void takeTurn(Turn turn) {
    gatherings = List.of();
    // What the first letters send back here, as retries, leaves in its order with the rest.
    readLetters(turn);
    if (readLetters(turn)) {
      thread.tasks().execute(readMail);
    }
    long now = router.environment.nanos();
    // Before the turn ends, since waking callers takes far longer than a call does to leave.
    if (batcher.hasQueued()) {
      depart(now, turn);
    }
    isBusy = !batcher.isIdle();
    lastTurnNanos = now;
  }

  /** Says whether some may be left. */
  private boolean readLetters(Turn turn) {
    int read = 0;
    for (Consumer<Turn> letter; read < MAIL_PER_TURN && (letter = mail.poll()) != null; read++) {
      letter.accept(turn);
    }
    turn.passOn();
    return read == MAIL_PER_TURN;
  }

  private void takeIn(List<Attempt> attempts, Turn turn) {
    if (isRetired) {
      router.queues.add(server, attempts, router.environment.nanos());
      return;
    }
    long now = router.environment.nanos();
    if (batcher.isIdle()) {
      startAfreshIfRested(now);
    }
    for (Attempt attempt : attempts) {
      // The news may have passed this queue before the attempt came.
      if (attempt.isOutdated()) {
        turn.apply(attempt.request, Plain.ROUTE);
      }
      if (attempt.counts()) {
        SendQueue lane = batcher.laneFor(attempt.request);
        RequestEvent refusal = router.overload.refusalOf(attempt, lane, batcher.lanes(), now);
        if (refusal == null) {
          lane.add(attempt);
        } else {
          turn.apply(attempt.request, refusal);
        }
      }
    }
  }

  /** A client that has had all its answers does not wait with its next batch. */
  private void startAfreshIfRested(long now) {
    long timesEmpty = router.outstanding.tally().timesEmpty();
    if (timesEmpty != timesEmptySeen || batcher.hasRested(now)) {
      batcher = new ServerBatcher();
    }
    timesEmptySeen = timesEmpty;
  }

  private void rerouteOutdated(Turn turn) {
    var attempts = new ArrayList<Attempt>();
    calls.forEach(call -> attempts.addAll(call.unanswered()));
    batcher.lanes().forEach(lane -> lane.addQueuedTo(attempts));
    for (Attempt attempt : attempts) {
      if (attempt.isOutdated()) {
        turn.apply(attempt.request, Plain.ROUTE);
      }
    }
  }

  private void tidyUp(long now, Turn turn) {
    awaitsTick = false;
    for (SentCall call : List.copyOf(calls)) {
      if (now - call.overdueNanos > 0) {
        lose(call, null, turn);
      }
    }
    if (batcher.isIdle() && now - lastTurnNanos >= KEPT_IDLE_NANOS) {
      isRetired = true;
      router.queues.remove(server, this);
    }
  }

  private void depart(long now, Turn turn) {
    OutstandingRequests.Tally tally = router.outstanding.tally();
    LingerPolicy pace = router.queues.pace(now, tally);
    List<ServerBatcher.Call> due =
        batcher.takeCalls(
            now, pace, attempt -> turn.apply(attempt.request, new Leaving(attempt)) == Action.SEND);
    for (ServerBatcher.Call call : due) {
      var sent = new SentCall(call, now);
      calls.add(sent);
      RequestKind.Batch batch =
          router.outstanding.batchFor(server, call.attempts(), tally, router.timeout);
      listen(sent, batch.longestCall(), router.calls.send(call.kind(), batch));
    }
    if (batcher.hasQueued()) {
      if (!awaitsTick) {
        awaitsTick = true;
        router.queues.wakeAtNextTick(this, now);
      }
      gatherings = batcher.gatherings(now, pace);
    }
  }

  private void listen(SentCall sent, Duration longest, CompletableFuture<RequestKind.Reply> part) {
    sent.overdueNanos = router.environment.nanos() + 2 * longest.toNanos();
    Callbacks.whenDone(
        part, (reply, failure) -> postReply(turn -> heard(sent, reply, failure, turn)));
  }

  private void heard(
      SentCall sent, RequestKind.@Nullable Reply reply, @Nullable Throwable failure, Turn turn) {
    boolean isFirst = !sent.isHeardOf();
    sent.call.heard(reply, isFirst, sent.sentNanos, router.environment.nanos());
    if (reply == null || !sent.take(reply, (attempt, it) -> replies.read(attempt, it, turn))) {
      lose(sent, failure, turn);
    } else if (reply.progress().getTicket() == 0) {
      calls.remove(sent);
    } else if (router.outstanding.isClosed()) {
      lose(sent, null, turn);
    } else {
      if (isFirst || reply.answers().isEmpty()) {
        sent.unanswered().forEach(attempt -> replies.taken(attempt, !isFirst, turn));
      }
      listen(sent, Limits.LONGEST_TRANSFER, router.calls.redeem(sent.call, server, reply));
    }
  }

  private void lose(SentCall sent, @Nullable Throwable failure, Turn turn) {
    calls.remove(sent);
    Setback setback = Setback.ofLost(sent, server, failure);
    sent.lose().forEach(attempt -> ReplyReader.end(attempt, new SetBack(attempt, setback), turn));
  }
}
