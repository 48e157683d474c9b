package io.refloat.environment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;

/**
 * The modules that bring another project's jars, and are kept off the common class path: {@code
 * gateway}, {@code hdfs}, {@code s3} and {@code ycsb}. Each has a folder {@code lib-NAME} in the
 * one that the launcher names.
 */
public final class AddOns {
  /** The system property that names that folder. */
  public static final String HOME = "refloat.addons";

  /** In a source tree, the program that makes an add-on's folder when it is first needed. */
  private static final String BUILDER = "refloat.addons.builder";

  // Guarded by the class.
  private static final Map<Class<?>, Object> PLUGINS = new HashMap<>();

  private AddOns() {}

  /** The add-on's implementation of {@code plugin}, made once, in a class loader of its own. */
  public static synchronized <T> T load(String name, Class<T> plugin) {
    return plugin.cast(PLUGINS.computeIfAbsent(plugin, absent -> find(name, plugin)));
  }

  private static <T> T find(String name, Class<T> plugin) {
    URL[] jars = jars(name).stream().map(AddOns::urlOf).toArray(URL[]::new);
    var loader = new URLClassLoader(name, jars, plugin.getClassLoader());
    // Hadoop looks for its classes and defaults there, in this thread and those that it starts.
    Thread.currentThread().setContextClassLoader(loader);
    return ServiceLoader.load(plugin, loader)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("the module " + name + " is not installed"));
  }

  private static URL urlOf(Path jar) {
    try {
      return jar.toUri().toURL();
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }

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
