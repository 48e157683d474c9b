package io.refloat.drill.simulated.files;

import io.refloat.fileservice.catalog.state.StoredSegment;
import io.refloat.fileservice.node.FileNode;
import io.refloat.fileservice.node.FileNodeSettings;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.localcluster.NodeDisk;
import io.refloat.protocol.Address;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** A real file node on a {@link SimulatedDisk}. */
final class FileNodeHost extends StorageHost {
  private final FileNodeSettings settings;
  private final FileServiceKnobs knobs;

  private int tamperings;

  FileNodeHost(
      Simulation simulation,
      String name,
      String rack,
      Path scratch,
      List<Address> catalog,
      FileServiceKnobs knobs) {
    super(simulation, name, rack, knobs.syncLatency());
    Path folder = scratch.resolve(name, "data");
    this.settings = new FileNodeSettings(name, rack, new Address(name, 7200), folder, catalog);
    this.knobs = knobs;
  }

  /** Its files, to be saved or harmed as a whole. They count as durable from here on. */
  NodeDisk files() throws IOException {
    durability.writeBack();
    tamperings++;
    return new NodeDisk(settings.folder());
  }

  /** Changes whenever its files may have been harmed from outside. */
  int tamperings() {
    return tamperings;
  }

  Path folder() {
    return settings.folder();
  }

  Path pathOf(SegmentId segment) {
    return settings.pathOf(segment);
  }

  /** The pages of its copy that cannot be read, by number. They may be changed. */
  Set<Long> badPagesOf(SegmentId segment) {
    return durability.badPages.get(pathOf(segment).normalize());
  }

  boolean holds(StoredSegment.Sealed segment) {
    return pathOf(segment.id()).toFile().length() >= segment.frames().length();
  }

  @Override
  Runnable programOf(SimulatedNode fresh) {
    SimulatedDisk own = disk();
    return () -> FileNode.start(settings, own, knobs.timeouts(), fresh.network(), fresh);
  }
}
