package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.refloat.fileservice.client.FileService;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.knownbug.KnownBug;
import io.refloat.storage.FileWriter;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowFileTest {
  private static final int PIECE_BYTES = 70_000;
  private static final int MINUTES = 75;

  @TempDir Path scratch;

  @Test
  void aFileThatIsNeverFinishedIsDeletedAfterItsHourThoughLeadersKeepChanging() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          FileWriter writer = it.service.connect().createFile(new StoragePath("unfinished"));
          writer.write(ByteBuffer.allocate(20 * PIECE_BYTES));
          it.driver.sleep(RepairScenario.SECOND);
          it.service.clients.getLast().pause();

          changeLeadersFor(it, 56);
          assertThat(copiesIn(it.folder)).isEqualTo(3);
          changeLeadersFor(it, 100);
          assertThat(copiesIn(it.folder)).isZero();
        });
  }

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

  @Test
  @KnownBug(id = "RD1", failsWith = "writing on past the hour")
  void soMayOneThatHasWaitedForSlowStorage() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          String name = "writer";
          FileService distant = it.service.connect(it.service.simulation.node(name));
          try (FileWriter writer = distant.createFile(new StoragePath("restored"))) {
            writer.write(ByteBuffer.allocate(1 << 20));
            it.service.simulation.links().delay(name, Duration.ofSeconds(6));
            long start = it.driver.nanos();
            while (it.driver.since(start).toMinutes() < 11) {
              writer.write(ByteBuffer.allocate(1 << 20));
            }
            it.service.simulation.links().delay(name, Duration.ZERO);
            it.driver.sleep(Duration.ofMinutes(30));

            assertThatCode(
                    () -> {
                      while (it.driver.since(start).toMinutes() < MINUTES) {
                        writer.write(ByteBuffer.allocate(1 << 20));
                        it.driver.sleep(Duration.ofMinutes(1));
                      }
                      writer.commit();
                    })
                .as("writing on past the hour")
                .doesNotThrowAnyException();
          }
        });
  }

  private static void changeLeadersFor(RepairScenario it, int minutes) throws InterruptedException {
    for (int passed = 0; passed < minutes; passed += 4) {
      CatalogHost leader = it.service.consensus.leader().orElseThrow();
      it.service.simulation.links().isolate(leader.name);
      it.driver.sleep(Duration.ofSeconds(5));
      it.service.simulation.links().reconnect(leader.name);
      it.driver.sleep(Duration.ofSeconds(235));
    }
  }

  private static long copiesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(it -> SegmentId.parse(it.getFileName().toString()).isPresent()).count();
    }
  }
}
