package io.refloat.fileservice.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.Address;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On three or four racks, one rack holds two of the five members. */
class FewRacksTest {
  @TempDir Path root;

  @Test
  @KnownBug(id = "K11", failsWith = "its disk may be an old one")
  void theCatalogBearsTheLossOfThatRackAndOneRestart() {
    try (var catalog = LocalCatalog.started(root, 5)) {
      catalog.create("file");
      catalog.members().subList(0, 2).forEach(catalog::stop);
      Address restarted = catalog.members().getLast();
      catalog.stop(restarted);
      catalog.start(restarted);

      assertThat(catalog.client().status(Duration.ofSeconds(8)).getNames()).isOne();
    }
  }
}
