package io.refloat.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.refloat.environment.AddOns;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.security.ProcessCredentials;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How to start another JVM on the same classes as this one. */
public final class Jvm {
  /** The {@code refloat} command. */
  public static final String MAIN_CLASS = "io.refloat.cli.Main";

  /**
   * Off by default. It saves a server or coordinator the few seconds of processor time in which it
   * rehearses recoveries. It is off because a first recovery then costs about twice as much. Turn
   * it on where nodes are many and short-lived, as in tests. See
   * journal/decisions/recovery-rehearsal.md.
   */
  public static final String NO_REHEARSAL_PROPERTY = "refloat.noRehearsal";

  private Jvm() {}

  /** The program and its options. Most are written to {@code optionsFile}, to keep ps readable. */
  public static List<String> command(Path optionsFile) throws IOException {
    return command(optionsFile, List.of());
  }

  /** The same, with {@code moreJars} at the end of its class path. */
  public static List<String> command(Path optionsFile, List<Path> moreJars) throws IOException {
    return command(optionsFile, Stream.concat(ownClassPath(), moreJars.stream()));
  }

  /** The same, without the drills that this process may have. */
  static List<String> nodeCommand(Path optionsFile) throws IOException {
    return command(
        optionsFile, ownClassPath().filter(jar -> !jar.resolveSibling("").endsWith("lib/drill")));
  }

  private static List<String> command(Path optionsFile, Stream<Path> classPath) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options(optionsFile, joined(classPath)));
    // In plain sight, which is how ./refloat knows that a build is still in use.
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(
            option ->
                option.startsWith("-XX:AOTCache=") || option.startsWith("-D" + AddOns.HOME + "="))
        .forEach(command::add);
    command.add("-D" + NodeVersions.COMMIT_PROPERTY + "=" + NodeVersions.commit());
    ProcessCredentials.folder()
        .ifPresent(tls -> command.add("-D" + ProcessCredentials.PROPERTY + "=" + tls));
    return command;
  }

  /** A node must start on a full disk too, so the options are spelled out if need be. */
  private static List<String> options(Path file, String classPath) throws IOException {
    String shared = Resources.toString(Resources.getResource(Jvm.class, "jvm.options"), UTF_8);
    try {
      Files.writeString(file, shared + "-cp " + quoted(classPath) + "\n");
      return List.of("@" + file);
    } catch (IOException _) {
      Stream<String> words = shared.lines().filter(line -> line.startsWith("-"));
      return Stream.concat(words, Stream.of("-cp", classPath)).toList();
    }
  }

  /** Out of reach of this terminal's Ctrl-C and hang-up, as far as the system allows. */
  static ProcessBuilder detached(List<String> command) {
    boolean hasSetsid =
        Stream.of("/usr/bin/setsid", "/bin/setsid").map(Path::of).anyMatch(Files::isExecutable);
    var words = new ArrayList<>(command);
    words.addFirst(hasSetsid ? "setsid" : "nohup");
    return attached(words);
  }

  /** In this process's session. */
  static ProcessBuilder attached(List<String> command) {
    return new ProcessBuilder(command).redirectErrorStream(true);
  }

  private static Stream<Path> ownClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator)).map(Path::of);
  }

  private static String joined(Stream<Path> classPath) {
    return classPath
        .map(entry -> entry.toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static String quoted(String word) {
    return '"' + word.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
