package io.refloat.drill.members;

import io.refloat.drill.history.History;
import io.refloat.drill.history.Recorder;
import io.refloat.drill.history.Workers;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.List;

/** A team of one. */
final class Alone implements Team {
  private final Environment environment;
  private final long originNanos;

  Alone(Environment environment) {
    this.environment = environment;
    this.originNanos = environment.nanos();
  }

  @Override
  public int size() {
    return 1;
  }

  @Override
  public int member() {
    return 0;
  }

  @Override
  public long nanos() {
    return environment.nanos() - originNanos;
  }

  @Override
  public Duration clockError() {
    return Duration.ZERO;
  }

  @Override
  public <T> List<T> gather(String topic, Class<T> type, List<T> own) {
    return own;
  }

  @Override
  public History pool(Recorder recorder, Duration error) {
    return recorder.finish();
  }

  @Override
  public void share(String topic, int threads, int tasks, Workers.Task task)
      throws InterruptedException {
    Workers.run(environment, topic, threads, tasks, task);
  }
}
