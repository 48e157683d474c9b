package io.refloat.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** For tests of how a process ends. */
public final class ChildJvm {
  private ChildJvm() {}

  /** Runs {@code main} on the tests' own classes, with all that it prints going to {@code log}. */
  public static Process start(Path log, Class<?> main, String... arguments) throws IOException {
    return new ProcessBuilder(command(main, arguments))
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }

  public static List<String> command(Class<?> main, String... arguments) {
    return command(main.getName(), arguments);
  }

  /** Takes a class's name, or the path of a source file. */
  public static List<String> command(String main, String... arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx512m", "-cp", System.getProperty("java.class.path")));
    command.add(main);
    command.addAll(List.of(arguments));
    return command;
  }

  /** Every process, of any kind, whose command line mentions {@code folder}. */
  public static List<ProcessHandle> mentioning(Path folder) {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains(folder.toString()))
        .toList();
  }
}
