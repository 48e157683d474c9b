package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Timeouts;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that is back can take two seconds to be heard, if the outage lost its last heartbeat. */
class UnheardNodeTest {
  @TempDir Path scratch;

  @Test
  void aLogWithNowhereElseToGoTriesANodeThatTheCatalogTakesForDead() {
    RepairScenario.run(
        scratch,
        3,
        4,
        it -> {
          String unheard = it.service.fileNodes.get(1).name;
          it.service
              .consensus
              .members()
              .forEach(member -> it.service.simulation.links().cut(unheard, member.name));
          it.driver.sleep(SECOND.multipliedBy(4));
          LogWriter log = it.client.createLog(new StoragePath("log"));
          log.append(new byte[1]).join();

          it.service.fileNodes.get(2).disk().set(SimulatedDisk.Condition.STALLED);
          CompletableFuture<Long> appended = log.append(new byte[1]);
          it.driver.sleep(SECOND);

          assertThat(appended).isCompletedWithValue(1L);
        });
  }

  @Test
  void nodesThatRefusedANewSegmentAreAskedAgainWhileALostCallIsAwaited() {
    RepairScenario.run(
        scratch,
        4,
        4,
        it -> {
          List<FileNodeHost> restarted = it.service.fileNodes.subList(1, 4);
          it.service.simulation.links().isolate(it.service.fileNodes.getFirst().name);
          for (FileNodeHost node : restarted) {
            node.kill();
          }
          it.driver.after(SECOND.dividedBy(4), () -> restarted.forEach(FileNodeHost::start));
          long start = it.driver.nanos();

          it.client.createLog(new StoragePath("log")).append(new byte[1]).join();

          assertThat(it.driver.since(start)).isLessThan(Timeouts.DEFAULT.diskCall());
        });
  }
}
