package io.refloat.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CorpusTest {
  @ParameterizedTest
  @EnumSource
  void everyKeptInputGivesAValueOrTheDeclaredError(FuzzTargets name) throws Exception {
    FuzzTarget target = name.create();
    List<byte[]> inputs = new Corpus(Path.of("corpus")).of(name);

    assertThat(inputs).isNotEmpty();
    for (byte[] input : inputs) {
      assertThatCode(() -> FuzzTargets.decodeInBoundedMemory(target, input))
          .as(Base64.getEncoder().encodeToString(input))
          .doesNotThrowAnyException();
    }
  }
}
