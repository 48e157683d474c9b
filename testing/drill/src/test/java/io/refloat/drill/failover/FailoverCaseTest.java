package io.refloat.drill.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailoverCaseTest {
  @Test
  void aNameSelectsARoleAFaultOrOneCase() {
    assertThat(FailoverCase.named(List.of("rack/pause"))).hasSize(1);
    assertThat(FailoverCase.named(List.of("stalled-disk", "most-servers")))
        .extracting(FailoverCase::toString)
        .contains("catalog-leader/stalled-disk", "most-servers/cut-from-catalog")
        .hasSize(7);
    assertThatThrownBy(() -> FailoverCase.named(List.of("server/full-disk")))
        .hasMessageContaining("no role, fault or case is called 'server/full-disk'");
  }

  /** A case with no victim, no recovery or no server that must survive could not fail. */
  @Test
  void everyCaseHasAVictimAndCostsAServerButNotAll() {
    for (FailoverCase subject : FailoverCase.all()) {
      Topology cluster = cluster(subject.shape());
      List<Node> spared =
          cluster.withRole(Role.SERVER).stream()
              .filter(it -> !subject.excuses(it, cluster))
              .toList();
      assertThat(subject.victim().in(cluster)).as("%s", subject).isNotEmpty();
      assertThat(spared).as("%s", subject).hasSizeBetween(2, 3);
    }
  }

  private static Topology cluster(ClusterShape shape) {
    var nodes = new ArrayList<Node>();
    for (Role role : Role.values()) {
      for (int i = 0; i < shape.count(role); i++) {
        nodes.add(new Node(role.label() + "-" + i, role, "rack-" + i, nodes.size() + 1));
      }
    }
    var leaderless = new Topology(nodes, nodes.getFirst(), nodes.getFirst());
    return new Topology(
        nodes,
        leaderless.withRole(Role.COORDINATOR).getFirst(),
        leaderless.withRole(Role.CATALOG).getFirst());
  }
}
