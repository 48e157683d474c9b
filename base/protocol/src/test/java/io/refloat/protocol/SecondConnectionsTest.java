package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SecondConnectionsTest {
  private final AtomicLong nanos = new AtomicLong();
  private final SecondConnections connections =
      new SecondConnections(count -> count <= 3, nanos::get);
  private final List<String> closed = new ArrayList<>();

  @Test
  void theOldestGivesWayToAFirstConnectionThatWouldNotFit() {
    connections.addSecond(() -> closed.add("old"));
    connections.addSecond(() -> closed.add("new"));
    connections.addFirst();
    assertThat(closed).isEmpty();
    assertThat(connections.hasRoom()).isFalse();

    connections.addFirst();

    assertThat(closed).containsExactly("old");
    connections.removeFirsts(1);
    assertThat(connections.hasRoom()).isTrue();
  }

  @Test
  void andWhenTheProgramsOtherFilesHaveLeftNoneThoughAllWouldFit() {
    connections.addSecond(() -> closed.add("old"));
    connections.addSecond(() -> closed.add("new"));

    connections.ranOut();

    assertThat(closed).containsExactly("old");
    assertThat(connections.hasRoom()).isFalse();
    nanos.addAndGet(Duration.ofMinutes(1).toNanos());
    assertThat(connections.hasRoom()).isTrue();
  }
}
