package io.refloat.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link HdfsPlugin} among the jars in the folder {@code refloat.hdfs.lib}, which the
 * program {@code refloat.hdfs.build} makes if it is missing. The launcher sets those properties.
 */
final class HdfsPluginLoader {
  private static @Nullable HdfsPlugin plugin;

  private HdfsPluginLoader() {}

  static synchronized HdfsPlugin load() {
    if (plugin == null) {
      plugin = find();
    }
    return plugin;
  }

  private static HdfsPlugin find() {
    String folder = System.getProperty("refloat.hdfs.lib");
    ClassLoader loader =
        folder == null ? HdfsPlugin.class.getClassLoader() : loaderOf(Path.of(folder));
    // Hadoop looks for its classes and defaults there, in this thread and those that it starts.
    Thread.currentThread().setContextClassLoader(loader);
    return ServiceLoader.load(HdfsPlugin.class, loader)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("the support for HDFS is not installed"));
  }

  private static ClassLoader loaderOf(Path folder) {
    try {
      if (!Files.isDirectory(folder)) {
        build(folder);
      }
      var jars = new ArrayList<URL>();
      try (var files = Files.list(folder)) {
        for (Path jar : files.sorted().toList()) {
          jars.add(jar.toUri().toURL());
        }
      }
      return new URLClassLoader(
          "hdfs", jars.toArray(URL[]::new), HdfsPlugin.class.getClassLoader());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void build(Path folder) throws IOException {
    String program = System.getProperty("refloat.hdfs.build");
    if (program == null) {
      throw new IllegalStateException(
          "the support for HDFS is not installed: unpack the release's -hdfs archive, which makes "
              + folder);
    }
    Process build =
        new ProcessBuilder(program, folder.toString())
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    if (build.onExit().join().exitValue() != 0) {
      throw new IllegalStateException("the support for HDFS could not be built");
    }
  }
}
