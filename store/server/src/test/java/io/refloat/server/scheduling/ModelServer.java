package io.refloat.server.scheduling;

import static java.time.Duration.ofMillis;

import io.refloat.environment.Environment;
import io.refloat.protocol.data.Advice;
import io.refloat.protocol.data.Origin;
import io.refloat.protocol.data.Refusal;
import io.refloat.shard.budget.MemoryBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/** The real door and queue, in front of one processor that takes a fixed time for each request. */
final class ModelServer {
  static final int CAPACITY = 200;

  enum End {
    ANSWERED,
    SHED,
    NO_ROOM,
    REFUSED_IN_THE_CLIENT,
    TIMED_OUT
  }

  record Request(Caller caller, double madeS, double endedS, End end) {
    double tookS() {
      return endedS - madeS;
    }
  }

  final List<Request> ended = new ArrayList<>();
  Duration serviceTime = ofMillis(1_000 / CAPACITY);

  /** That every request spends in its client, whatever the load. */
  Duration delay = Duration.ZERO;

  long heapBytesEach = 64;

  /** What a request costs more if it has waited for less than 100 ms, as in a small batch. */
  Duration surchargeOnThePrompt = Duration.ZERO;

  /** That the last refusal for want of room has asked for. */
  int lastPauseMillis;

  private final Environment node;
  private final RequestScheduler scheduler;
  private final Semaphore processor = new Semaphore(1, true);
  private final long startNanos;

  ModelServer(Environment node) {
    this.node = node;
    scheduler = new RequestScheduler(node, new MemoryBudget(node, 256 << 20), Runnable::run);
    startNanos = node.nanos();
  }

  double nowS() {
    return (double) (node.nanos() - startNanos) / 1e9;
  }

  void stall(Duration time) {
    node.start(
        "stall",
        () -> {
          processor.acquireUninterruptibly();
          pass(time);
          processor.release();
        });
  }

  List<Request> where(Predicate<Request> test) {
    return ended.stream().filter(test).toList();
  }

  void pass(Duration time) {
    try {
      node.sleep(time);
    } catch (InterruptedException e) {
      throw new CancellationException();
    }
  }

  /** Follows the advice in replies, and tries nothing again. */
  final class Client {
    private final Caller caller;
    private final Duration timeout;
    long table = 1;
    boolean asksAnInheritedShard;
    private int wantedPerMille;
    private double adviceEndsS;

    Client(Caller caller, Duration timeout) {
      this.caller = caller;
      this.timeout = timeout;
    }

    /** On time, whatever has become of earlier requests. */
    void offer(double timesTheCapacity, int seconds) {
      double rate = timesTheCapacity * CAPACITY;
      for (int i = 0; i < rate * seconds; i++) {
        var _ = make(false);
        pass(Duration.ofNanos((long) (1e9 / rate)));
      }
    }

    CompletableFuture<End> make(boolean hasWaitedForItsShard) {
      return make(hasWaitedForItsShard, !hasWaitedForItsShard);
    }

    CompletableFuture<End> repeatAfterALostCall() {
      return make(true, true);
    }

    private CompletableFuture<End> make(boolean hasDetoured, boolean isOffer) {
      double madeS = nowS();
      var end = new CompletableFuture<End>();
      var _ = end.thenAccept(how -> ended.add(new Request(caller, madeS, nowS(), how)));
      if (madeS < adviceEndsS && node.random().nextInt(1_000) >= wantedPerMille) {
        end.complete(End.REFUSED_IN_THE_CLIENT);
        return end;
      }
      var origin =
          Origin.newBuilder()
              .addWaited(hasDetoured ? 0 : 1 + (int) delay.toMillis())
              .setOffered(isOffer ? 1 : 0);
      int left = (int) timeout.toMillis();
      Admission admission =
          Admissions.ofOne(
              scheduler, caller, table, origin.build(), left, asksAnInheritedShard, heapBytesEach);
      Refusal refusal = admission.refusalAtTheDoor(0);
      if (refusal != null) {
        end.complete(heed(refusal));
        return end;
      }
      long deadline = admission.deadlineNanos(left);
      scheduler.compute(
          admission.firstFlow(),
          admission.placeInLine(deadline),
          () -> {
            End how = serve(admission, deadline);
            admission.release();
            return () -> end.complete(how);
          });
      return end;
    }

    private End serve(Admission admission, long deadlineNanos) {
      Refusal refusal = admission.refusalAtItsTurn(0, node.nanos());
      if (refusal != null) {
        return heed(refusal);
      }
      if (node.nanos() - deadlineNanos >= 0) {
        return End.TIMED_OUT;
      }
      processor.acquireUninterruptibly();
      boolean isPrompt = node.since(admission.arrivedNanos()).toMillis() < 100;
      pass(isPrompt ? serviceTime.plus(surchargeOnThePrompt) : serviceTime);
      processor.release();
      admission.firstFlow().charge(Cost.ITEM, node.nanos());
      admission.answered(List.of(0), _ -> null, false, node.nanos());
      Advice advice = admission.advice();
      if (advice != null) {
        wantedPerMille = advice.getWantedPerMille();
        adviceEndsS = nowS() + advice.getLastsMillis() / 1e3;
      }
      return node.nanos() - deadlineNanos >= 0 ? End.TIMED_OUT : End.ANSWERED;
    }

    private End heed(Refusal refusal) {
      if (refusal.getHoldBack()) {
        lastPauseMillis = refusal.getRetryAfterMillis();
        return End.NO_ROOM;
      }
      wantedPerMille = refusal.getWantedPerMille();
      adviceEndsS = nowS() + refusal.getRetryAfterMillis() / 1e3;
      return End.SHED;
    }
  }
}
