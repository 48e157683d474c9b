package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.client.FileService;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.RecallRequest;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.StoragePath;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is asked for many logs or files at once costs few calls and commands. */
class SharedCallsTest {
  private static final int NODES = 12;
  private static final int MEMBERS = 3;

  @TempDir Path scratch;

  @Test
  void theFencesThatFollowAnElectionShareOneRecallOfLengths() {
    RepairScenario.runAtNewest(
        scratch,
        6,
        NODES,
        it -> {
          List<StoragePath> logs = paths("log-", 20);
          FileService writers = it.service.connect();
          logs.forEach(log -> writers.createLog(log).append(new byte[1]).join());
          it.service.clients.getLast().pause();
          var recalls = new AtomicInteger();
          SimulatedNode heir = it.service.simulation.node("heir");
          FileService fencer = it.service.connect(heir, counting(heir.network(), recalls));
          for (int i = 0; i < NODES; i++) {
            it.service.simulation.links().delay("file-node-" + (i + 1), Duration.ofMillis(i));
          }
          it.restartLeader();
          fencer.probe();

          atOnce(it, logs, log -> assertThat(fencer.fenceExistingLog(log).end()).isOne());

          assertThat(recalls).hasValue(NODES + MEMBERS);
        });
  }

  @Test
  void filesThatAreCommittedOrDeletedTogetherShareCommands() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          List<StoragePath> files = paths("empty-", 600);
          int known = (int) it.service.consensus.log().count();

          atOnce(it, files, file -> it.client.createFile(file).commit());
          assertThat(it.client.list("empty-", "", 999)).hasSameSizeAs(files);
          it.client.deleteAll(files);

          assertThat(it.client.list("empty-", "", 999)).isEmpty();
          assertThat(it.service.consensus.logFrom(known)).hasSizeLessThan(20);
        });
  }

  private static List<StoragePath> paths(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(n -> new StoragePath(prefix + n)).toList();
  }

  private static void atOnce(
      RepairScenario it, List<StoragePath> paths, Consumer<StoragePath> work) {
    paths.stream()
        .map(
            path ->
                CompletableFuture.runAsync(
                    () -> work.accept(path), task -> it.driver.start("caller", task)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static Network counting(Network real, AtomicInteger recalls) {
    InvocationHandler forward =
        (_, method, arguments) -> {
          if (method.getName().equals("call") && arguments[2] instanceof RecallRequest) {
            recalls.incrementAndGet();
          }
          return method.invoke(real, arguments);
        };
    return (Network)
        Proxy.newProxyInstance(
            Network.class.getClassLoader(), new Class<?>[] {Network.class}, forward);
  }
}
