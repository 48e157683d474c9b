package io.refloat.fileservice.catalog;

import static io.refloat.fileservice.catalog.LocalCatalog.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.MoreCollectors;
import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.catalog.disk.RaftFolder;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.LocateReply;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.protocol.files.Outcome;
import io.refloat.protocol.files.OutcomeReply;
import io.refloat.protocol.files.TrimRequest;
import io.refloat.protocol.files.group.CatalogPeerGrpc;
import io.refloat.protocol.files.group.LogPosition;
import io.refloat.protocol.files.group.TermRequest;
import io.refloat.storage.StorageException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class CatalogGroupTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void comesBackByItselfFromSnapshotsAndLogsAfterAllMembersStopped(int size) {
    try (var catalog = new LocalCatalog(root, size, s -> s.withSnapshotEvery(20)).startAll()) {
      List<String> names = createMany(catalog, "before", 70);

      catalog.stopAll();
      catalog.startAll();

      assertThat(catalog.names()).isEqualTo(names);
      catalog.create("after");
    }
  }

  @Test
  void aSilentLeaderIsReplacedAndNeverAnswersFromItsStaleState() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      catalog.create("old");
      Address deposed = catalog.leader();

      catalog.cables().cut((from, to, _) -> from.equals(deposed));
      var lookup = LookupRequest.newBuilder().setPath("new").build();
      var whileItBelievesItLeads = catalog.callAt(deposed, CatalogGrpc.getLookupMethod(), lookup);
      catalog.cables().isolate(deposed);
      catalog.create("new");

      assertThat(whileItBelievesItLeads).failsWithin(PATIENCE);
      assertThat(catalog.leader()).isNotEqualTo(deposed);
      catalog.cables().heal();
      assertThat(catalog.names()).containsExactly("new", "old");
    }
  }

  /** With fixed timeouts no candidate would wait for its votes, and no leader for its followers. */
  @Test
  void membersThatAreAllSlowerThanTheShortestTimeoutStillElectALeader() {
    try (var catalog = new LocalCatalog(root, 3, settings -> settings)) {
      catalog.cables().delay(Duration.ofMillis(600));
      catalog.startAll();

      catalog.create("slowly");
      assertThat(catalog.names()).containsExactly("slowly");
    }
  }

  /** The other members still hear such a leader, so no election will ever help the client. */
  @Test
  void aClientThatIsCutOffFromTheLeaderAloneIsServedThroughAFollower() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      Address leader = catalog.leader();
      catalog.cables().cut((from, to, _) -> to.equals(leader) && !catalog.members().contains(from));

      catalog.create("relayed");
      assertThat(catalog.names()).containsExactly("relayed");
      assertThat(catalog.newClient().id(PATIENCE)).isEqualTo(catalog.client().id(PATIENCE));

      catalog.stop(leader);
      catalog.create("under-the-next-leader");
    }
  }

  @Test
  void aLeaderThatNobodyCanCallGivesWay() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      Address leader = catalog.leader();
      catalog.cables().refuse((_, to, _) -> to.equals(leader));

      catalog.create("under-the-next-leader");
    }
  }

  /** A starved group may elect another leader by chance, and that proves nothing. */
  @Test
  void aClientIsServedThoughOnlyAMemberOutOfItsReachCanCallTheLeader() {
    var outside = new Address("client", 1);
    try (var catalog = LocalCatalog.started(root, 3);
        var network = catalog.cables().networkOf(outside)) {
      Address leader = catalog.leader();
      List<Address> followers = catalog.membersOtherThan(leader);
      Address near = followers.getFirst();
      var client = new CatalogClient(network, Environment.system(), followers);
      client.status(Duration.ofMinutes(1));
      catalog.cables().refuse((from, to, _) -> to.equals(leader) && !from.equals(near));
      catalog.cables().refuse((from, to, _) -> from.equals(outside) && to.equals(near));

      Throwable failure = catchThrowable(() -> client.status(Duration.ofSeconds(10)));

      catalog.cables().heal();
      assumeTrue(failure != null || catalog.leader().equals(leader));
      assertThat(failure).as("the client's outcome").isNull();
    }
  }

  @Test
  void aLeaderThatClientsCanCallStaysThoughItsFollowersCannotCallOut() throws InterruptedException {
    try (var catalog = LocalCatalog.started(root, 3)) {
      Address leader = catalog.leader();
      long term = termOf(catalog, leader);
      List<Address> followers = catalog.membersOtherThan(leader);
      catalog.cables().refuse((from, _, _) -> followers.contains(from));

      for (int look = 0; look < 900; look++) {
        Thread.sleep(200);
        assertThat(termOf(catalog, leader)).as("the term, at look %d", look).isEqualTo(term);
      }
    }
  }

  @Test
  void aChangeThatTakesLongerThanOneTryIsAnswered() {
    var leading = LocateReply.newBuilder().setLeading(true).setCatalog(1).setFormat(10).build();
    var done = OutcomeReply.newBuilder().setOutcome(Outcome.OK).build();
    var routes =
        new Routes()
            .add(
                CatalogAdminGrpc.getLocateMethod(), _ -> CompletableFuture.completedFuture(leading))
            .add(
                CatalogGrpc.getTrimMethod(),
                _ ->
                    new CompletableFuture<OutcomeReply>()
                        .completeOnTimeout(done, 4, TimeUnit.SECONDS));
    try (var network = new GrpcNetwork();
        var leader = network.listen(new Address("127.0.0.1", 0), routes)) {
      var client = new CatalogClient(network, Environment.system(), List.of(leader.address()));

      assertThat(
              client.call(CatalogGrpc.getTrimMethod(), TrimRequest.getDefaultInstance(), PATIENCE))
          .isEqualTo(done);
    }
  }

  private static long termOf(LocalCatalog catalog, Address member) {
    return catalog
        .callAt(member, CatalogPeerGrpc.getTermMethod(), TermRequest.getDefaultInstance())
        .join()
        .getTerm();
  }

  /** The network takes a refusal for a death, and so looks for no other way. */
  @Test
  void aClientWhoseConnectionsToTheLeaderAreRejectedIsServedThroughAFollower() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      Address leader = catalog.leader();
      catalog
          .cables()
          .refuse((from, to, _) -> to.equals(leader) && !catalog.members().contains(from));

      catalog.create("relayed");
      assertThat(catalog.names()).containsExactly("relayed");
    }
  }

  @Test
  void aMemberWhoseEntriesWerePurgedCopiesTheLeadersFilesEvenIfTheThirdIsDown() {
    try (var catalog = new LocalCatalog(root, 3, s -> s.withSnapshotEvery(20)).startAll()) {
      Address behind = catalog.membersOtherThan(catalog.leader()).getFirst();
      catalog.cables().isolate(behind);
      List<String> names = createMany(catalog, "missed", 200);

      catalog.stop(catalog.membersOtherThan(catalog.leader(), behind).getFirst());
      catalog.cables().heal();

      catalog.create("needs-a-majority");
      assertThat(catalog.names()).containsAll(names);
      assertThat(catalog.diskOf(behind).resolve("raft-1")).doesNotExist();
    }
  }

  @Test
  void aMemberThatIsBehindCatchesUpThoughTheOnlySnapshotInReachHasRotted() {
    try (var catalog = new LocalCatalog(root, 3, s -> s.withSnapshotEvery(20)).startAll()) {
      Address leader = catalog.leader();
      Address behind = catalog.membersOtherThan(leader).getFirst();
      catalog.cables().isolate(behind);
      List<String> names = createMany(catalog, "missed", 200);
      catalog.stop(catalog.membersOtherThan(leader, behind).getFirst());

      for (Address member : catalog.membersOtherThan(behind)) {
        rotSnapshots(catalog.diskOf(member));
      }
      catalog.cables().heal();

      catalog.create("needs-a-majority");
      assertThat(catalog.names()).containsAll(names);
    }
  }

  /** Tries again if a newer snapshot takes the place of one meanwhile. */
  private static void rotSnapshots(Path disk) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              try (Stream<Path> files = Files.walk(disk)) {
                Path snapshot =
                    files
                        .filter(file -> file.getFileName().toString().contains("snapshot"))
                        .collect(MoreCollectors.onlyElement());
                byte[] bytes = Files.readAllBytes(snapshot);
                bytes[bytes.length / 2] ^= 1;
                Files.write(snapshot, bytes, StandardOpenOption.WRITE);
              }
            });
  }

  @Test
  void aLeaderRejoinsWhenAThreadOfRatisDiesOfItsClosedLog() {
    try (var catalog = LocalCatalog.started(root, 1)) {
      catalog.create("before");
      failLogOf(catalog.leader());

      catalog.create("after");
      assertThat(catalog.names()).containsExactly("after", "before");
    }
  }

  /** Its process has not restarted, so it can tell that its disk has forgotten nothing. */
  @Test
  void aMemberWhoseDiskWasFullStillCountsWhileAnotherIsCutOff() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      Address leader = catalog.leader();
      catalog.cables().isolate(catalog.membersOtherThan(leader).getFirst());
      catalog.create("before");

      failLogOf(catalog.leader());

      catalog.create("after");
      assertThat(catalog.names()).containsExactly("after", "before");
    }
  }

  /** On a full disk this happens only by a race, so the death is reported as the JVM would. */
  private static void failLogOf(Address leader) {
    String prefix = "_" + leader.port() + "@";
    Thread committer =
        Thread.getAllStackTraces().keySet().stream()
            .filter(it -> it.getName().contains(prefix))
            .filter(it -> it.getName().endsWith("LeaderStateImpl"))
            .findAny()
            .orElseThrow();

    committer
        .getUncaughtExceptionHandler()
        .uncaughtException(committer, new IllegalStateException("the log is closed"));

    await().atMost(PATIENCE).until(() -> !committer.isAlive());
  }

  @Test
  void aMemberThatCouldNotBeginAFileOfLogFollowsAgain() throws IOException {
    try (var catalog = new LocalCatalog(root, 3, s -> s.withSnapshotEvery(100)).startAll()) {
      catalog.create("before");
      Address member = catalog.membersOtherThan(catalog.leader()).getFirst();
      catalog.awaitJoined(member);
      blockNewFilesOfLog(catalog.diskOf(member));

      createMany(catalog, "enough-to-fill-a-file", 150);
      catalog.create("after");

      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(() -> mentions(catalog.diskOf(member), "after"));
    }
  }

  @Test
  void aFollowerThatHasRoomAgainStillCountsWhileAnotherIsCutOff() throws IOException {
    try (var catalog = new LocalCatalog(root, 3, s -> s.withSnapshotEvery(100)).startAll()) {
      catalog.create("before");
      List<Address> followers = catalog.membersOtherThan(catalog.leader());
      Address member = followers.getFirst();
      catalog.cables().isolate(followers.getLast());
      List<Path> blocks = blockNewFilesOfLog(catalog.diskOf(member));
      var names = CompletableFuture.supplyAsync(() -> createMany(catalog, "filling", 150));
      await().atMost(PATIENCE).until(() -> names.isDone() || !catalog.hasJoined(member));

      for (Path block : blocks) {
        Files.deleteIfExists(block);
      }

      List<String> created = names.join();
      assertThat(catalog.names()).containsAll(created).contains("before");
    }
  }

  /** As on a full disk: links that lead nowhere stand where its next file of log will be. */
  private List<Path> blockNewFilesOfLog(Path disk) throws IOException {
    Path files = raftFolderOn(disk).files();
    var links = new ArrayList<Path>();
    for (int index = 20; index < 200; index++) {
      Path name = files.resolve("log_inprogress_" + index);
      links.add(Files.createSymbolicLink(name, root.resolve("no/such")));
    }
    return links;
  }

  private static RaftFolder raftFolderOn(Path disk) throws IOException {
    try (var folders = Files.newDirectoryStream(disk, "raft-*")) {
      return new RaftFolder(folders.iterator().next());
    }
  }

  private static boolean mentions(Path folder, String name) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(name)) {
          return true;
        }
      }
    }
    return false;
  }

  @Test
  void aCallWithoutAMajorityFailsWithinItsPatience() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      catalog.membersOtherThan(catalog.leader()).forEach(catalog::stop);

      assertThatThrownBy(() -> catalog.client().status(Duration.ofMillis(300)))
          .isInstanceOfSatisfying(
              StorageException.class,
              e -> assertThat(e.reason()).isEqualTo(StorageException.Reason.UNAVAILABLE));
    }
  }

  @Test
  void membersThatAreGoneAreReplacedAndAnOldClientStillFindsTheGroup() {
    try (var catalog = new LocalCatalog(root, 3, s -> s.withSnapshotEvery(20)).startAll()) {
      List<String> names = createMany(catalog, "kept", 100);
      var group = new ArrayList<>(catalog.members());

      for (Address gone : catalog.members()) {
        catalog.stop(gone);
        Address added = LocalCatalog.freeAddress();
        group.set(group.indexOf(gone), added);
        catalog.start(added, group);
        catalog.client().replaceMember(gone, added, PATIENCE);
        catalog.client().replaceMember(gone, added, PATIENCE);
      }
      catalog.stopAll();
      group.forEach(member -> catalog.start(member, group));

      assertThat(catalog.names()).isEqualTo(names);
      assertThat(catalog.client().status(PATIENCE).getMembersList())
          .extracting(member -> Address.parse(member.getAddress()))
          .containsExactlyInAnyOrderElementsOf(group);
    }
  }

  @Test
  void aReplacementThatMakesNoSenseIsRefusedAndChangesNothing() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      List<Address> members = catalog.members();
      Address stranger = LocalCatalog.freeAddress();
      CatalogClient client = catalog.client();

      assertThatThrownBy(() -> client.replaceMember(members.get(0), members.get(1), PATIENCE))
          .isInstanceOf(IllegalArgumentException.class);
      assertThatThrownBy(
              () -> client.replaceMember(members.get(0), stranger, Duration.ofSeconds(1)))
          .isInstanceOf(StorageException.class);

      assertThat(client.status(PATIENCE).getMembersCount()).isEqualTo(3);
    }
  }

  /** A second name of the leader would be a majority with it, on one disk. */
  @Test
  void aMemberIsNotTakenInUnderAnotherNameThanItsOwn() {
    try (var catalog = LocalCatalog.started(root, 3)) {
      Address leader = catalog.leader();
      Address gone = catalog.membersOtherThan(leader).getFirst();
      Address added = LocalCatalog.freeAddress();
      catalog.stop(gone);
      catalog.start(
          added, Stream.concat(catalog.membersOtherThan(gone).stream(), Stream.of(added)).toList());
      catalog.awaitJoined(added);

      for (Address member : List.of(added, leader)) {
        var alias = new Address("localhost", member.port());
        assertThatThrownBy(() -> catalog.client().replaceMember(gone, alias, PATIENCE))
            .isInstanceOf(IllegalArgumentException.class)
            .hasMessageContaining("advertises " + member);
      }

      assertThat(catalog.client().status(PATIENCE).getMembersList())
          .extracting(member -> Address.parse(member.getAddress()))
          .containsExactlyInAnyOrderElementsOf(catalog.members());
    }
  }

  /** An address may also come to lead to another member later, as when a name is moved. */
  @Test
  void aMemberAnswersNoCallThatIsMeantForAnother() throws IOException {
    try (var catalog = LocalCatalog.started(root, 3)) {
      List<Address> members = catalog.members();
      var alias = new Address("localhost", members.getLast().port());
      var last = LogPosition.newBuilder().setTerm(999).setIndex(999).build();
      var candidate = new PlayedCandidate(catalog, members.getFirst(), 1_000, last);

      catalog.stop(members.get(0));
      catalog.stop(members.get(1));

      await().atMost(PATIENCE).until(() -> candidate.winsTrialVoteOf(members.getLast()));
      assertThat(candidate.winsVoteOf(alias)).isFalse();
    }
  }

  @Test
  void twoMembersCannotShareADirectory() {
    try (var catalog = LocalCatalog.started(root, 1)) {
      Address other = LocalCatalog.freeAddress();
      Path taken = catalog.diskOf(catalog.members().getFirst());

      assertThatThrownBy(() -> CatalogNode.start(new CatalogSettings(other, List.of(other), taken)))
          .hasMessageContaining("is in use by another catalog member");
    }
  }

  private static List<String> createMany(LocalCatalog catalog, String prefix, int count) {
    List<String> names =
        IntStream.range(0, count).mapToObj(i -> "%s/%04d".formatted(prefix, i)).toList();
    names.forEach(catalog::create);
    return names;
  }
}
