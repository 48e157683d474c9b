package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import org.junit.jupiter.api.Test;

/**
 * A fixed seed, which loses a call to copy files. {@code refloat drill simulation --only files}
 * runs fresh ones.
 */
class FileRunTest {
  @Test
  void bulkLoadsAndBackupsAreWholeWhateverTheFaults() {
    assertThat(FileRun.of(1)).isGreaterThan(4);
  }

  @Test
  @KnownBug(id = "SD9", failsWith = "WHOLE_OPERATIONS")
  void aShardIsWhereItWasJustMovedAtSeed920289() {
    assertThat(FileRun.of(920289)).isPositive();
  }
}
