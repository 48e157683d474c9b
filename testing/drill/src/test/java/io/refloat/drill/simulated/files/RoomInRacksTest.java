package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The room against which a restore is admitted. */
class RoomInRacksTest {
  private static final long LITTLE_BYTES = 110 << 20;

  @TempDir Path scratch;

  /** Every file needs a copy on one of the six nodes outside the roomy rack. */
  @Test
  @KnownBug(id = "OT7", failsWith = "the room for files")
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
}
