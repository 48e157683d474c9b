package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The room against which a restore is admitted. */
class RoomInRacksTest {
  private static final long LITTLE_BYTES = 110 << 20;

  @TempDir Path scratch;

  /** Every file needs a copy on one of the six nodes outside the roomy rack. */
  @Test
  void roomThatOnlyOneRackHasDoesNotCount() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        9,
        it -> {
          for (FileNodeHost node : it.service.fileNodes) {
            node.disk().reportFree(node.rack.equals("rack-1") ? 1 << 30 : LITTLE_BYTES);
          }
          it.driver.sleep(RepairScenario.WAIT);

          assertThat(it.client.measureRoom())
              .as("the room for files")
              .isLessThanOrEqualTo(6 * LITTLE_BYTES);
        });
  }

  @Test
  void norDoesANodeWithoutAZoneMakeASecondRoomyZone() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        6,
        6,
        it -> {
          it.service.fileNodes.stream()
              .filter(node -> !node.rack.startsWith("zone-1/"))
              .forEach(node -> node.disk().reportFree(LITTLE_BYTES));
          it.driver.sleep(RepairScenario.WAIT);
          long before = it.client.measureRoom();
          it.service.addFileNode("rack-1").start();
          it.driver.sleep(RepairScenario.WAIT);

          assertThat(it.client.measureRoom()).isEqualTo(before);
        });
  }

  @Test
  void theReserveCountsOnlyForFilesThatMakeRoom() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          it.service.fileNodes.forEach(node -> node.disk().reportFree(44 << 20));
          it.driver.sleep(RepairScenario.WAIT);

          assertThat(it.client.measureRoom()).isZero();
          assertThat(it.client.measureRoomWithReserve()).isEqualTo(36 << 20);
        });
  }

  @Test
  void theSmallerOfTwoRacksHasRoomForItsShareOfThirdCopies() {
    RepairScenario.runAtNewest(
        scratch,
        2,
        6,
        it -> {
          long smaller = 400 << 20;
          for (FileNodeHost node : it.service.fileNodes) {
            node.disk().reportFree(node.rack.equals("rack-1") ? 1 << 30 : smaller);
          }
          it.driver.sleep(RepairScenario.WAIT);
          it.write(100, 100);
          long copies =
              it.files.stream()
                  .flatMap(file -> it.holdersOf(file).stream())
                  .filter(name -> it.node(name).rack.equals("rack-2"))
                  .count();

          assertThat(it.client.measureRoom() * copies / it.files.size())
              .as("what the smaller rack would be sent")
              .isLessThanOrEqualTo(3 * smaller);
        });
  }
}
