package io.refloat.fileservice.catalog;

import static io.refloat.fileservice.catalog.LocalCatalog.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.catalog.disk.RaftPosition;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.CatalogPeerGrpc;
import io.refloat.protocol.files.group.DescribeRequest;
import io.refloat.storage.StorageException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResizeTest {
  private final List<String> created = new ArrayList<>();

  @TempDir Path root;

  @Test
  void aCatalogGrowsToNineAndShrinksToThreeOthersWhileItServes() {
    try (var catalog = new LocalCatalog(root, 3, s -> s.withSnapshotEvery(200)).startAll()) {
      List<Address> added = Stream.generate(LocalCatalog::freeAddress).limit(6).toList();
      List<Address> nine = Stream.concat(catalog.members().stream(), added.stream()).toList();
      catalog.create("first");
      created.add("first");
      added.forEach(member -> catalog.start(member, nine));

      assertThatThrownBy(() -> catalog.client().changeMembers(List.of(), added, PATIENCE))
          .hasMessageContaining("in several steps");
      changeWhileCreating(catalog, List.of(), added.subList(0, 2));
      changeWhileCreating(catalog, List.of(), added.subList(2, 6));
      assertThat(membersOf(catalog)).containsExactlyInAnyOrderElementsOf(nine);

      List<Address> kept = nine.subList(6, 9);
      changeWhileCreating(catalog, nine.subList(0, 6), List.of());
      catalog.stopAll();
      kept.forEach(member -> catalog.start(member, kept));

      assertThat(membersOf(catalog)).containsExactlyInAnyOrderElementsOf(kept);
      assertThat(catalog.names()).containsExactlyInAnyOrderElementsOf(created);
    }
  }

  @Test
  void aChangeThatWouldWeakenItIsRefused() {
    try (var catalog = LocalCatalog.started(root, 5)) {
      List<Address> members = catalog.members();
      CatalogClient client = catalog.client();

      assertThatThrownBy(() -> client.changeMembers(members.subList(0, 1), List.of(), PATIENCE))
          .hasMessageContaining("would give it 4");
      assertThatThrownBy(() -> client.changeMembers(members.subList(0, 4), List.of(), PATIENCE))
          .hasMessageContaining("would give it 1");
      List<Address> twice = List.of(members.getFirst(), members.getFirst());
      assertThatThrownBy(() -> client.changeMembers(twice, List.of(), PATIENCE))
          .hasMessageContaining("once");
      catalog.stop(members.getLast());
      catalog.create("led");
      assertThatThrownBy(
              () -> client.changeMembers(members.subList(0, 2), List.of(), Duration.ofSeconds(1)))
          .isInstanceOf(StorageException.class);

      assertThat(membersOf(catalog)).containsExactlyInAnyOrderElementsOf(members);
    }
  }

  @Test
  void aMemberThatMissedTheGrowthElectsALeaderWithTheNewOnes() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      Address absent = catalog.membersOtherThan(catalog.leader()).getFirst();
      List<Address> added = startNewcomers(catalog, 2);
      catalog.cables().isolate(absent);
      catalog.client().changeMembers(List.of(), added, PATIENCE);
      catalog.create("grown");
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  added.stream()
                      .allMatch(
                          it -> logEndOf(catalog, it).equals(logEndOf(catalog, catalog.leader()))));
      catalog.membersOtherThan(absent).forEach(catalog::stop);
      catalog.cables().heal();

      assertThat(catalog.names()).containsExactly("grown");
    }
  }

  @Test
  void aNewcomerThatAnswersButCannotCatchUpHoldsUpNoLaterChange() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      Address old = catalog.membersOtherThan(catalog.leader()).getFirst();
      List<Address> added = startNewcomers(catalog, 2);
      var begun = new AtomicBoolean();
      catalog
          .cables()
          .cut(
              (_, to, method) -> {
                boolean isLost =
                    to.equals(added.getFirst())
                        && method.equals(CatalogPeerGrpc.getAppendEntriesMethod());
                begun.compareAndSet(false, isLost);
                return isLost;
              });
      while (!begun.get()) {
        assertThatThrownBy(
                () -> catalog.client().replaceMember(old, added.getFirst(), Duration.ofSeconds(2)))
            .isInstanceOf(StorageException.class);
      }

      catalog.client().replaceMember(old, added.getLast(), PATIENCE);

      assertThat(membersOf(catalog)).contains(added.getLast()).doesNotContain(added.getFirst());
    }
  }

  private static RaftPosition logEndOf(LocalCatalog catalog, Address member) {
    var request =
        DescribeRequest.newBuilder()
            .addAllGroup(catalog.members().stream().map(Address::toString).toList());
    return RaftPosition.from(
        catalog
            .callAt(member, CatalogPeerGrpc.getDescribeMethod(), request.build())
            .join()
            .getLast());
  }

  private static List<Address> startNewcomers(LocalCatalog catalog, int count) {
    List<Address> added = Stream.generate(LocalCatalog::freeAddress).limit(count).toList();
    List<Address> all = Stream.concat(catalog.members().stream(), added.stream()).toList();
    added.forEach(member -> catalog.start(member, all));
    added.forEach(catalog::awaitJoined);
    return added;
  }

  private void changeWhileCreating(
      LocalCatalog catalog, List<Address> leaving, List<Address> joining) {
    var change =
        CompletableFuture.runAsync(
            () -> catalog.client().changeMembers(leaving, joining, PATIENCE));
    for (int count = 0; count < 2_000 && !change.isDone(); count++) {
      created.add("file-" + created.size());
      catalog.create(created.getLast());
    }
    change.join();
  }

  private static List<Address> membersOf(LocalCatalog catalog) {
    return catalog.client().status(PATIENCE).getMembersList().stream()
        .map(member -> Address.parse(member.getAddress()))
        .toList();
  }
}
