package io.refloat.fileservice.catalog;

import static io.refloat.fileservice.catalog.LocalCatalog.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.Environment;
import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.node.FileNodeSettings;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.ListRequest;
import io.refloat.protocol.files.NodeInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A new machine is given an old one's name, and the old one is not gone after all. */
@Execution(ExecutionMode.CONCURRENT)
class ReplacedMachineTest {
  @TempDir Path root;

  /** One member still takes the name for the old machine, which was only cut off. */
  @Test
  void theOldAndTheNewMachineDoNotEachMakeAMajority() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      catalog.create("before");
      Address leader = catalog.leader();
      Address old = catalog.membersOtherThan(leader).getFirst();
      Address stale = catalog.membersOtherThan(leader).getLast();
      Address fresh = LocalCatalog.freeAddress();
      Cables cables = catalog.cables();
      cables.cut((from, _, _) -> from.equals(old));
      cables.resolveBy((_, to) -> to.equals(old) ? fresh : to);

      try (Network network = cables.networkOf(fresh);
          var _ = startAs(old, fresh, network, catalog)) {
        catalog.awaitJoined(fresh);
        Set<Address> oldSide = Set.of(old, stale);
        Set<Address> newSide = Set.of(fresh, leader);
        cables.heal();
        cables.resolveBy((from, to) -> to.equals(old) && newSide.contains(from) ? fresh : to);
        cables.cut((from, to, _) -> oldSide.contains(from) && to.equals(leader));
        cables.cut((from, to, _) -> newSide.contains(from) && to.equals(stale));

        await().atMost(PATIENCE).until(() -> anyServes(catalog, newSide));
        await()
            .during(Duration.ofSeconds(5))
            .atMost(PATIENCE)
            .until(() -> !anyServes(catalog, oldSide));
      }
    }
  }

  @Test
  void aMachineThatBootsAgainLeavesTheNameToTheOneThatAnswersUnderIt() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      catalog.create("before");
      Address name = catalog.members().getFirst();
      Address old = LocalCatalog.freeAddress();
      // Many machines take their own name for themselves, whatever the name service says.
      catalog.cables().resolveBy((from, to) -> from.equals(old) && to.equals(name) ? old : to);

      try (Network network = catalog.cables().networkOf(old);
          var _ = startAs(name, old, network, catalog)) {
        await()
            .atMost(PATIENCE)
            .failFast(() -> catalog.hasJoined(old))
            .during(Duration.ofSeconds(3))
            .until(() -> catalog.hasJoined(name));
      }
    }
  }

  @Test
  void aMemberGetsItsNameBackFromAMachineThatTookItMeanwhile() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      catalog.create("before");
      Address name = catalog.members().getFirst();
      Address old = LocalCatalog.freeAddress();
      catalog.cables().refuse((from, to, _) -> from.equals(name) || to.equals(name));

      try (Network network = catalog.cables().networkOf(old);
          var _ = startAs(name, old, network, catalog)) {
        catalog.awaitJoined(old);
        catalog.cables().heal();
        Address second = catalog.members().get(1);
        Address third = catalog.members().get(2);
        Set<Address> apart = Set.of(second, third);
        catalog.cables().refuse((from, to, _) -> apart.contains(from) && apart.contains(to));

        catalog.create("after");
        assertThat(catalog.names()).containsExactly("after", "before");
      }
    }
  }

  @Test
  void aFileNodeThatNobodyReachesUnderItsAddressDoesNotTakeTurnsWithTheOneThatIsThere() {
    try (var service = new LocalFileService(root, 1, 1)) {
      LocalNode fresh = service.nodes().getFirst();
      Callable<NodeInfo> listed = () -> service.catalog().client().status(PATIENCE).getFileNodes(0);
      long boot = await().until(listed, NodeInfo::getAlive).getBoot();
      var settings =
          new FileNodeSettings(
              fresh.name(),
              fresh.rack(),
              LocalNode.ANY_PORT,
              root.resolve("old"),
              service.catalog().members());

      try (var _ = new LocalNode(settings.withAdvertised(fresh.address()))) {
        await()
            .pollInterval(Duration.ofMillis(5))
            .during(Duration.ofSeconds(3))
            .atMost(PATIENCE)
            .until(listed, it -> it.getBoot() == boot);

        fresh.close();
        await().atMost(PATIENCE).until(listed, it -> !it.getAlive());
      }
    }
  }

  private static CatalogNode startAs(
      Address name, Address machine, Network network, LocalCatalog catalog) {
    var settings = new CatalogSettings(name, catalog.members(), catalog.diskOf(machine));
    return CatalogNode.start(settings.withListen(machine), network, Environment.system());
  }

  private static boolean anyServes(LocalCatalog catalog, Set<Address> machines) {
    var list = ListRequest.newBuilder().setLimit(1).build();
    return machines.stream()
        .map(it -> catalog.callAt(it, CatalogGrpc.getListMethod(), list))
        .anyMatch(call -> call.handle((_, failure) -> failure == null).join());
  }
}
