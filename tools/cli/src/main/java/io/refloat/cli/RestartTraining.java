package io.refloat.cli;

import io.refloat.environment.Environment;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.catalog.CatalogNode;
import io.refloat.fileservice.catalog.CatalogSettings;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.client.FileService;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.LocalCluster;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageNode;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The part of the {@link AotTrainingRun} in which nodes start on used disks and find their peers
 * away. After a loss of power every process does that at once, and nobody is served until they
 * have.
 */
final class RestartTraining {
  private static final int SNAPSHOT_EVERY = 4;
  private static final int CHANGES = 10;

  private RestartTraining() {}

  /** Uses the storage of a running cluster, and makes a catalog of its own in {@code folder}. */
  static void play(Layout running, Path folder) throws IOException, InterruptedException {
    fenceAnOpenLog(running);
    List<Address> members =
        LocalCluster.openOrCreate(folder, new ClusterShape(3, 0, 3, 0)).layout().catalog();
    for (int life = 0; life < 2; life++) {
      try (var storage = FileService.connect(members)) {
        List<CatalogNode> nodes = members.stream().map(it -> start(it, members, folder)).toList();
        for (int change = 0; change < CHANGES; change++) {
          storage.advanceGeneration("counter", storage.generation("counter"));
          if (change == CHANGES / 2) {
            // So that the others elect early, and it has something to copy when it returns.
            Address leader = leaderOf(members);
            nodes.get(members.indexOf(leader)).close();
            storage.hint(new SilentNodes(Set.of(leader.toString()), Set.of(), Set.of(), Set.of()));
          }
        }
        nodes.forEach(CatalogNode::close);
      }
    }
  }

  private static Address leaderOf(List<Address> members) {
    try (var network = new GrpcNetwork()) {
      return new CatalogClient(network, Environment.system(), members)
          .status(Timeouts.DEFAULT.storageOutage()).getMembersList().stream()
              .filter(CatalogStatus.Member::getLeader)
              .map(it -> Address.parse(it.getAddress()))
              .findAny()
              .orElseThrow();
    }
  }

  private static CatalogNode start(Address member, List<Address> members, Path folder) {
    Path disk = folder.resolve("member-" + member.port());
    return CatalogNode.start(
        new CatalogSettings(member, members, disk).withSnapshotEvery(SNAPSHOT_EVERY));
  }

  private static void fenceAnOpenLog(Layout running) {
    var path = new StoragePath("rehearsal");
    try (var storage = FileService.connect(running.catalog());
        LogWriter writer = storage.createLog(path)) {
      writer.append(new byte[1]).join();
      prepareItsFence(running, path);
      writer.append(new byte[1]).join();
      storage.fenceLog(path);
    }
  }

  /** With every node in doubt, so that the seal also asks who keeps lengths. */
  private static void prepareItsFence(Layout running, StoragePath path) {
    try (var storage = FileService.connect(running.catalog())) {
      Set<String> all =
          storage.nodes().stream().map(StorageNode::address).collect(Collectors.toSet());
      storage.hint(new SilentNodes(all, Set.of(), Set.of(), Set.of()));
      storage.prepareFence(path);
    }
  }
}
