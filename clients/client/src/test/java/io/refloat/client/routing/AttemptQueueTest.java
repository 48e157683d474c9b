package io.refloat.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AttemptQueueTest {
  @Test
  void attemptsLeaveOldestFirstInWhateverOrderTheyCame() {
    var queue = new AttemptQueue();
    for (long number : new long[] {2, 5, 3, 1, 6, 5, 4}) {
      queue.add(Attempts.of(Attempts.request(RequestKind.GET, "t", number), 0));
    }

    assertThat(LongStream.range(0, 7).map(i -> queue.remove().number))
        .containsExactly(1L, 2L, 3L, 4L, 5L, 5L, 6L);
    assertThat(queue.isEmpty()).isTrue();
  }
}
