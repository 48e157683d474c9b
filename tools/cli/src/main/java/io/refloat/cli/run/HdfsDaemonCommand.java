package io.refloat.cli.run;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.storage.HdfsPlugin;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The nodes of a local cluster's HDFS. On real machines they are Hadoop's to run. */
abstract class HdfsDaemonCommand extends NodeCommand {
  @Option(names = "--storage", required = true, paramLabel = "URI", description = "The NameNode.")
  URI nameNode;

  @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "Its disk.")
  private Path dataDir;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "One of Hadoop's settings.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Override
  final void check() {
    if (givenCredentials().isPresent()) {
      throw new CommandFailure("HDFS has its own security, and its ports would stay open to all");
    }
  }

  final HdfsPlugin.Daemon daemon() {
    var address = InetSocketAddress.createUnresolved(listen.host(), listen.port());
    return new HdfsPlugin.Daemon(name, rack, address, dataDir, settings);
  }

  @Command(
      name = "name-node",
      hidden = true,
      description = "Run the NameNode of a local cluster on HDFS.",
      footer =
          "refloat run name-node --name n1 --rack r0 --listen 127.0.0.1:8020 --data-dir n1"
              + " \\%n    --storage hdfs://127.0.0.1:8020")
  static final class NameNodeCommand extends HdfsDaemonCommand {
    @Override
    void start(GrpcNetwork network, NodeProcess process) throws IOException {
      process.own(HdfsPlugin.load().startNameNode(daemon()));
      process.environment().metrics().readiness(() -> true);
    }
  }

  @Command(
      name = "data-node",
      hidden = true,
      description = "Run a DataNode of a local cluster on HDFS.",
      footer =
          "refloat run data-node --name d1 --rack r1 --listen 127.0.0.1:9866 --data-dir d1"
              + " \\%n    --storage hdfs://127.0.0.1:8020")
  static final class DataNodeCommand extends HdfsDaemonCommand {
    @Override
    void start(GrpcNetwork network, NodeProcess process) throws IOException {
      process.own(HdfsPlugin.load().startDataNode(daemon(), nameNode));
      process.environment().metrics().readiness(() -> true);
    }
  }
}
