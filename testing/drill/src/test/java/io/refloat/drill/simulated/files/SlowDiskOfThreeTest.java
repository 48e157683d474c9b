package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With only three file nodes, every segment of three copies has one on the slow disk. */
class SlowDiskOfThreeTest {
  private static final Duration SYNC = Duration.ofMillis(200);

  @TempDir Path scratch;

  @Test
  void noAppendWaitsForTheSlowDisk() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.node("file-node-1").disk().setLatency(SYNC);
          for (int log = 0; log < 10; log++) {
            try (LogWriter writer = it.client.createLog(new StoragePath("log-" + log))) {
              for (int i = 0; i < 50; i++) {
                long start = it.driver.nanos();
                writer.append(new byte[1]).join();
                assertThat(it.driver.since(start)).isLessThan(SYNC);
                it.driver.sleep(SECOND.dividedBy(20));
              }
            }
          }
        });
  }
}
