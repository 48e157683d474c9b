package io.refloat.protocol;

import io.refloat.environment.Environment;
import io.refloat.environment.Reminder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The callers' ends of a network's shared streams. A client has thousands, and with an alarm for
 * each, a quiet one would do more for its alarms than for its calls. Its calls all have the same
 * usual timeout, so they share one, at which all are looked at. Thread-safe.
 */
final class StandingStreams {
  private static final long NEVER = Long.MAX_VALUE;

  /** A caller learns a stream's connection only from a frame, so all connections share this. */
  final Map<Long, CallFrames.Receiver> byToken = new ConcurrentHashMap<>();

  private final Environment environment;
  private final Reminder alarm;
  private final long originNanos;

  /** From the origin. An alarm that rings before this was overtaken, and needs no look. */
  private final AtomicLong dueNanos = new AtomicLong(NEVER);

  /** Still set when a ring is made again, after an error of the JVM. */
  private volatile boolean isLooking;

  StandingStreams(Environment environment) {
    this.environment = environment;
    originNanos = environment.nanos();
    alarm = new Reminder(environment, this::ring);
  }

  /** Has those of clients looked at by then. Nearly always that is arranged already. */
  void lookBy(long nanos, long nowNanos) {
    long due = dueNanos.get();
    if (nanos - originNanos < due) {
      due = dueNanos.accumulateAndGet(nanos - originNanos, Math::min);
    }
    alarm.setBy(originNanos + due, nowNanos);
  }

  private void ring() {
    long now = environment.nanos();
    long due = dueNanos.get();
    if (isLooking || due <= now - originNanos) {
      isLooking = true;
      dueNanos.set(NEVER); // each stream asks again
      for (CallFrames.Receiver each : byToken.values()) {
        if (each instanceof ClientCallMux stream && stream.isOfClients) {
          stream.look();
        }
      }
      isLooking = false;
    } else if (due != NEVER) {
      alarm.setBy(originNanos + due, now);
    }
  }
}
