package io.refloat.coordinator.world;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** A coordinator's environment in which the core's turns can take time, as they do in no other. */
public final class SlowCore implements Environment {
  public Duration turn = Duration.ZERO;

  /** The name of a method within which the next look at the clock throws, as a bug there would. */
  public String failingOnceIn = "";

  private final Environment node;

  public SlowCore(Environment node) {
    this.node = node;
  }

  /** The core asks this once in each turn. */
  @Override
  public long wallMicros() {
    if (turn.isPositive() && Thread.currentThread().getName().contains("procedure-core")) {
      try {
        node.sleep(turn);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
    return node.wallMicros();
  }

  @Override
  public Metrics metrics() {
    return node.metrics();
  }

  @Override
  public long nanos() {
    if (!failingOnceIn.isEmpty()
        && StackWalker.getInstance()
            .walk(frames -> frames.anyMatch(it -> it.getMethodName().equals(failingOnceIn)))) {
      failingOnceIn = "";
      throw new IllegalStateException("a planted bug");
    }
    return node.nanos();
  }

  @Override
  public RandomGenerator random() {
    return node.random();
  }

  @Override
  public Alarm after(Duration delay, Runnable action) {
    return node.after(delay, action);
  }

  @Override
  public Thread start(String name, Runnable work) {
    return node.start(name, work);
  }

  @Override
  public Thread startDedicated(String name, Runnable work) {
    return node.startDedicated(name, work);
  }
}
