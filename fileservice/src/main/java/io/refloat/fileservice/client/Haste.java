package io.refloat.fileservice.client;

import java.time.Duration;

/**
 * Lets a log's writer leave a slow copy early, but seldom. A short lag is often only a pause, and
 * each move costs new spares, so a busy cluster must not make its writers hop. For one thread.
 */
final class Haste {
  static final Duration LAG_ALLOWED = Duration.ofMillis(25);
  static final Duration PRICE = Duration.ofSeconds(5);
  static final int IN_A_ROW = 3;

  private long brokeAtNanos;

  /** Nothing is saved up at first, while new connections make any copy lag. */
  Haste(long nowNanos) {
    this.brokeAtNanos = nowNanos;
  }

  boolean isAffordable(long nowNanos) {
    return savedNanos(nowNanos) >= PRICE.toNanos();
  }

  void spend(long nowNanos) {
    brokeAtNanos = nowNanos - (savedNanos(nowNanos) - PRICE.toNanos());
  }

  private long savedNanos(long nowNanos) {
    return Math.min(nowNanos - brokeAtNanos, IN_A_ROW * PRICE.toNanos());
  }
}
