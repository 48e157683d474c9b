package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.ListLostReply;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.storage.LostData;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** More is lost than the file service can bear, and it must say what. */
class LostSegmentsTest {
  @TempDir Path scratch;

  @Test
  void aFileIsLostOnlyOnceItsNodesAreNoLongerAwaitedAndUntilOneReturns() {
    RepairScenario.run(
        scratch,
        6,
        6,
        it -> {
          it.write(40, 1_000);
          List<String> holders = it.holdersOf(it.files.getFirst());
          List<StoragePath> doomed =
              it.files.stream().filter(file -> holders.containsAll(it.holdersOf(file))).toList();
          for (String holder : holders) {
            it.node(holder).kill();
          }
          it.await(5, status -> status.getRepair().getUnreadable() == doomed.size());
          assertThat(it.client.listLost("", 100)).isEmpty();

          it.await(30, status -> status.getRepair().getLost() > 0 && !status.getSurveying());
          it.restartLeader();
          it.await(5, status -> !status.getSurveying());
          assertThat(it.client.listLost("", 100)).map(LostData::path).hasSameElementsAs(doomed);

          it.node(holders.getFirst()).start();
          it.await(
              30, status -> status.getRepair().getLost() == 0 && RepairScenario.isWhole(status));
        });
  }

  @Test
  void soIsOneWhoseNodesAllComeBackWithEmptyDisks() {
    RepairScenario.run(
        scratch,
        4,
        4,
        it -> {
          it.write(1, 1_000);
          StoragePath file = it.files.removeFirst();
          for (String holder : it.holdersOf(file)) {
            it.node(holder).kill();
            it.node(holder).files().wipe();
            it.node(holder).start();
          }

          it.await(
              15, status -> status.getRepair().getFirstLostList().equals(List.of(file.name())));
          it.client.delete(file);
          it.await(
              5, status -> status.getRepair().getLost() == 0 && RepairScenario.isWhole(status));
        });
  }

  @Test
  void aLogThatCanNeverBeFencedIsLostAndCanStillBeDeleted() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          var log = new StoragePath("log");
          it.service.connect().createLog(log).append(new byte[1]).join();
          it.driver.sleep(SECOND);
          it.service.clients.getLast().kill();
          for (FileNodeHost node : it.service.fileNodes) {
            node.kill();
          }

          it.await(40, status -> status.getRepair().getLost() > 0);
          assertThat(it.client.listLost("", 100))
              .singleElement()
              .matches(
                  lost -> lost.path().equals(log) && lost.entries().contains(LostData.Entries.ALL));

          it.client.delete(log);
          assertThat(it.client.list("", "", 1)).isEmpty();
          it.await(5, status -> status.getRepair().getLost() == 0);
        });
  }

  /** They send no heartbeat, but they answer, and an operator would give up sound files. */
  @Test
  void nothingIsLostWhileItsNodesOnlyCannotCallOut() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.write(1, 1_000);
          it.startLog(new StoragePath("log"), 5);
          it.service.fileNodes.forEach(node -> it.ignoreCallsFrom(node.name));

          it.assertNothingLostFor(SECOND.multipliedBy(70));
          assertThat(it.status().getFileNodesList()).noneMatch(NodeInfo::getAlive);

          // Their wait begins when they fall silent, and the next leader knows when that was.
          it.service.fileNodes.forEach(node -> node.process().pause());
          it.restartLeader();
          it.assertNothingLostFor(RepairScenario.WAIT.dividedBy(2));
          it.await(20, status -> status.getRepair().getLost() > 0);
          it.service.fileNodes.forEach(node -> node.process().resume());
          it.await(10, status -> status.getRepair().getLost() == 0);
        });
  }

  @Test
  void aSalvageReadsTheListOfLossesAsFarAsItsOwnFileAndLittleFurther() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.write(150, 10);
          for (FileNodeHost node : it.service.fileNodes) {
            node.kill();
          }
          it.await(60, status -> status.getRepair().getLost() == 150);
          it.acceptLoss(Set.copyOf(it.files));
          it.files.clear();
          var listed = new AtomicInteger();
          var process = it.service.simulation.node("heir");
          try (var client = it.service.connect(process, counting(process.network(), listed))) {
            assertThat(client.salvageFile(new StoragePath("file-100"))).isEmpty();
            assertThat(listed).hasValueBetween(1, 50);
            // Over a hundred names lie between "file-" and this.
            assertThat(client.salvageFile(new StoragePath("file-9"))).isEmpty();
          }
        });
  }

  private static Network counting(Network network, AtomicInteger lostNames) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = method.invoke(network, arguments);
          if (result instanceof CompletableFuture<?> call) {
            call.thenAccept(
                reply -> {
                  if (reply instanceof ListLostReply page) {
                    lostNames.addAndGet(page.getNamesCount());
                  }
                });
          }
          return result;
        };
    return Reflection.newProxy(Network.class, handler);
  }

  @Test
  void whatIsLeftOfAFileIsNotNothingWhileItsNodesStandStill() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.write(1, 20_000);
          StoragePath file = it.files.removeFirst();
          for (FileNodeHost node : it.service.fileNodes) {
            Path copy = node.pathOf(it.segmentOf(file));
            byte[] bytes = Files.readAllBytes(copy);
            bytes[100] ^= 1;
            Files.write(copy, bytes);
          }
          assertThatThrownBy(() -> it.client.openFile(file).read(0, 1))
              .isInstanceOf(StorageException.class);
          it.await(60, status -> status.getRepair().getLost() > 0);

          it.service.fileNodes.forEach(node -> node.process().pause());
          assertThat(it.client.salvageFile(file)).isNotEmpty();
          it.service.fileNodes.forEach(node -> node.process().resume());
        });
  }
}
