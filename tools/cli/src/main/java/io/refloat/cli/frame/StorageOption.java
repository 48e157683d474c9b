package io.refloat.cli.frame;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.client.FileService;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.storage.HdfsPlugin;
import io.refloat.storage.SharedStorage;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a node finds shared storage. */
public final class StorageOption {
  @Option(
      names = "--catalog",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every member of the file service's catalog.")
  private List<Address> catalog = List.of();

  @Option(
      names = "--storage",
      paramLabel = "URI",
      description = "A folder in HDFS instead, such as hdfs://namenode:8020/refloat.")
  private @Nullable URI hdfs;

  public void check() {
    if (catalog.isEmpty() == (hdfs == null)) {
      throw new CommandFailure("give either --catalog or --storage");
    }
  }

  /** Empty on HDFS. */
  public List<Address> catalog() {
    return catalog;
  }

  /** Null on our own file service. */
  public @Nullable URI hdfs() {
    return hdfs;
  }

  /** Only after {@link #check}. With the node's one network, any peer can relay to any other. */
  public SharedStorage connect(Timeouts timeouts, Network network, Environment environment) {
    return hdfs == null
        ? FileService.connect(catalog, timeouts, network, environment)
        : HdfsPlugin.load().connect(hdfs, environment);
  }
}
