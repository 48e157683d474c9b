package io.refloat.drill.simulated.files;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.RackNames;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.catalog.CatalogSettings;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.client.FileService;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.Retirement;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A whole file service in one simulation, with its files in a scratch folder. */
final class SimulatedFileService {
  private static final Duration RECOVERED_WITHIN = Duration.ofMinutes(2);
  private static final Duration LOOK_EVERY = Duration.ofMillis(200);

  final Simulation simulation;
  final ConsensusModel consensus;
  final CatalogClient catalog;
  final List<FileNodeHost> fileNodes = new ArrayList<>();

  /** The processes of the clients, in the order in which they connected. */
  final List<SimulatedNode> clients = new ArrayList<>();

  private final List<Address> members;
  private final Timeouts timeouts;
  private final FileServiceKnobs knobs;
  private final Path scratch;

  SimulatedFileService(Simulation simulation, FileServiceKnobs knobs, Path scratch) {
    this(simulation, knobs, scratch, ClusterVersion.NEWEST);
  }

  SimulatedFileService(
      Simulation simulation, FileServiceKnobs knobs, Path scratch, ClusterVersion firstVersion) {
    this.simulation = simulation;
    this.knobs = knobs;
    this.scratch = scratch;
    this.timeouts = knobs.timeouts();
    this.consensus = new ConsensusModel(simulation);
    this.members =
        IntStream.range(0, knobs.catalogMembers())
            .mapToObj(i -> new Address("catalog-" + (i + 1), 7100))
            .toList();
    this.catalog = new CatalogClient(simulation.driver().network(), simulation.driver(), members);
    for (int i = 0; i < members.size(); i++) {
      var settings =
          new CatalogSettings(members.get(i), members, scratch.resolve(members.get(i).host()))
              .withReplaceAfter(knobs.replaceAfter())
              .withTimeouts(timeouts)
              .withFirstVersion(firstVersion)
              .inRack(rack(i, knobs));
      consensus.members().add(new CatalogHost(simulation, rack(i, knobs), settings, consensus));
    }
    for (int i = 0; i < knobs.fileNodes(); i++) {
      addFileNode(rack(i, knobs));
    }
  }

  /** It is not started. */
  FileNodeHost addFileNode(String rack) {
    String name = "file-node-" + (fileNodes.size() + 1);
    fileNodes.add(new FileNodeHost(simulation, name, rack, scratch, members, knobs));
    return fileNodes.getLast();
  }

  List<StorageHost> hosts() {
    return Stream.<StorageHost>concat(consensus.members().stream(), fileNodes.stream()).toList();
  }

  List<StorageHost> inRack(String rack) {
    return hosts().stream().filter(host -> host.rack.equals(rack)).toList();
  }

  /** Returns once the catalog has heard every file node. */
  void start() throws InterruptedException {
    hosts().forEach(StorageHost::start);
    consensus.start();
    awaitRepair(List.of());
  }

  /** A client in a process of its own, which ends when the client is closed. */
  FileService connect() {
    SimulatedNode process = simulation.node("client-" + (clients.size() + 1));
    clients.add(process);
    FileService client = connect(process);
    client.closed().thenRun(process::kill);
    return client;
  }

  /** A client in the process of a server or coordinator. */
  FileService connect(SimulatedNode process) {
    return connect(process, process.network());
  }

  FileService connect(SimulatedNode process, Network network) {
    return FileService.connect(members, timeouts, network, process);
  }

  /** Whether repair has yet to deal with some restart. */
  boolean isSurveying() {
    return catalog.status(RECOVERED_WITHIN).getSurveying();
  }

  /** What tells the present runs of the file nodes from their later ones. */
  List<Long> boots(Predicate<String> ofNode) {
    return catalog.status(RECOVERED_WITHIN).getFileNodesList().stream()
        .filter(node -> ofNode.test(node.getName()))
        .map(NodeInfo::getBoot)
        .toList();
  }

  /**
   * Waits until the catalog hears every node, none in one of {@code oldBoots}, and lacks no copy.
   */
  void awaitRepair(List<Long> oldBoots) throws InterruptedException {
    await(
        "repair itself",
        status -> {
          long back =
              status.getFileNodesList().stream()
                  .filter(node -> node.getAlive() && !oldBoots.contains(node.getBoot()))
                  .count();
          return back == fileNodes.size()
              && !status.getSurveying()
              && status.getUnderReplicated() == 0;
        });
  }

  /** Waits until the catalog counts the node as dead, because of its disk. */
  void awaitDeadDisk(FileNodeHost node) throws InterruptedException {
    await(
        "notice the dead disk of " + node,
        status ->
            status.getFileNodesList().stream()
                .anyMatch(
                    it -> it.getName().equals(node.name) && it.getDiskDead() && !it.getAlive()));
  }

  /** Begins to retire one of the nodes that the catalog will let go. */
  FileNodeHost retireAny() {
    int first = simulation.random().nextInt(fileNodes.size());
    for (int i = 0; i < fileNodes.size(); i++) {
      FileNodeHost node = fileNodes.get((first + i) % fileNodes.size());
      try {
        catalog.retire(List.of(node.name), false, RECOVERED_WITHIN);
        return node;
      } catch (IllegalArgumentException refused) {
        // It is the only one in its rack.
      }
    }
    throw new AssertionError("no file node may retire");
  }

  void awaitRetired(FileNodeHost node) throws InterruptedException {
    await(
        "let " + node + " retire",
        status ->
            status.getFileNodesList().stream()
                .anyMatch(
                    it ->
                        it.getName().equals(node.name)
                            && it.getRetirement() == Retirement.RETIRED));
  }

  void returnToService(FileNodeHost node) {
    catalog.retire(List.of(node.name), true, RECOVERED_WITHIN);
  }

  private void await(String what, Predicate<CatalogStatus> done) throws InterruptedException {
    SimulatedNode driver = simulation.driver();
    for (long start = driver.nanos(); ; driver.sleep(LOOK_EVERY)) {
      CatalogStatus status = catalog.status(RECOVERED_WITHIN);
      if (done.test(status)) {
        return;
      }
      if (driver.since(start).compareTo(RECOVERED_WITHIN) > 0) {
        throw new AssertionError("the file service does not " + what + ": " + status);
      }
    }
  }

  /** For when the simulation has ended. */
  void release() throws IOException {
    for (StorageHost host : hosts()) {
      host.release();
    }
  }

  private static String rack(int index, FileServiceKnobs knobs) {
    int rack = index % knobs.racks();
    return RackNames.of(
        knobs.zones() == 0 ? "" : "zone-" + (rack % knobs.zones() + 1), "rack-" + (rack + 1));
  }
}
