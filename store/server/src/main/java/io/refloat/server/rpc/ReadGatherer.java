package io.refloat.server.rpc;

import io.refloat.environment.Environment;
import io.refloat.environment.Reminder;
import io.refloat.protocol.Beat;
import io.refloat.protocol.Network;
import io.refloat.protocol.data.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Keeps patient reads for the next beat of writes, while that beat is long. A read that comes alone
 * finds its code cold, and has storage confirm it alone, so it costs as much as eight writes.
 * Together they share both. See journal/decisions/the-beat.md. Thread-safe.
 */
final class ReadGatherer {
  /** They are not admitted yet, so this bounds their memory. More would save nothing. */
  static final int MOST_CALLS = 64;

  private final Beat beat;
  private final Environment environment;
  private final Executor afterTurn;
  private final Executor logLoop;
  private final Reminder missedBeat;

  // Guarded by this.
  private List<Runnable> waiting = new ArrayList<>();

  /** When the writes are taken to have ceased, unless more come. No read waits past it. */
  private long untilNanos;

  ReadGatherer(Beat beat, Environment environment, Network network) {
    this.beat = beat;
    this.environment = environment;
    afterTurn = network.afterTurn(environment);
    logLoop = network.logLoop(environment);
    missedBeat = new Reminder(environment, this::admitIfOverdue);
    untilNanos = environment.nanos();
  }

  /** Whether a read is one to {@link #add}. */
  boolean wants(Origin origin) {
    return origin.getPatientReads() && beat.isLong() && areWritesComing();
  }

  private synchronized boolean areWritesComing() {
    return environment.nanos() - untilNanos < 0;
  }

  /** Runs {@code admit} on the next beat, or at once if none is coming. It must not throw. */
  void add(Runnable admit) {
    if (!tryToKeep(admit)) {
      admit.run();
    }
  }

  private synchronized boolean tryToKeep(Runnable admit) {
    long now = environment.nanos();
    if (now - untilNanos >= 0 || waiting.size() == MOST_CALLS) {
      return false;
    }
    missedBeat.setBy(untilNanos, now);
    return waiting.add(admit);
  }

  /**
   * For the thread that has just admitted a beat's writes. Those ask for a clock once its turn is
   * over, and run on the log's loop. The reads use that loop while the question is under way.
   */
  synchronized void onBeat() {
    untilNanos = environment.nanos() + 2 * beat.periodNanos();
    if (!waiting.isEmpty()) {
      afterTurn.execute(() -> logLoop.execute(this::admitAll));
    }
  }

  private synchronized void admitIfOverdue() {
    long now = environment.nanos();
    if (waiting.isEmpty()) {
      return;
    }
    if (now - untilNanos >= 0) {
      logLoop.execute(this::admitAll);
    } else {
      missedBeat.setBy(untilNanos, now);
    }
  }

  private void admitAll() {
    List<Runnable> all;
    synchronized (this) {
      all = waiting;
      waiting = new ArrayList<>();
    }
    all.forEach(Runnable::run);
  }
}
