package io.refloat.storage;

import io.refloat.environment.AddOns;
import io.refloat.environment.Environment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;

/**
 * What the {@code hdfs} module offers. Nothing depends on that module, so that only a process which
 * calls {@link #load} ever sees Hadoop's classes.
 */
public interface HdfsPlugin {
  /** Fails with an {@link IllegalStateException} that says how to get it, if it is not there. */
  static HdfsPlugin load() {
    return AddOns.load("hdfs", HdfsPlugin.class);
  }

  /**
   * A client of the store in the folder that an {@code hdfs://} address names. Waits for nobody.
   */
  SharedStorage connect(URI folder, Environment environment);

  /** Runs a local cluster's NameNode in this process, and formats its folder if that is empty. */
  AutoCloseable startNameNode(Daemon daemon) throws IOException;

  /** Runs a DataNode of a local cluster in this process. */
  AutoCloseable startDataNode(Daemon daemon, URI nameNode) throws IOException;

  /** The DataNodes that a local cluster's NameNode hears from, or none until it takes writes. */
  Set<String> liveDataNodes(URI nameNode);

  /** A NameNode or DataNode. {@code settings} are Hadoop's, and override those that we choose. */
  record Daemon(
      String name,
      String rack,
      InetSocketAddress listen,
      Path dataDir,
      Map<String, String> settings) {}
}
