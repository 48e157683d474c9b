package io.refloat.drill;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Watches one of several parts that share a process, and keeps its steps with its nodes' logs. */
final class PartObserver implements DrillRun.Observer {
  private final String name;
  private final DrillRun.Observer whole;
  private volatile @Nullable Path steps;

  PartObserver(String name, DrillRun.Observer whole) {
    this.name = name;
    this.whole = whole;
  }

  @Override
  public void progress(String line) {
    whole.progress(name + ": " + line);
  }

  @Override
  public void step(String line) {
    progress(line);
    Path file = steps;
    if (file != null) {
      String entry =
          "%1$tF %1$tT.%1$tL %2$s: %3$s%n".formatted(System.currentTimeMillis(), name, line);
      try {
        Files.writeString(file, entry, CREATE, APPEND);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public void logsGoTo(Path folder) throws IOException {
    steps = Files.createDirectories(folder).resolve("drill.log");
  }
}
