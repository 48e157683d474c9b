package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.alterTable;
import static io.refloat.client.OperationRequest.dropTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.drill.clients.DrillClients;
import io.refloat.protocol.Network;
import io.refloat.protocol.data.WriteRequest;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table or family is dropped, and perhaps made again, in the middle of some work. */
class NamesakeTest {
  @Test
  void aScanDoesNotGoOnInANewTable() {
    PlainCluster.run(
        cluster -> {
          Iterator<Row> rows = begin(filled(cluster), Scan.all());
          cluster.client.admin().run(dropTable("t"));
          filled(cluster);
          assertFails(Code.NOT_FOUND, rows::hasNext);
          assertFails(Code.NOT_FOUND, rows::hasNext);
        });
  }

  @Test
  void norWithoutAFamilyThatItWasReading() {
    PlainCluster.run(
        cluster -> {
          Iterator<Row> rows = begin(filled(cluster), Scan.all());
          drop(cluster, "f");
          assertFails(Code.ABORTED, rows::hasNext);
        });
  }

  @Test
  void norInANewFamilyOfTheNameThatItSelects() {
    PlainCluster.run(
        cluster -> {
          Iterator<Row> rows = begin(filled(cluster), Scan.all().select(Cells.NEWEST.family("f")));
          drop(cluster, "f");
          add(cluster, "f");
          assertFails(Code.ABORTED, rows::hasNext);
        });
  }

  @Test
  void theLaterPiecesOfARowAreNotTakenFromANewTable() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          ByteString large = ByteString.copyFrom(new byte[1 << 20]);
          table.write(
              RowChange.of("r")
                  .put("f", copyFromUtf8("a"), large)
                  .put("f", copyFromUtf8("b"), large));
          Iterator<Row> pieces = begin(table, Scan.all().inPieces());
          cluster.client.admin().run(dropTable("t"));
          cluster.create("t", 1);
          assertFails(Code.NOT_FOUND, pieces::hasNext);
        });
  }

  @Test
  void changesToOtherFamiliesDisturbNoWork() {
    PlainCluster.run(
        cluster -> {
          Table table = filled(cluster);
          Iterator<Row> whole = begin(table, Scan.all());
          add(cluster, "g");
          Table pinned = table.pinned();
          Iterator<Row> narrow = begin(pinned, Scan.all().select(Cells.NEWEST.family("f")));
          drop(cluster, "g");
          add(cluster, "g");
          assertThat(whole).toIterable().hasSize(1);
          assertThat(narrow).toIterable().hasSize(1);
          assertThat(pinned.write(put("1")).applied()).isTrue();
        });
  }

  @Test
  void pinnedWritesAndGetsReachNoNamesake() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 2);
          Table pinned = table.pinned();
          pinned.write(put("0"));
          drop(cluster, "f");
          add(cluster, "f");
          assertFails(Code.INVALID, () -> pinned.write(put("f")));
          assertFails(Code.ABORTED, () -> pinned.get("0"));
          assertThat(table.get("f")).isEmpty();

          cluster.client.admin().run(dropTable("t"));
          cluster.create("t", 2);
          assertFails(Code.NOT_FOUND, () -> pinned.write(put("f")));
          assertThat(table.get("f")).isEmpty();
        });
  }

  @Test
  void aFamilyThatWasOnlyAddedIsServedAfterAnotherIsDropped() {
    PlainCluster.run(
        cluster -> {
          Table pinned = cluster.create("t", 1).pinned();
          add(cluster, "unused");
          pinned.write(put("0"));
          drop(cluster, "unused");
          add(cluster, "added");

          pinned.write(RowChange.of("0").put("added", "q", "v"));

          assertThat(pinned.get(copyFromUtf8("0"), Cells.NEWEST.family("added"))).isPresent();
        });
  }

  @Test
  void workKeepsToAFamilyThatWasAddedAfterItBegan() {
    PlainCluster.run(
        cluster -> {
          Table pinned = cluster.create("t", 1).pinned();
          assertThat(pinned.scan(Scan.all())).isEmpty();
          add(cluster, "late");
          pinned.write(RowChange.of("0").put("late", "q", "v"));
          drop(cluster, "late");
          pinned.write(put("0"));
          add(cluster, "late");

          assertFails(Code.INVALID, () -> pinned.write(RowChange.of("1").put("late", "q", "v")));
          assertFails(
              Code.ABORTED, () -> pinned.get(copyFromUtf8("0"), Cells.NEWEST.family("late")));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChangeThatIsHeldUpReachesNoNamesakeOfWhatItsBatchHasWritten(boolean isFirstBatch) {
    PlainCluster.run(
        cluster -> {
          cluster.create("t", 2);
          var node = cluster.simulation.node("held-up");
          var release = new CompletableFuture<Boolean>();
          Network holding =
              Reflection.newProxy(
                  Network.class,
                  (_, method, arguments) -> {
                    Callable<Object> call = () -> method.invoke(node.network(), arguments);
                    return method.getName().equals("call")
                            && arguments[2] instanceof WriteRequest write
                            && write.getChangesList().stream()
                                .anyMatch(it -> it.getRow().equals(copyFromUtf8("ff")))
                        ? release.thenCompose(
                            _ -> (CompletableFuture<?>) assertDoesNotThrow(call::call))
                        : call.call();
                  });
          Table table =
              RefloatClient.connect(
                      List.of(PlainCluster.COORDINATOR), DrillClients.OPTIONS, holding, node)
                  .table("t");
          if (!isFirstBatch) {
            table.writeAll(List.of(put("0"), put("f")));
          }

          var batch = table.writeAllAsync(List.of(put("00"), put("ff")));
          batch.getFirst().join();
          drop(cluster, "f");
          add(cluster, "f");
          release.complete(true);

          assertThatThrownBy(batch.getLast()::join).hasMessageContaining("family 'f'");
          assertThat(table.scan(Scan.all())).isEmpty();
        });
  }

  @Test
  void workThatBeginsAfterAFamilyWasMadeAgainUsesTheNewOne() {
    PlainCluster.run(
        cluster -> {
          Table table = filled(cluster);
          drop(cluster, "f");
          add(cluster, "f");

          table.writeAll(List.of(put("1"), put("e"), put("1")));

          assertThat(table.scan(Scan.all()).stream()).hasSize(2);
        });
  }

  /** Two shards with a row each, so that a scan takes two requests. */
  private static Table filled(PlainCluster cluster) {
    Table table = cluster.create("t", 2);
    table.writeAll(List.of(put("0"), put("f")));
    return table;
  }

  private static RowChange put(String row) {
    return RowChange.of(row).put("f", "q", "v");
  }

  private static Iterator<Row> begin(Table table, Scan scan) {
    Iterator<Row> rows = table.scan(scan).iterator();
    assertThat(rows.next().cells()).hasSize(1);
    return rows;
  }

  private static void drop(PlainCluster cluster, String family) {
    cluster.client.admin().run(alterTable("t", List.of(), List.of(family)));
  }

  private static void add(PlainCluster cluster, String family) {
    cluster.client.admin().run(alterTable("t", List.of(Family.named(family)), List.of()));
  }

  private static void assertFails(Code code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(RefloatException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
