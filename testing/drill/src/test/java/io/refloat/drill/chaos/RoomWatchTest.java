package io.refloat.drill.chaos;

import static io.refloat.drill.chaos.DamageTest.LAYOUT;
import static io.refloat.drill.chaos.DamageTest.fault;
import static io.refloat.drill.chaos.DamageTest.racks;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RoomWatchTest {
  private static final List<Node> FILE_NODES = LAYOUT.withRole(Role.FILE_NODE);
  private static final Fault ALL_FULL = fault(Harm.FULL_DISK, FILE_NODES);

  private final RoomWatch room = new RoomWatch(LAYOUT);
  private long now;

  @Test
  void storageMayBeCalledFullOnlyOnceADiskWasFilledAndUnderThreeRacksHaveRoom() {
    Fault two = racks(Harm.KILL, "rack-1", "rack-2");

    assertThat(after(1, two)).isFalse();
    assertThat(after(1, two, racks(Harm.SLOW_DISK, "rack-3"))).isFalse();
    assertThat(after(1, two, racks(Harm.FULL_DISK, "rack-3"))).isTrue();
  }

  @Test
  void notEvenIfEveryNodeIsDead() {
    assertThat(after(1, fault(Harm.KILL, LAYOUT.nodes()))).isFalse();
  }

  @Test
  void norOnceTheDisksHaveHadRoomForAWhileThoughTheStormGoesOn() {
    assertThat(after(100, ALL_FULL)).isTrue();
    Fault another = fault(Harm.PAUSE, FILE_NODES.subList(0, 1));

    assertThat(after(14, another)).isTrue();
    assertThat(after(1, another)).isFalse();
  }

  @Test
  void norForNodesThatWereAwayLongAgo() {
    after(5, fault(Harm.PAUSE, FILE_NODES));
    after(15);

    assertThat(after(5, fault(Harm.FULL_DISK, FILE_NODES.subList(0, 1)))).isFalse();
  }

  @Test
  void aServerThatWasPausedMayNotHaveHeardOfTheRoom() {
    after(5, ALL_FULL);

    assertThat(after(100, fault(Harm.PAUSE, LAYOUT.withRole(Role.SERVER).subList(0, 1)))).isTrue();
    assertThat(after(14)).isTrue();
    assertThat(after(1)).isFalse();
  }

  @Test
  void nobodyHearsOfItUntilTheCatalogHasRestarted() {
    after(5, ALL_FULL);

    assertThat(after(100, fault(Harm.KILL, LAYOUT.withRole(Role.CATALOG)))).isTrue();
    assertThat(after(59)).isTrue();
    assertThat(after(1)).isFalse();
  }

  /** Whether a refusal is excused once just these faults have been in force for so long. */
  private boolean after(long seconds, Fault... faults) {
    room.update(List.of(faults), now);
    now += TimeUnit.SECONDS.toNanos(seconds);
    return room.mayLackRoom(now);
  }
}
