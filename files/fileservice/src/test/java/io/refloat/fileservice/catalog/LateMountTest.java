package io.refloat.fileservice.catalog;

import static io.refloat.fileservice.catalog.LocalCatalog.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.fileservice.Halts;
import io.refloat.fileservice.folder.FolderLock;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.CatalogPeerGrpc;
import io.refloat.protocol.files.group.DescribeRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Members that start before their disks are mounted. A mount is played by renaming a folder. */
@Execution(ExecutionMode.CONCURRENT)
class LateMountTest {
  private final Halts halts = new Halts();

  @TempDir Path root;

  @Test
  void membersThatWaitedOnEmptyFoldersDoNotBeginANewCatalogOverTheMountedOne() throws IOException {
    try (LocalCatalog catalog = stoppedWithAFile()) {
      for (Address member : catalog.members().subList(0, 2)) {
        unmount(catalog, member);
        catalog.start(member);
        mount(catalog, member);
      }
      FileUtils.deleteFully(catalog.diskOf(catalog.members().getLast()));

      catalog.startAll();

      assertThat(catalog.newClient().id(PATIENCE)).isEqualTo(catalog.client().id(PATIENCE));
      assertThat(catalog.names()).containsExactly("file");
    }
  }

  @Test
  void aCatalogMostOfWhoseDisksAreMountedLateStartsWithNoRestart() throws IOException {
    try (LocalCatalog catalog = stoppedWithAFile()) {
      List<Address> late = catalog.members().subList(0, 2);
      for (Address member : late) {
        unmount(catalog, member);
      }
      catalog.members().forEach(catalog::start);

      for (Address member : late) {
        mount(catalog, member);
      }

      assertThat(catalog.names()).containsExactly("file");
    }
  }

  @Test
  void membersThatBeganANewCatalogStopWhenTheOldOneIsMountedAndLeaveItAlone() throws IOException {
    try (LocalCatalog catalog = stoppedWithAFile()) {
      for (Address member : catalog.members()) {
        unmount(catalog, member);
      }
      halts.watch(catalog::startAll).newClient().id(PATIENCE);
      awaitMarked(catalog);

      for (Address member : catalog.members()) {
        mount(catalog, member);
      }

      await().atMost(PATIENCE).until(() -> halts.reasons().size() == catalog.members().size());
      assertThat(halts.reasons()).allMatch(it -> it.contains("another disk has been mounted"));
      assertThat(catalog.members()).noneMatch(catalog::hasJoined);
      catalog.stopAll();
      assertThat(catalog.startAll().names()).containsExactly("file");
    }
  }

  @Test
  void aMemberWhoseFolderIsHalfEmptiedDoesNotTakeTheRestForAnOlderBuilds() throws IOException {
    try (LocalCatalog catalog = stoppedWithAFile().startAll()) {
      Address member = catalog.members().getFirst();
      Path disk = catalog.diskOf(member);
      await().atMost(PATIENCE).until(() -> catalog.hasJoined(member));

      Files.delete(disk.resolve("format"));
      Files.delete(FolderLock.in(disk));

      await()
          .atMost(PATIENCE)
          .until(() -> Files.exists(FolderLock.in(disk)) && catalog.hasJoined(member));
      catalog.stopAll();
      assertThat(catalog.startAll().names()).containsExactly("file");
    }
  }

  /** Ratis goes by paths, and both catalogs call their first log {@code raft-1}. */
  @Test
  void aMemberOfANewCatalogWritesNoTermToTheOldOneInTheMomentAfterTheMount() throws IOException {
    try (LocalCatalog catalog = LocalCatalog.started(root, 3)) {
      awaitMarked(catalog);
      catalog.stopAll();
      for (Address member : catalog.members()) {
        unmount(catalog, member);
      }
      awaitMarked(halts.watch(catalog::startAll));
      var raise = DescribeRequest.newBuilder().setRaiseTermTo(1_000);
      catalog.members().forEach(member -> raise.addGroup(member.toString()));

      for (Address member : catalog.members()) {
        mount(catalog, member);

        assertThat(catalog.callAt(member, CatalogPeerGrpc.getDescribeMethod(), raise.build()))
            .failsWithin(PATIENCE);
      }
    }
  }

  private LocalCatalog stoppedWithAFile() throws IOException {
    LocalCatalog catalog = LocalCatalog.started(root, 3);
    catalog.create("file");
    catalog.client().id(PATIENCE);
    awaitMarked(catalog);
    catalog.stopAll();
    for (Address member : catalog.members()) {
      // As after a few restarts, at each of which the member had to catch up.
      Path disk = catalog.diskOf(member);
      for (String name : disk.toFile().list((_, name) -> name.startsWith("raft-"))) {
        Files.move(disk.resolve(name), disk.resolve(name + "0"));
      }
    }
    return catalog;
  }

  private static void awaitMarked(LocalCatalog catalog) {
    for (Address member : catalog.members()) {
      Path mark = catalog.diskOf(member).resolve("cluster-id");
      await().atMost(PATIENCE).until(() -> mark.toFile().length() > 0);
    }
  }

  /** Leaves a link in the place of the folder, since only a link can be swapped in one step. */
  private void unmount(LocalCatalog catalog, Address member) throws IOException {
    Path folder = catalog.diskOf(member);
    Files.move(folder, root.resolve("disk-" + member.port()));
    Files.createSymbolicLink(folder, Files.createDirectory(root.resolve("bare-" + member.port())));
  }

  private void mount(LocalCatalog catalog, Address member) throws IOException {
    Path link =
        Files.createSymbolicLink(root.resolve("link"), root.resolve("disk-" + member.port()));
    Files.move(link, catalog.diskOf(member), StandardCopyOption.ATOMIC_MOVE);
  }
}
