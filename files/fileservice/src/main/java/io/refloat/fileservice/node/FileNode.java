package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.lengths.LengthKeeper;
import io.refloat.fileservice.lengths.LengthSpreader;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.probes.Observations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A running file node. It serves at once, and keeps trying the catalog until that hears it. */
public final class FileNode implements AutoCloseable {
  private final Network network;
  private final CopyFolder folder;
  private final DiskProbe probe;
  private final Scrubber scrubber;
  private final CopiesService service;
  private final Network.Listener listener;
  private final Thread heartbeating;
  private final LengthKeeper keeper;
  private final Thread spreadingLengths;

  private FileNode(
      FileNodeSettings settings,
      CopyFolder folder,
      Timeouts timeouts,
      Network network,
      Environment environment) {
    this.network = network;
    var store = new CopyStore(environment, folder);
    int catalogId =
        folder.identity().map(FolderIdentity::catalog).orElse(CatalogClient.ANY_CATALOG);
    network.refuseUntilBound();
    network.bindTo(catalogId);
    var relays = new RelayFile(settings.folder(), environment);
    network.keepRelays(relays.read(), relays::save);
    var catalog = new CatalogClient(network, environment, settings.catalog(), catalogId, timeouts);
    var pace = new RepairThrottle(environment, settings.repairBytesPerSecond());
    probe = new DiskProbe(environment, timeouts, folder);
    keeper = new LengthKeeper(environment, store.unrecorded(), folder.disk(), settings.folder());
    var spreader = new LengthSpreader(environment, timeouts, network, keeper);
    var heartbeats =
        new FileNodeHeartbeats(
            environment, timeouts, network, catalog, store, folder, probe, spreader);
    var fetcher = new Fetcher(environment, timeouts, network, store, folder, pace);
    this.folder = folder;
    scrubber =
        new Scrubber(environment, store, settings.scrubBytesPerSecond(), heartbeats::reportDamage);
    long boot = environment.secureRandom().nextLong();
    service =
        new CopiesService(
            environment, timeouts, settings.name(), boot, store, folder, fetcher, scrubber, probe);
    try {
      Routes routes = NodeVersions.addTo(service.routes(keeper), network.version());
      Observations.addTo(routes, network, environment);
      listener = network.listen(settings.listen(), routes, List.of(service.bulkCalls()));
    } catch (RuntimeException e) {
      release();
      throw e;
    }
    Address advertised = settings.advertised();
    int port = advertised.port() == 0 ? listener.address().port() : advertised.port();
    NodeInfo self =
        NodeInfo.newBuilder()
            .setName(settings.name())
            .setRack(settings.rack())
            .setAddress(new Address(advertised.host(), port).toString())
            .setDiskBytes(folder.disk().measure().space().totalBytes())
            .setBoot(boot)
            .build();
    folder.disk().tendBallast(environment);
    heartbeating = environment.startDedicated("heartbeats", () -> heartbeats.run(self, pace));
    spreadingLengths = environment.startDedicated("spread-lengths", heartbeats::spreadLengths);
  }

  public static FileNode start(FileNodeSettings settings) {
    return start(settings, Disk.REAL);
  }

  public static FileNode start(FileNodeSettings settings, Disk disk) {
    return start(settings, disk, Timeouts.DEFAULT, new GrpcNetwork(), Environment.system());
  }

  /** Closing the node closes {@code network}. */
  public static FileNode start(
      FileNodeSettings settings,
      Disk disk,
      Timeouts timeouts,
      Network network,
      Environment environment) {
    try {
      return new FileNode(
          settings,
          CopyFolder.open(settings.folder(), settings.name(), disk, network.version()),
          timeouts,
          network,
          environment);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the folder " + settings.folder() + ": " + e, e);
    }
  }

  /** Where it listens, with the port that was really bound. */
  public Address address() {
    return listener.address();
  }

  /** Stops as a crash would: nothing needs saving, and every token dies. */
  @Override
  public void close() {
    heartbeating.interrupt();
    spreadingLengths.interrupt();
    listener.close();
    release();
  }

  private void release() {
    network.close();
    service.close();
    scrubber.close();
    probe.close();
    keeper.close();
    try {
      folder.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
