package io.refloat.environment;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Where one node records what it does. A real node exports it to Prometheus. Nothing can be read
 * back through this interface, so no decision depends on it. Safe to use from any thread.
 *
 * <p>A name is the one that Prometheus shows, so that a search for it finds the code: {@code
 * refloat_}, then words in lower case, then the unit. Labels are pairs of a key and a value, and
 * one name always has the same keys. Values come from a small fixed set, such as an enum: never a
 * client or an address, and a table or a shard only where the caller keeps their number small.
 *
 * <p>Asking again for the same name and labels continues the same series. That costs a lookup, so a
 * busy path keeps its counter or timer in a field. So does whatever an alert watches: a series that
 * first appears at one is not seen to increase.
 */
public interface Metrics {
  /** The gauge that {@link #readiness} sets. */
  String READY = "refloat_ready";

  /** Records nothing. */
  Metrics NONE =
      new Metrics() {
        @Override
        public Counter counter(String name, String help, String... labels) {
          return amount -> {};
        }

        @Override
        public void counter(String name, String help, LongSupplier count, String... labels) {}

        @Override
        public Timer timer(String name, String help, String... labels) {
          return nanos -> {};
        }

        @Override
        public Gauge gauge(String name, String help, DoubleSupplier value, String... labels) {
          return () -> {};
        }
      };

  /** A count that only grows. Its name ends in {@code _total}. */
  Counter counter(String name, String help, String... labels);

  /** The same for what the caller counts already, for the life of its process. */
  void counter(String name, String help, LongSupplier count, String... labels);

  /** A histogram of durations. Its name ends in {@code _seconds}. */
  Timer timer(String name, String help, String... labels);

  /**
   * A level, which is read on another thread at each scrape, so {@code value} must not block. It
   * replaces any gauge with the same name and labels, as when a part is made afresh.
   */
  Gauge gauge(String name, String help, DoubleSupplier value, String... labels);

  /** Says whether the node can do its role's work, for its readiness check. Must not block. */
  default void readiness(BooleanSupplier ready) {
    gauge(READY, "1 if the node can do its role's work.", () -> ready.getAsBoolean() ? 1 : 0);
  }

  /** Counts events or bytes. */
  interface Counter {
    void add(long amount);

    default void increment() {
      add(1);
    }
  }

  /** Takes durations that the caller measured on its {@link Environment}'s clock. */
  interface Timer {
    void recordNanos(long nanos);

    default void record(Duration duration) {
      recordNanos(duration.toNanos());
    }
  }

  /** A gauge that is being exported, and that keeps what it reads from being collected. */
  interface Gauge {
    /** Ends the series, unless another gauge has replaced this one. */
    void remove();
  }
}
