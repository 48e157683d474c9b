package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.BulkLoad;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.Regex;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.knownbug.KnownBug;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long read keeps what it has done. Cells that were examined stand in for time. */
class LongReadsTest {
  private static final ByteString ROW = copyFromUtf8("row");
  private static final ByteString NO_MATCH = copyFromUtf8("host17 is well\n".repeat(10_000));
  private static final ByteString MATCH = copyFromUtf8("host17 failed");
  private static final int VALUES = 12;
  private static final Cells MATCHING =
      Cells.NEWEST.versions(VALUES).valuesMatching(Regex.anywhere("host.{0,200}failed"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readingAColumnPassesEachVersionAboutOnce(boolean inPieces) {
    PlainCluster.run(
        cluster -> {
          int kept = 300_000;
          Table table = create(cluster, kept);
          try (BulkLoad load = cluster.client.beginBulkLoad("t")) {
            for (int version = 1; version <= kept; version++) {
              load.put(ROW, "f", ByteString.EMPTY, version, MATCH);
            }
            load.commit();
          }
          // The oldest version is now past the limit, but still in the file.
          table.write(RowChange.of(ROW).put("f", ByteString.EMPTY, kept + 1, MATCH));
          Scan scan = Scan.all().select(Cells.NEWEST.versions(2 * kept));

          long[] found =
              table.scan(inPieces ? scan.inPieces() : scan).stream()
                  .flatMap(it -> it.cells().stream())
                  .mapToLong(Cell::timestampMicros)
                  .toArray();

          assertThat(found).isEqualTo(LongStream.range(0, kept).map(i -> kept + 1 - i).toArray());
          assertThat(examined(cluster)).as("cells examined").isLessThan(2.0 * kept);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilterThatMatchesNothingPassesAWideRowInSeveralRequests(boolean oneColumn) {
    PlainCluster.run(
        cluster -> {
          Table table = create(cluster, VALUES);
          for (int i = 1; i <= VALUES; i++) {
            table.write(
                RowChange.of(ROW).put("f", copyFromUtf8(oneColumn ? "q" : "q" + i), i, NO_MATCH));
          }
          cluster.simulation.links().delay(cluster.ownerOf("t").getName(), Duration.ofMillis(100));

          var page = table.scan(Scan.all().select(MATCHING)).firstPageAsync();
          while (examined(cluster) == 0) {
            cluster.sleep(Duration.ofMillis(10));
          }

          assertThat(examined(cluster)).as("cells that one request examined").isLessThan(VALUES);
          assertThat(page.join().rows()).isEmpty();
        });
  }

  @Test
  void limitsCountOnlyWhatIsReturnedHoweverARowIsCut() {
    PlainCluster.run(
        cluster -> {
          Table table = create(cluster, VALUES);
          writeColumn(table, "a", "none", 0);
          writeColumn(table, "b", "1", 0);
          writeColumn(table, "b", "2", VALUES);
          writeColumn(table, "b", "3", 1);
          writeColumn(table, "b", "4", VALUES);
          writeColumn(table, "c", "none", 0);
          Scan first = Scan.all().limit(1);

          assertThat(cellsOf(table, first.select(MATCHING.firstColumns(1)))).containsExactly("b/2");
          assertThat(cellsOf(table, first.select(MATCHING.firstColumns(2)).inPieces()))
              .containsExactly("b/2", "b/3");
          assertThat(cellsOf(table, first.select(MATCHING.firstCells(2)).inReverse()))
              .containsExactly("b/2", "b/3");
        });
  }

  /** Between two power cuts there is time for one round trip, but not for eight. */
  @Test
  @KnownBug(id = "N27", failsWith = "the get of the wide row")
  void aWideRowIsReadAmidOutagesThatSmallGetsOutlast() {
    ShippedStore.run(
        SimulatedStore.HEAP_BYTES,
        (store, client) -> {
          client.admin().run(createTable("t", List.of(Family.named("f")), List.of()));
          Table table = client.table("t");
          table.write(RowChange.of("small").put("f", "q", "v"));
          for (int i = 0; i < 8; i++) {
            table.write(RowChange.of(ROW).put("f", "q" + i, "v".repeat(1 << 20)));
          }
          SimulatedNode driver = store.simulation.driver();
          store.simulation.links().delay(driver.host(), Duration.ofMillis(200));

          var wide = table.getAsync(ROW, Cells.NEWEST);
          for (int outage = 0; outage < 2; outage++) {
            store.all().forEach(Member::kill);
            driver.after(Duration.ofSeconds(35), () -> store.all().forEach(Member::revive));
            assertThat(table.get("small")).isPresent();
          }

          assertThat(wide.handle((_, failure) -> Optional.ofNullable(failure)).join())
              .as("the get of the wide row")
              .isEmpty();
        });
  }

  private static Table create(PlainCluster cluster, int versions) {
    Family family = Family.named("f").withMaxVersions(versions);
    cluster.client.admin().run(createTable("t", List.of(family), List.of()));
    return cluster.client.table("t");
  }

  private static void writeColumn(Table table, String row, String column, int matchAt) {
    for (int i = 1; i <= VALUES; i++) {
      table.write(
          RowChange.of(row).put("f", copyFromUtf8(column), i, i == matchAt ? MATCH : NO_MATCH));
    }
  }

  private static List<String> cellsOf(Table table, Scan scan) {
    return table.scan(scan).stream()
        .flatMap(
            row ->
                row.cells().stream()
                    .map(it -> row.key().toStringUtf8() + "/" + it.qualifier().toStringUtf8()))
        .toList();
  }

  private static double examined(PlainCluster cluster) {
    return cluster.metricsOf(cluster.ownerOf("t").getName()).value("refloat_cells_examined_total");
  }
}
