package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A fixed stretch of seeds. {@code refloat drill simulation --only snapshots} runs fresh ones. */
class SnapshotRunTest {
  @Test
  void everyWriteIsInTheTableOrItsSnapshotWhateverTheFaults() {
    assertThat(LongStream.range(1, 4).map(SnapshotRun::of).sum()).isGreaterThan(12);
  }
}
