package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Every alarm rings at the next step. The simulation is built after this module. */
public final class SteppedTime implements Environment {
  private final Duration step;
  private final List<Runnable> alarms = new ArrayList<>();
  private long nanos;

  public SteppedTime(Duration step) {
    this.step = step;
  }

  public void step() {
    nanos += step.toNanos();
    List<Runnable> due = List.copyOf(alarms);
    alarms.clear();
    due.forEach(Runnable::run);
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public Alarm after(Duration delay, Runnable action) {
    assertThat(delay).isEqualTo(step);
    alarms.add(action);
    return () -> alarms.remove(action);
  }

  @Override
  public long wallMicros() {
    throw new UnsupportedOperationException();
  }

  @Override
  public RandomGenerator random() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Thread start(String name, Runnable work) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Thread startDedicated(String name, Runnable work) {
    throw new UnsupportedOperationException();
  }
}
