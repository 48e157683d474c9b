package io.refloat.fileservice.catalog;

import static io.refloat.fileservice.catalog.LocalCatalog.PATIENCE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.LocateReply;
import io.refloat.storage.StorageException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What one client's search costs the members, who have a thousand clients. */
@Execution(ExecutionMode.CONCURRENT)
class LeaderSearchTest {
  private static final Duration TROUBLE = Duration.ofSeconds(3);

  @TempDir Path root;

  @Test
  void aMemberThatCannotLeadIsAskedAboutOnceASecond() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      Address last = catalog.membersOtherThan(catalog.leader()).getFirst();
      catalog.membersOtherThan(last).forEach(catalog::stop);

      assertAskedSeldomDuringAFailingCall(catalog, last);
    }
  }

  @Test
  void aMemberThatIsStillStartingIsAskedAboutOnceASecond() {
    try (var catalog = new LocalCatalog(root, 3, settings -> settings)) {
      Address first = catalog.members().getFirst();
      catalog.start(first);

      assertAskedSeldomDuringAFailingCall(catalog, first);
    }
  }

  @Test
  void aLeaderThatIsSlowIsAskedAboutOnceASecond() {
    try (var catalog = LocalCatalog.started(root, 1)) {
      Address leader = catalog.leader();
      catalog.cables().cut((_, _, method) -> method.equals(CatalogAdminGrpc.getStatusMethod()));

      assertAskedSeldomDuringAFailingCall(catalog, leader);
    }
  }

  @Test
  void aClientThatKnowsOnlyAFollowerFindsTheLeader() {
    try (var catalog = LocalCatalog.started(root, 3);
        var network = new GrpcNetwork()) {
      Address follower = catalog.membersOtherThan(catalog.leader()).getFirst();

      var client = new CatalogClient(network, Environment.system(), List.of(follower));

      assertThat(client.status(PATIENCE).getMembersCount()).isEqualTo(3);
    }
  }

  @Test
  void aLeaderOfAnotherFormatIsNotUsed() {
    assertALeaderIsNotUsed(ClusterVersion.NEWEST.number() + 1, "this process is too old");
  }

  @Test
  void norIsOneThatIsTooOldToTellItsFormat() {
    assertALeaderIsNotUsed(0, "this process is too new");
  }

  private static void assertALeaderIsNotUsed(int format, String why) {
    var reply = LocateReply.newBuilder().setLeading(true).setCatalog(1).setFormat(format).build();
    var routes = new Routes().add(CatalogAdminGrpc.getLocateMethod(), _ -> completedFuture(reply));
    try (var network = new GrpcNetwork();
        var leader = network.listen(new Address("127.0.0.1", 0), routes)) {
      var client = new CatalogClient(network, Environment.system(), List.of(leader.address()));

      assertThatThrownBy(() -> client.status(TROUBLE)).hasMessageContaining(why);
    }
  }

  private static void assertAskedSeldomDuringAFailingCall(LocalCatalog catalog, Address member) {
    var asked = new AtomicInteger();
    catalog
        .cables()
        .cut(
            (_, to, method) -> {
              if (to.equals(member) && method.equals(CatalogAdminGrpc.getLocateMethod())) {
                asked.incrementAndGet();
              }
              return false;
            });

    assertThatThrownBy(() -> catalog.client().status(TROUBLE)).isInstanceOf(StorageException.class);

    assertThat(asked.get()).isLessThanOrEqualTo((int) TROUBLE.toSeconds() + 3);
  }
}
