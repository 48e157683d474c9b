package io.refloat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a real bash. */
class CompletionTest {
  private static final String PRESS_TAB =
      """
      source "$1"
      COMP_WORDS=($2) COMP_LINE=$2
      COMP_CWORD=$((${#COMP_WORDS[@]} - 1))
      _complete_refloat 2>/dev/null
      echo "${COMPREPLY[@]}"
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "refloat sta, status",
    "refloat op ca, cancel",
    "refloat table create --fam, --family"
  })
  void commandsAndOptionsAreCompleted(String typed, String completed) throws IOException {
    Path script =
        Files.writeString(folder.resolve("script"), Invocation.inProcess("completion").out());

    Process bash =
        new ProcessBuilder("bash", "-c", PRESS_TAB, "bash", script.toString(), typed).start();

    assertThat(bash.inputReader().lines()).containsExactly(completed);
  }
}
