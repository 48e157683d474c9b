package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How long a log waits for a straggler depends on how uneven the disks have been. */
class StaleGraceTest {
  private static final Duration SYNC = Duration.ofMillis(8);

  @TempDir Path scratch;

  @Test
  void aQuietLogLeavesAHungDiskWithinASecond() {
    hangADiskAMinuteAfterTheyDifferedBy(Duration.ZERO);
  }

  @Test
  @KnownBug(id = "SD7", failsWith = "the wait for the hung disk")
  void soItDoesAMinuteAfterTheDisksWereUneven() {
    hangADiskAMinuteAfterTheyDifferedBy(Duration.ofMillis(200));
  }

  private void hangADiskAMinuteAfterTheyDifferedBy(Duration gap) {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          LogWriter writer = it.startLog(new StoragePath("log"), 1);
          it.service
              .fileNodes
              .subList(1, 3)
              .forEach(node -> node.disk().setLatency(SYNC.plus(gap)));
          for (int i = 0; i < 20; i++) {
            writer.append(new byte[1]).join();
          }
          it.service.fileNodes.forEach(node -> node.disk().setLatency(SYNC));
          it.driver.sleep(Duration.ofMinutes(1));
          writer.append(new byte[1]).join();

          String inUse = writer.clocks().getFirst().rack();
          it.service.fileNodes.stream()
              .filter(node -> node.rack.equals(inUse))
              .forEach(node -> node.disk().set(SimulatedDisk.Condition.STALLED));
          long start = it.driver.nanos();
          writer.append(new byte[1]).join();

          assertThat(it.driver.since(start)).as("the wait for the hung disk").isLessThan(SECOND);
        });
  }
}
