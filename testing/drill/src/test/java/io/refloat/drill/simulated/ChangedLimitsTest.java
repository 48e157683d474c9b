package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.BulkLoad;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RowChange;
import io.refloat.knownbug.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A limit changes at one instant, however long its servers take to hear of it. */
class ChangedLimitsTest extends SnapshotTestCase {
  private static final Family F = Family.named("f");

  @Test
  void aRaiseThatIsHeldUpDeletesNothingAsItCompletes() {
    run(
        session -> {
          PlainCluster cluster = session.cluster();
          session.run(alter(F.withMaxAge(ofSeconds(10))));
          session.put("t", "1 before");
          String other = requireNonNull(session.admin().shards("t").getLast().server()).getName();
          assertThat(other).isNotEqualTo(cluster.ownerOf("t").getName());
          cluster.node(other).pause();
          long raise = session.admin().submit(alter(F.withMaxAge(ofDays(1))));
          cluster.sleep(ofMillis(100));
          cluster.kill("coordinator");
          cluster.node(other).resume();
          session.put("t", "1 during");
          cluster.sleep(ofSeconds(30));

          cluster.startCoordinator(cluster.storage);
          session.admin().await(raise);

          assertThat(session.rows("t")).contains("1 before", "1 during");
        });
  }

  @Test
  void aRaiseBringsBackNothingThatHadJustExpiredUnread() {
    run(
        session -> {
          session.run(alter(F.withMaxAge(ofSeconds(10))));
          session.put("t", "last");
          session.cluster().sleep(ofMillis(10_050));

          session.run(alter(F));

          assertThat(session.rows("t")).isEmpty();
        });
  }

  @Test
  void aLoadGoesByARaiseOfWhichItsServerHasNotHeard() {
    run(
        session -> {
          PlainCluster cluster = session.cluster();
          String owner = cluster.ownerOf("t").getName();
          cluster.simulation.links().reject("coordinator", owner);
          long raise = session.admin().submit(alter(F.withMaxVersions(3)));
          cluster.sleep(ofMillis(100));
          try (BulkLoad load = cluster.client.beginBulkLoad("t")) {
            for (int i = 1; i <= 3; i++) {
              load.put(copyFromUtf8("0"), "f", copyFromUtf8("q"), i, copyFromUtf8("v" + i));
            }
            load.writeFiles();
            cluster.simulation.links().heal();
            session.admin().await(raise);
            load.commit();
          }

          assertThat(versions(session, "0")).containsExactly("v3", "v2", "v1");
        });
  }

  @Test
  void anUndoReturnsTheVersionsThatLeftThoughALowerLimitCameAndWent() {
    run(
        session -> {
          session.run(alter(F.withMaxVersions(2)));
          for (String value : List.of("a", "b", "c")) {
            List.of("2", "3")
                .forEach(row -> session.table("t").write(RowChange.of(row).put("f", "q", value)));
          }
          // The second time, the snapshot has rows that have returned before.
          for (int raised = 3; raised <= 4; raised++) {
            String undo =
                session.runUndoably(OperationRequest.deletePrefix("t", copyFromUtf8("2")));
            session.run(alter(F));
            session.run(alter(F.withMaxVersions(raised)));
            session.run(OperationRequest.restoreSnapshot(undo));
            assertThat(versions(session, "2")).containsExactly("c", "b");
            assertThat(versions(session, "3")).containsExactly("c");
          }
          session.cluster().restartAll(session.cluster().storage);
          session.run(OperationRequest.compactTable("t"));
          assertThat(versions(session, "2")).containsExactly("c", "b");

          session.run(alter(F));
          session.run(alter(F.withMaxVersions(5)));
          assertThat(versions(session, "2"))
              .as("under a limit since it is back")
              .containsExactly("c");
        });
  }

  @Test
  void anUndoReturnsCellsThatPassedALimitOnAgeWhichHasBeenRemovedSince() {
    run(
        session -> {
          session.run(alter(F.withMaxAge(ofSeconds(30))));
          session.put("t", "2 expired");
          session.cluster().sleep(ofSeconds(60));
          List.of("2 young", "3").forEach(row -> session.put("t", row));
          String undo = session.runUndoably(OperationRequest.deletePrefix("t", copyFromUtf8("2")));
          session.cluster().sleep(ofSeconds(60));
          assertThat(session.rows("t")).as("which logs a horizon").isEmpty();
          session.run(alter(F));

          session.run(OperationRequest.restoreSnapshot(undo));

          assertThat(session.rows("t")).containsExactly("2 young");
          session.run(OperationRequest.compactTable("t"));
          assertThat(session.rows("t")).containsExactly("2 young");
        });
  }

  @Test
  void anUndoIntoTheNamesakeOfItsFamilyIsRefused() {
    run(
        session -> {
          String undo = session.runUndoably(OperationRequest.deletePrefix("t", copyFromUtf8("1")));
          session.run(OperationRequest.alterTable("t", List.of(Family.named("g")), List.of("f")));
          session.run(alter(F));

          session.assertRefused(OperationRequest.restoreSnapshot(undo), Code.INVALID, "clone it");
        });
  }

  /** Each of these ranges adds 0.8 MB to the schema, which a snapshot of the table keeps too. */
  @Test
  void undosPastARaisedLimitAreRefusedBeforeTheyFillTheCoordinator() {
    run(
        session -> {
          List<Family> families =
              IntStream.range(0, 100).mapToObj(i -> Family.named("f" + i)).toList();
          session.run(OperationRequest.createTable("wide", families, List.of()));
          List<OperationRequest> undos =
              IntStream.range(0, 4)
                  .mapToObj(i -> copyFromUtf8(i + "x".repeat(4_000)))
                  .map(it -> session.runUndoably(OperationRequest.deletePrefix("wide", it)))
                  .map(it -> OperationRequest.restoreSnapshot(it))
                  .toList();
          List<Family> raised = families.stream().map(it -> it.withMaxVersions(2)).toList();
          session.run(OperationRequest.alterTable("wide", raised, List.of()));
          undos.stream().limit(3).forEach(session::run);
          session.run(OperationRequest.createSnapshot("wide", "whole"));

          session.assertRefused(undos.getLast(), Code.INVALID, "no room");

          session.run(OperationRequest.deleteSnapshot("whole"));
          session.run(undos.getLast());
        });
  }

  private static List<String> versions(Session session, String row) {
    return session.table("t").get(copyFromUtf8(row), Cells.NEWEST.versions(9)).stream()
        .flatMap(it -> it.cells().stream())
        .map(it -> it.value().toStringUtf8())
        .toList();
  }

  private static OperationRequest alter(Family family) {
    return OperationRequest.alterTable("t", List.of(family), List.of());
  }

  @Test
  void theSnapshotsOfEarlierUndosLeaveRoomForFurtherOnes() {
    undoPastARaisedLimit(10, 4_000, 20);
  }

  @Test
  void anyNumberOfRangesReturnPastARaisedLimit() {
    undoPastARaisedLimit(1, 1, 101);
  }

  @Test
  @KnownBug(id = "BR1", failsWith = "no room for more ranges")
  void howeverManyFamiliesAndHoweverLongTheirKeys() {
    undoPastARaisedLimit(100, 4_000, 5);
  }

  @Test
  void laterUndosThatCrossNoChangeOfLimitsAreNotCounted() {
    run(
        session -> {
          String first = session.runUndoably(OperationRequest.deletePrefix("t", copyFromUtf8("1")));
          var raised = List.of(Family.named("f").withMaxVersions(7));
          session.run(OperationRequest.alterTable("t", raised, List.of()));
          session.run(OperationRequest.restoreSnapshot(first));

          for (int i = 0; i < 101; i++) {
            session.put("t", "x" + i + "-");
            var delete = OperationRequest.deletePrefix("t", copyFromUtf8("x" + i + "-"));
            session.run(OperationRequest.restoreSnapshot(session.runUndoably(delete)));
          }

          assertThat(session.rows("t")).contains("1", "x0-", "x100-");
        });
  }

  private static void undoPastARaisedLimit(int familyCount, int keyBytes, int ranges) {
    run(
        session -> {
          List<Family> families =
              IntStream.range(0, familyCount).mapToObj(i -> Family.named("f" + i)).toList();
          session.run(OperationRequest.createTable("wide", families, List.of()));
          List<String> keys =
              IntStream.range(0, ranges).mapToObj(i -> i + "x".repeat(keyBytes)).toList();
          keys.forEach(key -> session.table("wide").write(RowChange.of(key).put("f0", "q", "v")));
          List<String> undos =
              keys.stream()
                  .map(
                      it ->
                          session.runUndoably(
                              OperationRequest.deletePrefix("wide", copyFromUtf8(it))))
                  .toList();
          List<Family> raised = families.stream().map(it -> it.withMaxVersions(2)).toList();
          session.run(OperationRequest.alterTable("wide", raised, List.of()));

          undos.forEach(it -> session.run(OperationRequest.restoreSnapshot(it)));

          assertThat(session.rows("wide")).hasSameSizeAs(keys);
        });
  }
}
