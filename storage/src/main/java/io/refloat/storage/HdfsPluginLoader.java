package io.refloat.storage;

import io.refloat.environment.AddOns;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** Loads the {@link HdfsPlugin} once, with a class loader of its own. */
final class HdfsPluginLoader {
  private static @Nullable HdfsPlugin plugin;

  private HdfsPluginLoader() {}

  static synchronized HdfsPlugin load() {
    if (plugin == null) {
      URL[] jars = AddOns.jars("hdfs").stream().map(HdfsPluginLoader::urlOf).toArray(URL[]::new);
      var loader = new URLClassLoader("hdfs", jars, HdfsPlugin.class.getClassLoader());
      // Hadoop looks for its classes and defaults there, in this thread and those that it starts.
      Thread.currentThread().setContextClassLoader(loader);
      plugin =
          ServiceLoader.load(HdfsPlugin.class, loader)
              .findFirst()
              .orElseThrow(() -> new IllegalStateException("the module hdfs is not installed"));
    }
    return plugin;
  }

  private static URL urlOf(Path jar) {
    try {
      return jar.toUri().toURL();
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
