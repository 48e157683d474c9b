package io.refloat.fileservice.catalog;

import io.refloat.environment.Environment;
import io.refloat.environment.VersionGate;
import io.refloat.fileservice.catalog.disk.MemberDisk;
import io.refloat.fileservice.catalog.raft.RaftMember;
import io.refloat.fileservice.folder.FileIo;
import io.refloat.fileservice.lengths.LengthKeeper;
import io.refloat.fileservice.lengths.UnrecordedLengths;
import io.refloat.fileservice.space.Ballast;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;

/** One running member of the catalog. */
public final class CatalogNode implements AutoCloseable {
  private static final long BALLAST_BYTES = 16 << 20;

  /** Ratis does its own writing, so room must be made before it is needed. */
  private static final long LEAST_FREE_BYTES = 3 << 20;

  private final Deque<Runnable> closers = new ArrayDeque<>();

  private CatalogNode() {}

  /** Starts a member on a network of its own. */
  public static CatalogNode start(CatalogSettings settings) {
    var network = new GrpcNetwork();
    var node = new CatalogNode();
    node.closers.push(network::close);
    return node.open(settings, network, Environment.system());
  }

  /**
   * Starts a member, and returns once it listens. It joins the others in the background: a new
   * catalog needs all of its members for that, and an existing one more than half of the others.
   */
  public static CatalogNode start(
      CatalogSettings settings, Network network, Environment environment) {
    return new CatalogNode().open(settings, network, environment);
  }

  @Override
  public synchronized void close() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }

  private CatalogNode open(CatalogSettings settings, Network network, Environment environment) {
    try {
      var member =
          new RaftMember(
              settings.address(),
              settings.members(),
              openDisk(settings, network.version()),
              settings.snapshotEvery(),
              network,
              environment);
      closers.push(member::close);
      Ballast ballast = keepBallast(settings.directory(), environment);
      var service = new CatalogService(member, settings, network, environment);
      CatalogMetrics.register(environment.metrics(), member, service);
      var routes = new Routes();
      member.addRoutesTo(routes);
      service.addTo(routes);
      var keeper =
          new LengthKeeper(
              environment, new UnrecordedLengths(), FileIo.SYSTEM, settings.directory());
      closers.push(keeper::close);
      keeper.addTo(routes);
      closers.push(network.listen(settings.listen(), routes)::close);
      member.start(service::lead, ballast::noteIfForLackOfRoom);
      return this;
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private Ballast keepBallast(Path directory, Environment environment) {
    var ballast = new Ballast(directory, BALLAST_BYTES, directory.toFile()::getUsableSpace);
    closers.push(ballast::close);
    ballast.tend(environment, LEAST_FREE_BYTES);
    return ballast;
  }

  private MemberDisk openDisk(CatalogSettings settings, VersionGate version) {
    try {
      var disk = new MemberDisk(settings.directory(), settings.members(), version);
      closers.push(disk::close);
      disk.inspect();
      if (settings.members().size() == 1 && disk.damage().isPresent()) {
        throw new IOException("it has no other member to copy from, and " + disk.damage().get());
      }
      return disk;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start the catalog: " + e.getMessage(), e);
    }
  }
}
