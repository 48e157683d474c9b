package io.refloat.server.scheduling;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.refloat.protocol.data.Advice;
import io.refloat.protocol.data.Refusal;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether one flow is overloaded. Any kind of its work may show that. Then every kind is shed that
 * has to wait, or its few scans would all get in at the cost of far more puts. Thread-safe.
 */
final class OverloadWatch {
  private static final Logger log = LoggerFactory.getLogger(OverloadWatch.class);

  private final Object subject;

  // Guarded by this.
  private final Map<WorkKind, Arrears> arrears = new EnumMap<>(WorkKind.class);
  private volatile @Nullable Shedding shedding;

  /**
   * @param subject names the flow in the log
   */
  OverloadWatch(Object subject, long nowNanos) {
    this.subject = subject;
    for (WorkKind kind : WorkKind.values()) {
      arrears.put(kind, new Arrears(nowNanos));
    }
  }

  synchronized void offered(WorkKind kind, long items) {
    arrearsOf(kind).offered(items);
    Shedding spell = shedding;
    if (spell != null) {
      spell.offered(items);
    }
  }

  synchronized void lackedRoom() {
    arrears.values().forEach(Arrears::lackedRoom);
  }

  void served(WorkKind kind, Served served, long nowNanos) {
    if (begins(kind, served, nowNanos)) {
      log.warn(
          "Shedding the excess of {}: it keeps offering more than gets done, and has waited {} ms",
          subject,
          NANOSECONDS.toMillis(served.longestWaitNanos));
    }
  }

  /** Takes no lock unless it is, or has just been. */
  boolean isOverloaded(long nowNanos) {
    Shedding spell = shedding;
    if (spell != null && ends(spell, nowNanos)) {
      log.info(
          "No longer shedding the excess of {}, after {} ms and {} refusals",
          subject,
          NANOSECONDS.toMillis(nowNanos - spell.beganNanos),
          spell.shedInAll());
    }
    return shedding != null;
  }

  /** For an item that has waited so long, and for nothing but this server. Null if it may go on. */
  @Nullable Refusal refusalAfter(
      WorkKind kind, long waitedNanos, boolean isItsTurn, long nowNanos) {
    if (!isOverloaded(nowNanos)) {
      return null;
    }
    synchronized (this) {
      Shedding spell = shedding;
      return spell == null ? null : spell.refusalAfter(kind, waitedNanos, isItsTurn, nowNanos);
    }
  }

  /** For the callers of work of that kind. Null, with no lock taken, outside a spell. */
  @Nullable Advice adviceOn(WorkKind kind) {
    Shedding spell = shedding;
    if (spell == null) {
      return null;
    }
    synchronized (this) {
      return spell.adviceOn(kind);
    }
  }

  private synchronized boolean begins(WorkKind kind, Served served, long nowNanos) {
    boolean isOverloaded = arrearsOf(kind).served(served, nowNanos);
    Shedding spell = shedding;
    if (spell != null) {
      spell.served(served.items);
    }
    if (spell != null && !spell.isCalm()) {
      arrearsOf(kind).writeOff();
    } else if (isOverloaded) {
      // Also in a calm, which overlooks any load below its margin.
      double rate = arrears.values().stream().mapToDouble(Arrears::rate).sum();
      double peak = arrears.values().stream().mapToDouble(Arrears::rateBehindAQueue).sum();
      long patience = Arrears.patienceNanos(served.timeoutNanos);
      shedding = new Shedding(rate, peak, arrearsOf(kind).shareServed(), patience, nowNanos);
    }
    return spell == null && isOverloaded;
  }

  private synchronized boolean ends(Shedding spell, long nowNanos) {
    boolean ends = spell.equals(shedding) && spell.isOverAt(nowNanos);
    if (ends) {
      shedding = null;
    }
    return ends;
  }

  private Arrears arrearsOf(WorkKind kind) {
    return requireNonNull(arrears.get(kind));
  }
}
