package io.refloat.comparison.hbase;

import static org.apache.hbase.thirdparty.com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.hbase.ServerName;

/** The cluster's JVMs and their temporary folder, all of which go when this process ends. */
final class HBaseProcesses {
  private static final String NAME_NODE = "org.apache.hadoop.hdfs.server.namenode.NameNode";

  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final HBaseOptions options;
  private final ServerLogs logs;
  private final Path data;

  HBaseProcesses(HBaseOptions options, ServerLogs logs) throws IOException {
    this.options = options;
    this.logs = logs;
    data = Files.createTempDirectory("hbase-comparison");
    Runtime.getRuntime().addShutdownHook(new Thread(this::remove));
  }

  static String nameOf(ServerName server) {
    return "rs" + (server.getPort() - HBaseSettings.FIRST_SERVER_PORT);
  }

  void startZooKeeper() throws IOException {
    Path settings =
        Files.write(data.resolve("zoo.cfg"), HBaseSettings.zooKeeper(data.resolve("zk")));
    launch(
        "zk", 1, Map.of(), "org.apache.zookeeper.server.ZooKeeperServerMain", settings.toString());
  }

  void startNameNode() throws IOException, InterruptedException {
    checkState(
        launch("nn", 2, Map.of(), NAME_NODE, "-format", "-force").waitFor() == 0,
        "formatting HDFS failed");
    launch("nn", 2, Map.of(), NAME_NODE);
  }

  void startDataNodes() throws IOException {
    for (int i = 0; i < options.datanodes(); i++) {
      launch("dn" + i, 2, Map.of(), "org.apache.hadoop.hdfs.server.datanode.DataNode");
    }
  }

  void startMasterAndServers() throws IOException {
    launch("master", 2, Map.of(), "org.apache.hadoop.hbase.master.HMaster", "start");
    for (int i = 0; i < options.servers(); i++) {
      var port =
          Map.of("hbase.regionserver.port", String.valueOf(HBaseSettings.FIRST_SERVER_PORT + i));
      launch(
          "rs" + i,
          options.heapGb(),
          port,
          "org.apache.hadoop.hbase.regionserver.HRegionServer",
          "start");
    }
  }

  void kill(ServerName server) {
    processes.get(nameOf(server)).destroyForcibly();
  }

  void checkLoopbackOnly() throws IOException {
    for (String line : new ProcessBuilder("ss", "-Hltunp").start().inputReader().lines().toList()) {
      boolean ours =
          processes.values().stream()
              .anyMatch(process -> line.contains("pid=" + process.pid() + ","));
      checkState(!ours || line.split("\\s+")[4].startsWith("127."), "not on loopback: %s", line);
    }
  }

  private Process launch(String name, int heapGb, Map<String, String> ownSettings, String... main)
      throws IOException {
    Path home = Files.createDirectories(data.resolve(name));
    writeSettings(home, ownSettings);
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx" + heapGb + "g",
                "-Dlevel=INFO",
                "-XX:+PerfDisableSharedMem",
                "-Djava.io.tmpdir=" + home,
                "-cp",
                home + ":target/classes:target/lib/*"));
    if (options.tuned()) {
      command.addAll(List.of("-Xms" + heapGb + "g", "-XX:+UseTransparentHugePages"));
    }
    command.addAll(List.of(main));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logs.fileOf(name)))
            .start();
    processes.put(name, process);
    return process;
  }

  private void writeSettings(Path home, Map<String, String> ownSettings) throws IOException {
    var settings = new Configuration(false);
    HBaseSettings.site(options).forEach(settings::set);
    settings.set("hadoop.tmp.dir", home.toString());
    settings.set("hbase.tmp.dir", home.toString());
    ownSettings.forEach(settings::set);
    for (String file : List.of("core-site.xml", "hdfs-site.xml", "hbase-site.xml")) {
      try (var out = Files.newOutputStream(home.resolve(file))) {
        settings.writeXml(out);
      }
    }
  }

  private void remove() {
    processes.values().forEach(Process::destroyForcibly);
    processes.values().forEach(process -> process.onExit().join());
    if (!FileUtil.fullyDelete(data.toFile())) {
      System.err.println("hbase: could not remove " + data);
    }
  }
}
