package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.fileservice.catalog.state.VersionCounter;
import io.refloat.fileservice.client.FileService;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.simulation.Links;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.FileWriter;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that was never committed must not keep its room until its id expires. */
class AbandonedFilesTest {
  private static final int MB = 1 << 20;
  private static final String WRITER = "writer";

  @TempDir Path scratch;

  @Test
  void triesAmidAnOutageOfTheCatalogLeaveOnlyOneFileBehind() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          failFiles(it, 4);

          assertThat(bytesOfCopies(it)).isBetween(3L * MB, 4L * MB);
          it.service.simulation.links().heal();
        });
  }

  @Test
  void andThatGoesOnceTheCatalogAnswersThoughNoMoreIsWritten() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          FileService storage = failFiles(it, 1);
          it.driver.sleep(Duration.ofSeconds(20)); // so that no commit is still on its way

          it.service.simulation.links().heal();
          it.driver.sleep(Duration.ofSeconds(20));

          assertThat(storage.list("", "", 10)).isEmpty();
          assertThat(bytesOfCopies(it)).isZero();
          write(storage, "next");
        });
  }

  /** Others may have found it by its name, and rely on it. */
  @Test
  void aFileWhoseCommitOnlyLostItsAnswerStays() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          FileService storage = connectWriter(it);
          write(storage, "first");
          Links links = it.service.simulation.links();
          try (FileWriter file = storage.createFile(new StoragePath("unanswered"))) {
            file.write(ByteBuffer.allocate(MB));
            it.service.consensus.members().forEach(member -> links.cut(member.name, WRITER));
            assertThatThrownBy(file::commit).isInstanceOf(StorageException.class);
          }
          assertThat(it.client.list("unanswered", "", 1)).hasSize(1);

          links.heal();
          it.driver.sleep(Duration.ofSeconds(20));

          assertThat(it.client.openFile(new StoragePath("unanswered")).read(0, MB))
              .isEqualTo(ByteBuffer.allocate(MB));
        });
  }

  /** A file is synced after every 8 MB, and a batch is sent when a byte follows it. */
  @ParameterizedTest
  @ValueSource(ints = {2 * MB, 8 * MB + 1})
  void whatAWriterHadWrittenWhenItCrashedGoesAtOnce(int bytes) {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          SimulatedNode process = it.service.simulation.node(WRITER);
          FileService storage = it.service.connect(process);
          process.start(
              "compaction",
              () -> storage.createFile(new StoragePath("cut")).write(ByteBuffer.allocate(bytes)));
          it.driver.sleep(Duration.ofSeconds(2));
          assertThat(bytesOfCopies(it)).isGreaterThan(3L * MB);

          process.kill();
          it.driver.sleep(Duration.ofSeconds(5));

          assertThat(bytesOfCopies(it)).isZero();
        });
  }

  /** Returns the writer's client, which the catalog has stopped hearing. */
  private static FileService failFiles(RepairScenario it, int tries) {
    FileService storage = connectWriter(it);
    it.ignoreCallsFrom(WRITER);
    for (int i = 0; i < tries; i++) {
      String name = "try-" + i;
      assertThatThrownBy(() -> write(storage, name)).isInstanceOf(StorageException.class);
    }
    return storage;
  }

  /** It knows the cluster's version, as a server does. */
  private static FileService connectWriter(RepairScenario it) {
    FileService storage = it.service.connect(it.service.simulation.node(WRITER));
    storage.activate(VersionCounter.versionAt(storage.generation(VersionCounter.NAME)));
    storage.probe();
    return storage;
  }

  private static void write(FileService storage, String name) {
    try (FileWriter file = storage.createFile(new StoragePath(name))) {
      file.write(ByteBuffer.allocate(MB));
      file.commit();
    }
  }

  private static long bytesOfCopies(RepairScenario it) throws IOException {
    long bytes = 0;
    for (FileNodeHost node : it.service.fileNodes) {
      try (Stream<Path> files = Files.walk(node.folder())) {
        bytes +=
            files
                .filter(file -> SegmentId.parse(file.getFileName().toString()).isPresent())
                .mapToLong(file -> file.toFile().length())
                .sum();
      }
    }
    return bytes;
  }
}
