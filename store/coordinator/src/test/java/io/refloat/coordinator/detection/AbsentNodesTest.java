package io.refloat.coordinator.detection;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.Address;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Linux keeps a probe to a dead neighbour for 3 s, in a buffer with room for a few hundred. */
class AbsentNodesTest {
  private static final int ROUNDS_IN_THREE_SECONDS = 90;

  @Test
  void hundredsOfDeadNodesAreProbedAFewAtATimeAndAllInTurn() {
    var detector = new DomainDetector(new Unheeded());
    List<WatchedNode> dead =
        IntStream.range(0, 400)
            .mapToObj(i -> new WatchedNode(new Address("n" + i, 1), "r" + i % 20, true))
            .toList();
    detector.watch(dead);
    detector.nextRound();

    var probed = new HashSet<WatchedNode>();
    for (int spell = 0; spell < 4; spell++) {
      List<ProbedNode> probes =
          IntStream.range(0, ROUNDS_IN_THREE_SECONDS)
              .boxed()
              .flatMap(_ -> detector.nextRound().stream())
              .toList();
      assertThat(probes.size()).isLessThan(150);
      probes.forEach(it -> probed.add(it.node));
    }
    assertThat(probed).containsAll(dead);
  }

  private static final class Unheeded implements DomainDetector.Findings {
    @Override
    public void suspected(DomainSilence silence) {}

    @Override
    public void lost(DomainSilence silence) {}

    @Override
    public void dismissed(DomainSilence silence) {}

    @Override
    public void ended(DomainSilence silence) {}
  }
}
