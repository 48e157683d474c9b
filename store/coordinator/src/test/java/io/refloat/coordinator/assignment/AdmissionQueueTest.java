package io.refloat.coordinator.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private final AdmissionQueue queue = new AdmissionQueue();

  @Test
  void aQuietTablePassesAFloodThatHasBegunToBeServed() {
    LongStream.rangeClosed(1, 100).forEach(it -> queue.add(it, 4));
    queue.removeFirst();

    queue.add(101, 1);

    assertThat(queue.removeFirst()).isEqualTo(101);
  }

  @Test
  void aFloodsTurnComesThoughAQuietTableAlwaysHasOneWaiting() {
    queue.add(0, 10);
    long passed = 0;
    do {
      queue.add(++passed, 1);
    } while (queue.removeFirst() != 0 && passed < 100);

    assertThat(passed).isBetween(10L, 12L);
  }
}
