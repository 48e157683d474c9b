package io.refloat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Searches every interleaving of the models in a module's {@code src/test/spin}. Needs spin and
 * gcc.
 */
public abstract class SpinModels {
  private static final Path FOLDER = Path.of("src/test/spin");
  private static final Pattern MISTAKE = Pattern.compile("#ifn?def (\\w+)");

  @TempDir Path scratch;

  @ParameterizedTest
  @Execution(ExecutionMode.CONCURRENT)
  @MethodSource("models")
  void theDesignKeepsItsPromises(String model) throws Exception {
    assertThat(search(model, "NO_MISTAKE"))
        .contains("errors: 0")
        .doesNotContain("depth too small", "Search not completed");
  }

  @ParameterizedTest
  @Execution(ExecutionMode.CONCURRENT)
  @MethodSource("mistakes")
  void eachPlantedMistakeBreaksOne(String model, String mistake) throws Exception {
    assertThat(search(model, mistake)).contains("pan:1: assertion violated");
  }

  static List<String> models() throws IOException {
    try (Stream<Path> files = Files.list(FOLDER)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(".pml"))
          .sorted()
          .toList();
    }
  }

  static Stream<Arguments> mistakes() throws IOException {
    var mistakes = new ArrayList<Arguments>();
    for (String model : models()) {
      MISTAKE
          .matcher(Files.readString(FOLDER.resolve(model)))
          .results()
          .map(found -> found.group(1))
          .distinct()
          .forEach(mistake -> mistakes.add(Arguments.of(model, mistake)));
    }
    return mistakes.stream();
  }

  private String search(String model, String mistake) throws IOException, InterruptedException {
    Files.copy(FOLDER.resolve(model), scratch.resolve(model));
    Path report = scratch.resolve("report");
    Process spin =
        new ProcessBuilder("spin", "-D" + mistake, "-run", "-O2", model)
            .directory(scratch.toFile())
            .redirectErrorStream(true)
            .redirectOutput(report.toFile())
            .start();
    try {
      spin.waitFor();
    } finally {
      spin.descendants().forEach(ProcessHandle::destroyForcibly);
      spin.destroyForcibly();
    }
    return Files.readString(report);
  }
}
