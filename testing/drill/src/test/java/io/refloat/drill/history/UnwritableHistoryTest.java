package io.refloat.drill.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.environment.Environment;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnwritableHistoryTest {
  /** A drill finishes its record again as it cleans up, and must get as far as its verdict. */
  @Test
  void aRecordThatCannotBeWrittenFailsEachTimeThatItIsFinished(@TempDir Path folder) {
    Recorder recorder =
        Recorder.onDisk(
            () -> 0, Environment.system(), folder.resolve("missing").resolve("history"));

    assertThatThrownBy(recorder::finish).hasMessageContaining("cannot write");
    assertThatThrownBy(recorder::finish).hasMessageContaining("cannot write");
  }
}
