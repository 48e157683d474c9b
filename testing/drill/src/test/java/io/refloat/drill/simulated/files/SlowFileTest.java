package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.storage.FileWriter;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowFileTest {
  private static final int PIECE_BYTES = 70_000;
  private static final int MINUTES = 75;

  @TempDir Path scratch;

  @Test
  void aFileMayTakeLongerToWriteThanAnIdLasts() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          var path = new StoragePath("restored");
          byte[] content = new byte[MINUTES * PIECE_BYTES];
          new Random(1).nextBytes(content);
          try (FileWriter writer = it.client.createFile(path)) {
            for (int at = 0; at < content.length; at += PIECE_BYTES) {
              writer.write(ByteBuffer.wrap(content, at, PIECE_BYTES));
              it.driver.sleep(Duration.ofMinutes(1));
            }
            writer.commit();
          }

          assertThat(it.client.openFile(path).length()).isEqualTo(content.length);
          assertThat(it.client.openFile(path).read(0, content.length))
              .isEqualTo(ByteBuffer.wrap(content));
        });
  }
}
