package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Timeouts;
import io.refloat.fileservice.client.FileService;
import io.refloat.simulation.Simulation;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FileWriter;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** For a while the file nodes of only one rack answer. Then the others return, and it is lost. */
class LastRackTest {
  private static final StoragePath PATH = new StoragePath("written");
  private static final byte[] BYTES = {1, 2, 3};
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final String LAST = "rack-1";

  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void everyEntryThatWasAcknowledgedIsReadWithoutIt(int racks) {
    run(
        racks,
        scene -> {
          LogWriter writer = scene.client.createLog(PATH);
          writer.append(BYTES).join();
          scene.leaveOnlyTheLastRack();
          CompletableFuture<Long> append = writer.append(BYTES);
          scene.swapRacksOnceDone(append);

          assertThat(append.get()).isEqualTo(1);
          FileService heir = scene.service.connect();
          FencedLog fenced = heir.fenceLog(PATH);
          assertThat(fenced.end()).isEqualTo(2);
          for (FencedLog.Span span : fenced.spans()) {
            assertThat(heir.readSpan(PATH, span).next(SECOND))
                .isInstanceOf(LogReader.Entries.class);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatWasCommittedIsReadWithoutIt(boolean begunBefore) {
    run(
        3,
        scene -> {
          FileWriter writer = scene.client.createFile(PATH);
          writer.write(ByteBuffer.allocate(begunBefore ? 1 << 19 : 1));
          scene.leaveOnlyTheLastRack();
          var commit =
              CompletableFuture.runAsync(
                  writer::commit, work -> scene.service.simulation.driver().start("commit", work));
          scene.swapRacksOnceDone(commit);

          commit.get();
          assertThat(scene.service.connect().openFile(PATH).read(0, 1).remaining()).isOne();
        });
  }

  @Test
  void aClusterOfTwoRacksGoesOnInOne() {
    run(
        2,
        scene -> {
          LogWriter writer = scene.client.createLog(PATH);
          scene.leaveOnlyTheLastRack();
          assertThat(writer.append(BYTES).get()).isZero();
          assertThat(scene.client.fenceLog(PATH).end()).isOne();
        });
  }

  private interface Script {
    void run(Scene scene) throws Exception;
  }

  private void run(int racks, Script script) {
    var knobs =
        new FileServiceKnobs(
            racks, 2 * racks, 3, Duration.ofMillis(1), SECOND, SECOND, 1, Timeouts.DEFAULT);
    Simulation.run(
        1,
        simulation -> {
          var service = new SimulatedFileService(simulation, knobs, scratch);
          service.start();
          script.run(new Scene(service, service.connect()));
          service.release();
        });
  }

  private record Scene(SimulatedFileService service, FileService client) {
    void leaveOnlyTheLastRack() throws InterruptedException {
      fileNodes(false).forEach(node -> service.simulation.links().isolate(node.name));
      service.simulation.driver().sleep(SECOND.multipliedBy(3));
    }

    /** The racks return in any case, since a write may rightly be waiting for them. */
    void swapRacksOnceDone(CompletableFuture<?> write) throws Exception {
      service.simulation.driver().sleep(SECOND.multipliedBy(8));
      service.simulation.links().heal();
      service.simulation.await("it is written", SECOND.multipliedBy(10), write::isDone);
      for (FileNodeHost node : fileNodes(true)) {
        node.kill();
      }
    }

    private List<FileNodeHost> fileNodes(boolean inLast) {
      return service.fileNodes.stream().filter(it -> it.rack.equals(LAST) == inLast).toList();
    }
  }
}
