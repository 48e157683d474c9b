package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.RepairScenario.WAIT;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.segment.CopyDigests;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks change behind the backs of running nodes, so that only an inventory can show it. */
class DigestsTest {
  @TempDir Path scratch;

  /** In each slice the count of copies stays the same, and so do their bytes. */
  @Test
  void aMissingCopyIsNotHiddenByAStrayOrByGarbageWhileFilesComeAndGo() {
    RepairScenario.run(
        scratch,
        3,
        6,
        it -> {
          it.write(120, 1_000);
          it.driver.sleep(WAIT.multipliedBy(2)); // the first inventories are over
          List<List<StoragePath>> pairs = pairsThatShareASlice(it);
          var unwanted = new ArrayList<Path>();
          for (int i = 0; i < pairs.size(); i++) {
            unwanted.addAll(
                replace(it, pairs.get(i).getFirst(), pairs.get(i).getLast(), i % 2 == 0));
          }
          assertThat(unwanted).hasSizeGreaterThan(4);

          SharedStorage busy = it.service.connect();
          it.driver.start("churn", () -> churn(busy));
          it.restartLeader();
          it.await(10, RepairScenario::isWhole);

          assertAllAreWhole(it);
          it.driver.sleep(WAIT.multipliedBy(2));
          assertThat(unwanted).noneMatch(Files::exists);
          assertAllAreWhole(it);
        });
  }

  @Test
  void norIsAShortCopyByOneThatIsAsMuchTooLong() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          it.write(80, 1_000);
          it.driver.sleep(WAIT.multipliedBy(2));
          FileNodeHost node = it.service.fileNodes.getFirst();
          for (List<StoragePath> pair : pairsThatShareASlice(it)) {
            resize(node, it.segmentOf(pair.getFirst()), -1);
            resize(node, it.segmentOf(pair.getLast()), 1);
          }

          it.restartLeader();
          it.await(10, RepairScenario::isWhole);

          assertAllAreWhole(it);
        });
  }

  private static List<List<StoragePath>> pairsThatShareASlice(RepairScenario it) {
    List<List<StoragePath>> pairs =
        it.files.stream()
            .collect(
                groupingBy(file -> CopyDigests.sliceOf(it.segmentOf(file)), TreeMap::new, toList()))
            .values()
            .stream()
            .filter(slice -> slice.size() == 2)
            .toList();
    assertThat(pairs).hasSizeGreaterThan(1);
    return pairs;
  }

  /** Puts a copy of {@code other} in the place of one of {@code file}, and says where it lies. */
  private static List<Path> replace(
      RepairScenario it, StoragePath file, StoragePath other, boolean isDeleted)
      throws IOException, InterruptedException {
    SegmentId id = it.segmentOf(file);
    SegmentId otherId = it.segmentOf(other);
    List<String> holders = it.holdersOf(other);
    byte[] bytes = Files.readAllBytes(it.node(holders.getFirst()).pathOf(otherId));
    if (isDeleted) {
      it.client.deleteAll(List.of(other));
      it.files.remove(other);
      it.driver.sleep(SECOND);
    }
    for (String name : it.holdersOf(file)) {
      if (isDeleted || !holders.contains(name)) {
        FileNodeHost node = it.node(name);
        node.files();
        Files.delete(node.pathOf(id));
        return List.of(Files.write(node.pathOf(otherId), bytes));
      }
    }
    return List.of();
  }

  private static void resize(FileNodeHost node, SegmentId id, int by) throws IOException {
    node.files();
    Path copy = node.pathOf(id);
    byte[] bytes = Files.readAllBytes(copy);
    Files.write(copy, Arrays.copyOf(bytes, bytes.length + by));
  }

  private static void churn(SharedStorage storage) {
    var written = new ArrayList<StoragePath>();
    for (int i = 0; i < 200; i++) {
      written.add(new StoragePath("brief-" + i));
      try (FileWriter writer = storage.createFile(written.getLast())) {
        writer.write(ByteBuffer.allocate(1_000));
        writer.commit();
      }
      if (written.size() == 5) {
        storage.deleteAll(written);
        written.clear();
      }
    }
  }

  private static void assertAllAreWhole(RepairScenario it) {
    for (StoragePath file : it.files) {
      var request = LookupRequest.newBuilder().setPath(file.name()).build();
      long length =
          it.service
              .catalog
              .call(CatalogGrpc.getLookupMethod(), request, WAIT)
              .getFile()
              .getSealed()
              .getLength();
      assertThat(it.holdersOf(file))
          .hasSize(3)
          .allMatch(node -> it.node(node).pathOf(it.segmentOf(file)).toFile().length() >= length);
    }
  }
}
