package io.refloat.cli.upgrade;

import io.refloat.client.RefloatClient;
import io.refloat.localcluster.Jvm;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * The processes of a cluster whose folder can be started on any machine, by this JVM's build.
 *
 * <p>The catalog's log names its members by address, so a local cluster is tied to its ports. Here
 * they go by host names, which each run maps to loopback addresses of its own.
 */
final class FixtureCluster implements AutoCloseable {
  private static final List<Integer> RACKS = List.of(1, 2, 3);
  static final List<Address> CATALOG =
      RACKS.stream().map(rack -> new Address("rack-" + rack + ".test", 6110)).toList();

  private final Path folder;
  private final Map<String, String> variables;
  private final String subnet;
  private final SequencedMap<String, Process> processes = new LinkedHashMap<>();

  /** Starts nothing. Every node will get {@code variables} in its environment. */
  FixtureCluster(Path folder, Map<String, String> variables) throws IOException {
    this.folder = folder;
    this.variables = variables;
    var random = ThreadLocalRandom.current();
    this.subnet = "127.%d.%d.".formatted(random.nextInt(128, 255), random.nextInt(256));
    Files.createDirectories(folder.resolve("logs"));
    Files.write(
        hostsFile(),
        RACKS.stream().map(rack -> subnet + rack + " " + CATALOG.get(rack - 1).host()).toList());
  }

  Path hostsFile() {
    return folder.resolve("hosts");
  }

  void start() throws IOException {
    for (int rack : RACKS) {
      String advertise = "--advertise=" + CATALOG.get(rack - 1);
      run("catalog", rack, 6110, disk("catalog", rack), advertise, "--snapshot-every=100");
      run("file-node", rack, 6210, disk("file-node", rack));
    }
    for (int rack : RACKS) {
      run(
          "server",
          rack,
          6410,
          "--coordinators=" + coordinator(),
          "--split-ahead-kb=256",
          // A flush or a new file brings a checkpoint within a few, and the tail must stay.
          "--split-ahead-interval-ms=15000");
    }
    run("coordinator", 1, 6310, "--snapshot-every=40", "--auto-balance=false");
  }

  String coordinator() {
    return subnet + "1:6310";
  }

  RefloatClient connect() {
    return RefloatClient.connect(coordinator());
  }

  /** Of a node such as {@code server-2}. */
  Process process(String node) {
    return Objects.requireNonNull(processes.get(node), node);
  }

  void kill(List<String> nodes) {
    nodes.forEach(node -> process(node).destroyForcibly());
    nodes.forEach(node -> process(node).onExit().join());
  }

  /** The coordinator goes first, so that it recovers nobody. */
  void killAll() {
    kill(List.copyOf(processes.reversed().keySet()));
  }

  @Override
  public void close() {
    killAll();
  }

  private String disk(String role, int rack) {
    return "--data-dir=" + folder.resolve(FixtureArchive.DISKS).resolve(role + "-" + rack);
  }

  private void run(String role, int rack, int port, String... options) throws IOException {
    String name = role + "-" + rack;
    var command = new ArrayList<>(Jvm.command(folder.resolve(name + ".options")));
    command.addAll(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("-Djdk.net.hosts.file=" + hostsFile(), Jvm.MAIN_CLASS, "run", role));
    command.addAll(List.of("--name=" + name, "--rack=rack-" + rack, "--no-http", "--insecure"));
    command.add("--listen=" + subnet + rack + ":" + port);
    command.add(
        CATALOG.stream().map(Address::toString).collect(Collectors.joining(",", "--catalog=", "")));
    command.addAll(List.of(options));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(variables);
    Path log = folder.resolve("logs").resolve(name + ".log");
    processes.put(name, builder.redirectOutput(Redirect.appendTo(log.toFile())).start());
  }
}
