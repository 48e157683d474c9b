package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.alterTable;
import static io.refloat.client.OperationRequest.cloneTable;
import static io.refloat.client.OperationRequest.compactTable;
import static io.refloat.client.OperationRequest.createSnapshot;
import static io.refloat.client.OperationRequest.createTable;
import static io.refloat.client.OperationRequest.deleteRange;
import static io.refloat.client.OperationRequest.dropTable;
import static io.refloat.client.OperationRequest.flushTable;
import static io.refloat.client.OperationRequest.holdTable;
import static io.refloat.client.OperationRequest.restoreSnapshot;
import static io.refloat.client.OperationRequest.splitShard;
import static io.refloat.client.OperationRequest.truncateTable;
import static io.refloat.client.OperationRequest.undropTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.BulkLoad;
import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.GrantChange;
import io.refloat.client.LimitChange;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RowChange;
import io.refloat.coordinator.state.SnapshotRegistry;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.simulation.SimulatedNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One owner cannot take the room that other teams and admins need. */
class OwnerShareTest {
  /** A key of this length counts as eight shards. */
  private static final String PADDING = "k".repeat(4_000);

  private static final String OF_SHARDS = "the tables of a may together have 3000 shards";

  @Test
  void itsTablesHaveATenthOfTheRoomForShardsHoweverTheyAreMade() {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          List<ByteString> keys = keysForOverHalfAShare();
          a.run(withSplits("a.1", keys));
          a.run(createSnapshot("a.1", "s"));

          assertRefused(a, withSplits("a.2", keys), Code.INVALID, OF_SHARDS);
          assertRefused(a, cloneTable("s", "a.2"), Code.INVALID, OF_SHARDS);
          owner(cluster, "b").run(withSplits("b.1", keys));
          a.run(dropTable("a.1"));
          a.run(cloneTable("s", "a.2"));
          assertRefused(a, undropTable("a.1"), Code.INVALID, OF_SHARDS);

          root(cluster).run(undropTable("a.1"));
          assertRefused(
              a, splitShard("a.1", ByteString.copyFromUtf8("z")), Code.INVALID, OF_SHARDS);
          a.run(alterTable("a.1", List.of(Family.named("g")), List.of()));
          a.run(dropTable("a.1"));
        });
  }

  @Test
  void itsUndoHasATenthOfTheRoomForSnapshots() {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          root(cluster).run(UndoAndRoomTest.withHeavyHead("a.1"));
          long fitting = SnapshotRegistry.MOST_WEIGHT / 10 / UndoAndRoomTest.WEIGHT_OF_HEAVY_HEAD;

          assertThatThrownBy(
                  () -> LongStream.range(0, fitting + 2).forEach(_ -> a.run(truncateTable("a.1"))))
              .hasMessageContainingAll("the tables of a may together have", "--purge");

          a.run(truncateTable("a.1").purging());
          root(cluster).run(truncateTable("a.1"));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"undrop", "clone", "restore", "truncate", "range"})
  void undoingSeveralDeletionsAtOnceCannotPassItsLimitOnSpace(String way) {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          Admin root = root(cluster);
          root.run(LimitChange.space("a.*", 300_000));
          var undos = new ArrayList<OperationRequest>();
          for (String table : List.of("a.1", "a.2", "a.3")) {
            fill(cluster, a, table);
            OperationRequest deletion =
                switch (way) {
                  case "truncate" -> truncateTable(table);
                  case "range" ->
                      deleteRange(table, ByteString.copyFromUtf8("0"), ByteString.EMPTY);
                  default -> dropTable(table);
                };
            String undo = a.undoOf(a.run(deletion).getId()).orElseThrow().getName();
            if (way.equals("truncate") || way.equals("range")) {
              a.run(compactTable(table));
            }
            undos.add(
                switch (way) {
                  case "undrop" -> undropTable(table);
                  case "clone" -> cloneTable(undo, table);
                  default -> restoreSnapshot(undo);
                });
          }

          List<CompletableFuture<Long>> both = undos.stream().limit(2).map(a::submitAsync).toList();
          cluster.await(
              "both are answered", () -> both.stream().allMatch(CompletableFuture::isDone));
          cluster.await("they have ended", () -> a.operations(true).isEmpty());
          assertThat(a.operations(false).reversed().stream().limit(2).map(Operation::getReason))
              .satisfiesExactlyInAnyOrder(
                  it -> assertThat(it).isEmpty(),
                  it -> assertThat(it).contains("limit of 300000 bytes"));
          assertThatThrownBy(() -> a.run(undos.getLast())).hasMessageContaining("have an admin");
          root.run(undos.getLast());
        });
  }

  @Test
  void aSnapshotOfADroppedTableLeavesLessRoomForALoadButCanBeCloned() {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          root(cluster).run(LimitChange.space("a.*", 300_000));
          fill(cluster, a, "a.1");
          a.run(createSnapshot("a.1", "s"));
          a.run(dropTable("a.1").purging());
          a.run(withSplits("a.2", List.of()));
          cluster.sleep(Duration.ofSeconds(15));

          try (BulkLoad load = cluster.client.beginBulkLoad("a.2")) {
            var value = new byte[200_000];
            new Random(2).nextBytes(value);
            load.put(
                ByteString.copyFromUtf8("0"), "f", ByteString.EMPTY, ByteString.copyFrom(value));
            assertThatThrownBy(load::commit).hasMessageContaining("limit of 300000 bytes");
          }
          cluster.sleep(Duration.ofSeconds(15));
          a.run(cloneTable("s", "a.3"));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesOneOfItsOwnSlowBackupButNotOfAnAdmins(boolean isOwn, @TempDir Path place) {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          Admin root = root(cluster);
          root.run(GrantChange.ownWithBackups("a", "a.*", place.toString()));
          root.run(LimitChange.space("a.*", 7_000_000));
          fill(cluster, a, "a.1", 5_000_000); // a file's first piece does not wait for the rate
          var slow =
              OperationRequest.createBackup("a.1", "b", place.toString()).withCopyRate(1 << 10);
          long backup = (isOwn ? a : root).submit(slow);
          cluster.sleep(Duration.ofSeconds(5));
          a.run(dropTable("a.1").purging());

          fill(cluster, a, "a.2", 2_500_000);

          assertThat(isFullAfterAWhile(cluster)).isEqualTo(isOwn);
          assertThat(Admin.hasEnded(root.operation(backup))).isFalse();
        });
  }

  @Test
  void itsUndoCountsOnlyPastThreeTimesItsLimit() {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          root(cluster).run(LimitChange.space("a.*", 300_000));
          long last = 0;
          for (int round = 0; round < 5; round++) {
            fill(cluster, a, "a.1");
            assertThat(isFullAfterAWhile(cluster)).isFalse();
            last = a.run(dropTable("a.1")).getId();
          }

          fill(cluster, a, "a.1");

          assertThat(isFullAfterAWhile(cluster)).as("at its limit").isTrue();
          a.run(OperationRequest.deleteSnapshot(a.undoOf(last).orElseThrow().getName()));
          assertThat(isFullAfterAWhile(cluster)).isFalse();
        });
  }

  private static boolean isFullAfterAWhile(PlainCluster cluster) throws InterruptedException {
    cluster.sleep(Duration.ofSeconds(15));
    return cluster.client.admin().rules().getRules().getSpaces(0).getFullTablesCount() > 0;
  }

  @Test
  void butATableThatWasOverItByItselfComesBack() {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          fill(cluster, a, "a.1");
          root(cluster).run(LimitChange.space("a.*", 100_000));

          a.run(dropTable("a.1"));
          a.run(undropTable("a.1"));
          long truncation = a.run(truncateTable("a.1")).getId();
          a.run(restoreSnapshot(a.undoOf(truncation).orElseThrow().getName()));

          assertThat(cluster.client.table("a.1").get("0")).isPresent();
        });
  }

  @Test
  void andAFileThatItsTableStillHasDoesNotCountTwice() {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          fill(cluster, a, "a.1");
          root(cluster).run(LimitChange.space("a.*", 300_000));
          long id =
              a.run(deleteRange("a.1", ByteString.copyFromUtf8("1"), ByteString.EMPTY)).getId();

          Operation undone = a.run(restoreSnapshot(a.undoOf(id).orElseThrow().getName()));

          assertThat(undone.getState()).isEqualTo(Operation.State.COMPLETED);
        });
  }

  @Test
  void tablesThatAreMadeAtOnceAreJudgedTogether() {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          List<ByteString> keys = keysForOverHalfAShare();
          a.run(withSplits("a.source", keys));
          a.run(createSnapshot("a.source", "s"));
          a.run(dropTable("a.source"));

          List<CompletableFuture<Long>> all =
              Stream.of(
                      cloneTable("s", "a.1"),
                      cloneTable("s", "a.2"),
                      withSplits("a.3", keys),
                      withSplits("a.4", keys))
                  .map(a::submitAsync)
                  .toList();
          cluster.await("all are answered", () -> all.stream().allMatch(CompletableFuture::isDone));
          cluster.await("they have ended", () -> a.operations(true).isEmpty());

          assertThat(a.tables()).hasSize(1);
        });
  }

  @Test
  void splitsThatWaitedAreJudgedInTheirTurn() {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          Admin root = root(cluster);
          List<String> names = List.of("a.1", "a.2");
          names.forEach(it -> root.run(withSplits(it, List.of())));
          List<Long> holds = names.stream().map(it -> root.submit(holdTable(it))).toList();
          List<Long> splits =
              names.stream()
                  .flatMap(
                      name ->
                          keysForOverHalfAShare().stream()
                              .map(it -> a.submit(splitShard(name, it))))
                  .toList();
          holds.forEach(root::cancel);

          assertThat(splits)
              .map(a::await)
              .filteredOn(it -> it.getState() == Operation.State.ROLLED_BACK)
              .isNotEmpty()
              .allMatch(it -> it.getReason().contains(OF_SHARDS));
        });
  }

  @Test
  void theyHaveATenthOfTheRoomForFamilies() {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          List<Family> many =
              IntStream.range(100, 200).mapToObj(i -> Family.named(i + "f".repeat(61))).toList();
          for (int i = 0; i < 131; i++) {
            a.run(createTable("a." + i, many, List.of()));
          }

          assertRefused(a, createTable("a.x", many, List.of()), Code.INVALID, "bytes of families");
          a.run(withSplits("a.x", List.of()));
          assertRefused(
              a, alterTable("a.x", many.subList(0, 50), List.of()), Code.INVALID, "of families");
        });
  }

  @Test
  void itHasAThousandOperationsAtOnce() {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          a.run(withSplits("a.1", List.of()));
          long hold = root(cluster).submit(holdTable("a.1"));
          cluster.sleep(Duration.ofSeconds(1));
          IntStream.range(0, 1_000).forEach(_ -> a.submit(flushTable("a.1")));

          assertThatThrownBy(() -> a.submit(flushTable("a.1")))
              .hasMessageContaining("a may have 1000 operations at once");
          owner(cluster, "b").run(withSplits("b.1", List.of()));
          root(cluster).cancel(hold);
          cluster.await("they have ended", () -> a.operations(true).isEmpty());
          cluster.sleep(Duration.ofMillis(100));
          a.run(flushTable("a.1"));
        });
  }

  @Test
  void itsRefusedOperationsCannotUseUpTheRoomForTokens() {
    PlainCluster.run(
        cluster -> {
          Admin a = owner(cluster, "a");
          OperationRequest vain = flushTable("a.missing");
          IntStream.range(0, 10_000)
              .forEach(_ -> assertRefused(a, vain, Code.NOT_FOUND, "no table"));

          assertThat(
                  Stream.generate(
                          () -> catchThrowableOfType(RefloatException.class, () -> a.run(vain)))
                      .limit(100))
              .anyMatch(it -> it.code() == Code.OVERLOADED);
          owner(cluster, "b").run(withSplits("b.1", List.of()));
          cluster.sleep(Duration.ofSeconds(1));
          a.run(withSplits("a.1", List.of()));
        });
  }

  private static void assertRefused(
      Admin admin, OperationRequest request, Code code, String words) {
    RefloatException refusal =
        catchThrowableOfType(RefloatException.class, () -> admin.run(request));
    assertThat(refusal).hasMessageContaining(words);
    assertThat(refusal.code()).isEqualTo(code);
    assertThat(refusal.effect()).isEqualTo(RefloatException.Effect.NONE);
  }

  /** With 200 kB, in a file. */
  private static void fill(PlainCluster cluster, Admin owner, String table) {
    fill(cluster, owner, table, 200_000);
  }

  private static void fill(PlainCluster cluster, Admin owner, String table, int bytes) {
    var value = new byte[bytes];
    new Random(1).nextBytes(value);
    owner.run(withSplits(table, List.of()));
    cluster
        .client
        .table(table)
        .write(RowChange.of("0").put("f", ByteString.EMPTY, ByteString.copyFrom(value)));
    owner.run(flushTable(table));
  }

  private static List<ByteString> keysForOverHalfAShare() {
    return IntStream.range(0, 200)
        .mapToObj(i -> ByteString.copyFromUtf8(1_000 + i + PADDING))
        .toList();
  }

  private static OperationRequest withSplits(String table, List<ByteString> keys) {
    return createTable(table, List.of(Family.named("f")), keys);
  }

  private static Admin owner(PlainCluster cluster, String name) {
    root(cluster).run(GrantChange.grant(name, Level.OWN, name + ".*"));
    return connect(cluster, new CertificateHolder(name, AccessRole.READ_WRITE));
  }

  private static Admin root(PlainCluster cluster) {
    return connect(cluster, new CertificateHolder("root", AccessRole.ADMIN));
  }

  private static Admin connect(PlainCluster cluster, CertificateHolder holder) {
    SimulatedNode node =
        cluster.simulation.node(cluster.simulation.driver().host()).holding(holder);
    var options = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(20));
    return RefloatClient.connect(List.of(PlainCluster.COORDINATOR), options, node.network(), node)
        .admin();
  }
}
