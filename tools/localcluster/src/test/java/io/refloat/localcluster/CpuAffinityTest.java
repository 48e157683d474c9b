package io.refloat.localcluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuAffinityTest {
  @Test
  void aCrowdsServersAndFileNodesAreDealtEvenlyOverPairsOfTheAllowedCores() {
    Map<String, Long> nodesByPair = nodesByPair("\t0-15,40,42,50-63", 30);

    assertThat(nodesByPair).hasSize(16).containsKeys("0,1", "40,42", "62,63");
    assertThat(nodesByPair.values()).containsOnly(3L, 4L);
    assertThat(nodesByPair.values().stream().mapToLong(it -> it).sum()).isEqualTo(60);
  }

  @ParameterizedTest
  @CsvSource({"0-7, 4", "0-15, 30", "0-127, 30"})
  void aClusterThatIsSmallOrStarvedOrHasCoresToSpareIsLeftAlone(String cores, int servers) {
    assertThat(nodesByPair(cores, servers)).isEmpty();
  }

  private static Map<String, Long> nodesByPair(String cores, int servers) {
    Layout layout =
        Layout.plan(
            new ClusterShape(4, servers, servers, 2), new AtomicInteger(7000)::incrementAndGet);
    return layout.nodes().stream()
        .map(node -> CpuAffinity.parse(cores).prefix(node, layout))
        .filter(words -> !words.isEmpty())
        .collect(groupingBy(words -> words.getLast(), counting()));
  }
}
