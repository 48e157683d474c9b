package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.alterTable;
import static io.refloat.client.OperationRequest.dropTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.RefloatException;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import java.util.Iterator;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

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
