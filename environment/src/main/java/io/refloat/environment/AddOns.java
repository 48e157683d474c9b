package io.refloat.environment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The modules that bring another project's jars, and are kept off the common class path: {@code
 * hdfs} and {@code ycsb}. Each has a folder {@code lib-NAME} in the one that the launcher names.
 */
public final class AddOns {
  /** The system property that names that folder. */
  public static final String HOME = "refloat.addons";

  /** In a source tree, the program that makes an add-on's folder when it is first needed. */
  private static final String BUILDER = "refloat.addons.builder";

  private AddOns() {}

  /** Empty without a launcher, as in tests, where the class path must have whatever is used. */
  public static List<Path> jars(String name) {
    String home = System.getProperty(HOME);
    if (home == null) {
      return List.of();
    }
    Path folder = Path.of(home, "lib-" + name);
    try {
      if (!Files.isDirectory(folder)) {
        build(name, folder);
      }
      try (var files = Files.list(folder)) {
        return files.sorted().toList();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void build(String name, Path folder) throws IOException {
    String builder = System.getProperty(BUILDER);
    if (builder == null) {
      throw new IllegalStateException(
          "%s is missing: unpack the release's -%s archive over the main one"
              .formatted(folder, name));
    }
    Process build =
        new ProcessBuilder(builder, name, folder.toString())
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    if (build.onExit().join().exitValue() != 0) {
      throw new IllegalStateException("the module " + name + " could not be built");
    }
  }
}
