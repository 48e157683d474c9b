package io.refloat.coordinator.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.state.Incarnation;
import io.refloat.storage.FencedLog.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitTaskTest {
  private final SplitTask.Job job = new SplitTask.Job(new Incarnation(1), List.of(), 40);
  private final SplitTask large = new SplitTask(job, new Span(0, 1_000, 40 << 20));

  @Test
  void aLargeTaskIsNotStartedTwiceMerelyBecauseAllAreSlow() {
    assertThat(large.patience()).isGreaterThan(ofSeconds(20));
  }

  @Test
  void aStragglerIsOvertakenSoonAfterItsFellowsHaveEnded() {
    job.tasksLeft = 1;
    job.slowestTaskNanos = ofSeconds(2).toNanos();
    assertThat(large.patience()).isEqualTo(ofSeconds(4));
  }
}
