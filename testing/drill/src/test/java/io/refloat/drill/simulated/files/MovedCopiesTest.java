package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Timeouts;
import io.refloat.fileservice.client.FileService;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileWriter;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader knows three copies, repair replaces two of them, and then the third goes silent. */
class MovedCopiesTest {
  private static final StoragePath PATH = new StoragePath("moved");
  private static final byte[] BYTES = {1, 2, 3};
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final FileServiceKnobs KNOBS =
      new FileServiceKnobs(6, 6, 3, Duration.ofMillis(1), SECOND, SECOND, 1, Timeouts.DEFAULT);

  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFileIsReadFromItsNewCopiesAtOnce(boolean replacedNodesReturn) {
    check(
        replacedNodesReturn,
        client -> {
          FileWriter writer = client.createFile(PATH);
          writer.write(ByteBuffer.wrap(BYTES));
          FileReader reader = client.openFile(PATH, writer.commit());
          return () -> assertThat(reader.read(0, BYTES.length)).isEqualTo(ByteBuffer.wrap(BYTES));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLogIsReadFromItsNewCopiesAtOnce(boolean replacedNodesReturn) {
    check(
        replacedNodesReturn,
        client -> {
          try (LogWriter writer = client.createLog(PATH)) {
            writer.append(BYTES).join();
          }
          LogReader reader = client.readSpan(PATH, client.fenceLog(PATH).spans().getFirst());
          return () -> assertThat(reader.next(SECOND)).isInstanceOf(LogReader.Entries.class);
        });
  }

  /** {@code store} returns the read that is to be made later. */
  private void check(boolean replacedNodesReturn, Function<FileService, Runnable> store) {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode driver = simulation.driver();
          var service = new SimulatedFileService(simulation, KNOBS, scratch);
          service.start();
          List<FileNodeHost> first = service.fileNodes.subList(0, 3);
          List<FileNodeHost> others = service.fileNodes.subList(3, 6);
          others.forEach(node -> simulation.links().isolate(node.name));
          driver.sleep(SECOND.multipliedBy(5));
          Runnable read = store.apply(service.connect());
          simulation.links().heal();

          for (FileNodeHost replaced : first.subList(0, 2)) {
            simulation.links().isolate(replaced.name);
            driver.sleep(SECOND.multipliedBy(20));
          }
          if (replacedNodesReturn) {
            simulation.links().heal();
            driver.sleep(SECOND.multipliedBy(10));
          }
          simulation.links().isolate(first.getLast().name);

          long start = driver.nanos();
          read.run();
          assertThat(driver.since(start)).isLessThan(Duration.ofMillis(250));
          service.release();
        });
  }
}
