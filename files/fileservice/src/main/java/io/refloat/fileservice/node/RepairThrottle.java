package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import io.refloat.environment.Throttle;
import io.refloat.fileservice.catalog.state.RepairPolicy;
import io.refloat.protocol.files.RepairSettings;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * How fast this node takes in copies that nobody is waiting for. Repair gets a share of the node's
 * time: all of it while no other work is on the disk, and a quarter while some always is. A piece
 * takes longer when its source, the network, this disk or the processors are busy, so a share of
 * the time yields to each of them without being told their speeds. The operator's two rates bound
 * the result. Thread-safe.
 */
final class RepairThrottle {
  /** Repair begins at a third of its rate and saves none up, for it follows on a recovery. */
  private static final Duration RAMP = Duration.ofSeconds(5);

  private static final double SHARE_UNDER_LOAD = 0.25;
  private static final double WEIGHT_OF_A_LOOK = 1.0 / 16;

  private final Environment environment;
  private final Throttle throttle;
  private long minBytesPerSecond;
  private long maxBytesPerSecond;
  private double load = 1;

  /** Keeps to {@code bytesPerSecond} until it is told otherwise. */
  RepairThrottle(Environment environment, long bytesPerSecond) {
    this.environment = environment;
    this.throttle = new Throttle(environment, RAMP);
    this.minBytesPerSecond = bytesPerSecond;
    this.maxBytesPerSecond = bytesPerSecond;
  }

  /** Holds for the fetches that are under way too. */
  synchronized void follow(RepairSettings settings) {
    if (settings.getMinBytesPerSecond() > 0
        && settings.getMaxBytesPerSecond() >= settings.getMinBytesPerSecond()) {
      minBytesPerSecond = settings.getMinBytesPerSecond();
      maxBytesPerSecond = settings.getMaxBytesPerSecond();
    }
  }

  /**
   * For one fetch, which calls the result with the size of each piece. {@code isBusy} says whether
   * other work is on the disk at that moment.
   */
  IntConsumer forFetch(boolean gentle, BooleanSupplier isBusy) {
    return new IntConsumer() {
      private long resumedNanos = environment.nanos();

      @Override
      public void accept(int bytes) {
        long worked = environment.nanos() - resumedNanos;
        double cost = costOf(bytes, worked, isBusy.getAsBoolean());
        throttle.pay(gentle ? cost * RepairPolicy.GENTLE_SLOWDOWN : cost);
        resumedNanos = environment.nanos();
      }
    };
  }

  private synchronized double costOf(int bytes, long workedNanos, boolean busy) {
    load += ((busy ? 1 : 0) - load) * WEIGHT_OF_A_LOOK;
    double share = 1 - load * (1 - SHARE_UNDER_LOAD);
    return Math.clamp(
        workedNanos / share,
        Throttle.nanosFor(bytes, maxBytesPerSecond),
        Throttle.nanosFor(bytes, minBytesPerSecond));
  }
}
