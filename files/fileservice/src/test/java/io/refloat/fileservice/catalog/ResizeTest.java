package io.refloat.fileservice.catalog;

import static io.refloat.fileservice.catalog.LocalCatalog.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.protocol.Address;
import io.refloat.storage.StorageException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
