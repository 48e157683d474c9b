package io.refloat.drill.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An outage is excused only when the faults leave too little to serve with. */
class DamageTest {
  static final Layout LAYOUT = layout(new ClusterShape(5, 4, 5, 2));

  private final Damage damage = new Damage(LAYOUT);

  @Test
  void noHarmToOneRackIsAnExcuse() {
    for (Harm harm : Harm.values()) {
      var alone = new Damage(LAYOUT);
      alone.update(List.of(fault(harm, LAYOUT.inRack("rack-1"))));
      assertThat(alone.leavesEnoughToServe()).as(harm.label()).isTrue();
    }
  }

  @Test
  void twoRacksAreNoExcuseWhileTheOthersHaveRunAllAlong() {
    assertThat(serves(racks(Harm.KILL, "rack-2", "rack-3"))).isTrue();
    assertThat(serves(racks(Harm.KILL, "rack-4"))).isTrue();
    assertThat(serves(racks(Harm.PAUSE, "rack-2", "rack-3"))).isFalse();
  }

  @Test
  void aRackThatStaysDownAfterAPowerCutIsNoExcuse() {
    serves(fault(Harm.POWER_LOSS, LAYOUT.withRole(Role.FILE_NODE)));
    assertThat(serves(racks(Harm.KILL, "rack-2"))).isTrue();
  }

  @Test
  void wrongClocksSlightlySlowDisksAndAFewLostPacketsAreNoExcuse() {
    List<Node> all = LAYOUT.nodes();
    var fewLost = List.of(new Fault.Loss(all, all, 2));
    assertThat(serves(new Fault(Harm.LOSSY_LINKS, all, Duration.ZERO, fewLost, Duration.ZERO)))
        .isTrue();
    assertThat(
            serves(new Fault(Harm.SLOW_DISK, all, Duration.ZERO, List.of(), Duration.ofMillis(20))))
        .isTrue();
    assertThat(serves(fault(Harm.CLOCK_JUMP, LAYOUT.nodes()))).isTrue();
  }

  @Test
  void theLossOfAWholeRoleIsAnExcuseUntilItEnds() {
    for (Role role : Role.ESSENTIAL) {
      assertThat(serves(fault(Harm.KILL, LAYOUT.withRole(role)))).isFalse();
      assertThat(serves()).isTrue();
    }
  }

  private boolean serves(Fault... faults) {
    damage.update(List.of(faults));
    return damage.leavesEnoughToServe();
  }

  static Fault racks(Harm harm, String... racks) {
    return fault(harm, Stream.of(racks).flatMap(rack -> LAYOUT.inRack(rack).stream()).toList());
  }

  static Fault fault(Harm harm, List<Node> victims) {
    return new Fault(harm, victims, Duration.ZERO, List.of(), Duration.ZERO);
  }

  private static Layout layout(ClusterShape shape) {
    var nodes = new ArrayList<Node>();
    for (Role role : Role.values()) {
      for (int number = 1; number <= shape.count(role); number++) {
        nodes.add(new Node(role.label() + "-" + number, role, "rack-" + number, nodes.size()));
      }
    }
    return new Layout(shape, nodes);
  }
}
