package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.storage.FileReader;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A burst of small reads, such as an heir makes, mostly from disks that take 100 ms for each. */
class SlowReadsTest {
  @TempDir Path scratch;

  @Test
  void theEndOfALongSegmentIsFound() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          var path = new StoragePath("logs/long");
          try (LogWriter log = it.client.createLog(path)) {
            for (int i = 0; i < 2_000; i++) {
              log.append(new byte[5_000]).join();
            }
          }
          it.service.fileNodes.forEach(node -> node.disk().set(SimulatedDisk.Condition.SLOW));

          long start = it.driver.nanos();
          try (LogReader tail = it.client.readLog(path, 1_999)) {
            assertThat(tail.next(Duration.ofMinutes(1)))
                .isInstanceOfSatisfying(
                    LogReader.Entries.class, last -> assertThat(last.first()).isEqualTo(1_999));
          }

          assertThat(it.driver.since(start)).isLessThan(Duration.ofSeconds(15));
        });
  }

  @Test
  void aBurstOfReadsFromQuickDisksTakesOneRoundTrip() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          it.write(20, 1_000);
          List<FileReader> files = it.files.stream().map(it.client::openFile).toList();
          Duration oneWay = Duration.ofMillis(10);
          it.service.simulation.links().delay("client-1", oneWay);
          files.forEach(file -> file.read(0, 1_000));
          long start = it.driver.nanos();

          List<Supplier<ByteBuffer>> reads =
              IntStream.range(0, 240).mapToObj(i -> files.get(i % 20).beginRead(0, 1_000)).toList();

          reads.forEach(read -> assertThat(read.get().remaining()).isEqualTo(1_000));
          assertThat(it.driver.since(start).dividedBy(oneWay.multipliedBy(2)))
              .as("round trips")
              .isOne();
        });
  }

  @Test
  void aBurstOfReadsUsesAllThreadsAndNoneIsThrownAway() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          it.write(20, 1_000);
          List<FileReader> files = it.files.stream().map(it.client::openFile).toList();
          it.service.fileNodes.forEach(node -> node.disk().set(SimulatedDisk.Condition.SLOW));

          long start = it.driver.nanos();
          List<Supplier<ByteBuffer>> reads =
              IntStream.range(0, 1_200)
                  .mapToObj(i -> files.get(i % 20).beginRead(0, 1_000))
                  .toList();
          reads.forEach(read -> assertThat(read.get().remaining()).isEqualTo(1_000));
          assertThat(it.driver.since(start)).isLessThan(Duration.ofSeconds(15));
        });
  }
}
