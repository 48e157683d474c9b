package io.refloat.drill.simulated.files;

import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.server.ServerIdentity;
import io.refloat.server.ServerSettings;
import io.refloat.server.StorageServer;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.SharedStorage;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Real coordinators and servers on a {@link SimulatedFileService}, with a server in each rack. */
public final class StoreOnFileService implements Closeable {
  public static final int RACKS = 4;

  /** Each coordinator stands in a rack of its own, which has its name. */
  public static final List<String> COORDINATOR_RACKS = List.of("coordinator-1", "coordinator-2");

  private static final int PORT = 7_000;

  /** So small that the caches fill within days, and then stop growing. */
  private static final long HEAP_BYTES = 4 << 20;

  static final List<Address> COORDINATORS =
      COORDINATOR_RACKS.stream().map(name -> new Address(name, PORT)).toList();

  private final Simulation simulation;
  private final Path scratch;
  private final SimulatedFileService files;
  private final List<StorageHost> hosts = new ArrayList<>();
  private CheckpointPolicy checkpoints = CheckpointPolicy.DEFAULT;

  /** Keeps the file nodes' files in {@code scratch}, and starts nothing. */
  public StoreOnFileService(
      Simulation simulation, Timeouts timeouts, long snapshotEvery, Path scratch) {
    this(simulation, timeouts, snapshotEvery, scratch, RACKS, timeouts.silence());
  }

  /** With so many file nodes, of which a dead one is waited for that long. */
  StoreOnFileService(
      Simulation simulation,
      Timeouts timeouts,
      long snapshotEvery,
      Path scratch,
      int fileNodes,
      Duration wait) {
    this(simulation, timeouts, snapshotEvery, scratch, fileNodes, wait, ClusterVersion.NEWEST);
  }

  /** The same, for a cluster that begins at that version. */
  StoreOnFileService(
      Simulation simulation,
      Timeouts timeouts,
      long snapshotEvery,
      Path scratch,
      int fileNodes,
      Duration wait,
      ClusterVersion firstVersion) {
    this.simulation = simulation;
    this.scratch = scratch;
    var knobs =
        new FileServiceKnobs(
            RACKS, fileNodes, 3, Duration.ofMillis(1), wait, Duration.ZERO, 1, timeouts);
    files = new SimulatedFileService(simulation, knobs, scratch, firstVersion);
    for (Address address : COORDINATORS) {
      var settings =
          CoordinatorSettings.of(address.host(), address.host(), address)
              .withTimeouts(timeouts)
              .withSnapshotEvery(snapshotEvery)
              .withFirstVersion(firstVersion);
      add(
          address.host(),
          address.host(),
          node -> Coordinator.start(settings, node, node.network(), files.connect(node)));
    }
    for (int number = 1; number <= RACKS; number++) {
      String name = "server-" + number;
      var identity = new ServerIdentity(name, rack(number), new Address(name, PORT));
      var settings =
          ServerSettings.of(identity, COORDINATORS).withTimeouts(timeouts).withHeap(HEAP_BYTES);
      add(
          name,
          rack(number),
          node ->
              StorageServer.start(
                  settings.withAhead(checkpoints), node, node.network(), files.connect(node)));
    }
  }

  /** For the servers that start from now on. */
  void switchOffCheckpoints() {
    checkpoints = CheckpointPolicy.OFF;
  }

  public static String rack(int number) {
    return "rack-" + number;
  }

  private void add(String name, String rack, Consumer<SimulatedNode> program) {
    hosts.add(
        new StorageHost(simulation, name, rack) {
          @Override
          Runnable programOf(SimulatedNode fresh) {
            return () -> program.accept(fresh);
          }
        });
  }

  public void start() throws InterruptedException {
    files.start();
    hosts.forEach(StorageHost::start);
  }

  /** A client on the simulation's driver. */
  public RefloatClient connect(ClientOptions options) {
    return RefloatClient.connect(
        COORDINATORS, options, simulation.driver().network(), simulation.driver());
  }

  /** Ends every process of a rack. */
  public void kill(String rack) throws IOException {
    for (StorageHost host : inRack(rack)) {
      host.kill();
    }
  }

  /** Starts those of a rack that has been killed. */
  public void restart(String rack) {
    inRack(rack).forEach(StorageHost::start);
  }

  /** Those of the store and of its file service. */
  List<StorageHost> hosts() {
    return Stream.concat(hosts.stream(), files.hosts().stream()).toList();
  }

  StorageHost host(String name) {
    return hosts().stream().filter(host -> host.name.equals(name)).findAny().orElseThrow();
  }

  SimulatedFileService files() {
    return files;
  }

  private List<StorageHost> inRack(String rack) {
    return Stream.concat(
            files.inRack(rack).stream(), hosts.stream().filter(it -> it.rack.equals(rack)))
        .toList();
  }

  public CatalogStatus catalogStatus(Duration patience) {
    return files.catalog.status(patience);
  }

  /** A client of the file service, which its caller closes. */
  public SharedStorage storage() {
    return files.connect(simulation.driver());
  }

  /** What the stand-in for the catalog's consensus keeps, which is not the store's doing. */
  public long modelHeapBytes() {
    return files.consensus.logHeapBytes();
  }

  /** The size of every file on the file nodes' disks. */
  public LongSummaryStatistics diskFiles() throws IOException {
    try (Stream<Path> all = Files.walk(scratch)) {
      return all.map(Path::toFile).filter(File::isFile).mapToLong(File::length).summaryStatistics();
    }
  }

  /** For when the simulation has ended. */
  @Override
  public void close() throws IOException {
    files.release();
  }
}
