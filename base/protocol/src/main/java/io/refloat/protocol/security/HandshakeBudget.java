package io.refloat.protocol.security;

import io.netty.channel.EventLoop;
import io.refloat.protocol.fairness.PerCallerQueue;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Bounds what one port computes for callers who have yet to show a certificate. Handshakes run on
 * the threads that also carry heartbeats and requests, and anybody can begin one at no cost.
 *
 * <p>They may take a quarter of one processor. A handshake that succeeds is given its time back, so
 * a crowd of honest callers is not held to that. The rest wait, unread. Machines take turns, and of
 * each machine's connections the newest goes first, since its caller has not given up yet.
 *
 * <p>First steps and later steps take turns too. In one queue no handshake would succeed, and earn
 * its time back, until every machine of a crowd had begun one.
 */
final class HandshakeBudget {
  private static final int SHARE = 4;
  private static final long MOST_SAVED = Duration.ofMillis(100).toNanos();

  /** So that it also bounds how many handshakes are under way, and with that their memory. */
  private static final long LEAST_CHARGE = Duration.ofMillis(1).toNanos();

  /** Anything longer was a pause of this process, or its code being loaded. */
  private static final long MOST_CHARGE = Duration.ofMillis(20).toNanos();

  /** One step of a handshake, to be run on {@code loop}. It has {@code begun} after its first. */
  record Turn(EventLoop loop, boolean begun, Runnable step) {}

  // Guarded by this.
  private final PerCallerQueue<Object, Turn> firstSteps = new PerCallerQueue<>();
  private final PerCallerQueue<Object, Turn> laterSteps = new PerCallerQueue<>();
  private boolean lastHadBegun;
  private long savedNanos = MOST_SAVED;
  private long countedUntil = System.nanoTime();
  private boolean dealing;

  /** Whether a step may run at once. If not, {@code turn} is run later, unless it is withdrawn. */
  synchronized boolean mayRunOrQueue(Object machine, Turn turn) {
    if (nobodyWaits() && saved() > 0) {
      return true;
    }
    queueOf(turn.begun).add(machine, turn);
    if (!dealing) {
      dealing = true;
      turn.loop.execute(() -> deal(turn.loop));
    }
    return false;
  }

  synchronized void withdraw(Object machine, Turn turn) {
    queueOf(turn.begun).remove(machine, turn);
  }

  /** Returns what was charged for a step that took so long. */
  synchronized long charge(long nanos) {
    long charged = Math.max(LEAST_CHARGE, Math.min(nanos, MOST_CHARGE));
    savedNanos = saved() - charged;
    return charged;
  }

  synchronized void refund(long nanos) {
    savedNanos += nanos;
  }

  /** One at a time, since what a step costs is known only afterwards. */
  private synchronized void deal(EventLoop loop) {
    if (nobodyWaits()) {
      dealing = false;
    } else if (saved() <= 0) {
      loop.schedule(() -> deal(loop), SHARE * (LEAST_CHARGE - savedNanos), TimeUnit.NANOSECONDS);
    } else {
      if (queueOf(!lastHadBegun).size() > 0) {
        lastHadBegun = !lastHadBegun;
      }
      Turn turn = queueOf(lastHadBegun).takeInTurn();
      turn.loop.execute(
          () -> {
            try {
              turn.step.run();
            } finally {
              deal(turn.loop);
            }
          });
    }
  }

  private PerCallerQueue<Object, Turn> queueOf(boolean begun) {
    return begun ? laterSteps : firstSteps;
  }

  private boolean nobodyWaits() {
    return firstSteps.size() + laterSteps.size() == 0;
  }

  private long saved() {
    long now = System.nanoTime();
    savedNanos = Math.min(savedNanos + (now - countedUntil) / SHARE, MOST_SAVED);
    countedUntil = now;
    return savedNanos;
  }
}
