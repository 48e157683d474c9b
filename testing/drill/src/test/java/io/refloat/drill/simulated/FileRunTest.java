package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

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

  /** When it was found, quarantine emptied the server that a shard had just been moved to. */
  @Test
  void andAtSeed920289() {
    assertThat(FileRun.of(920289)).isPositive();
  }
}
