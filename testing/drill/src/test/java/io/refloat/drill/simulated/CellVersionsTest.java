package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.ColumnTest;
import io.refloat.client.ColumnTest.Comparison;
import io.refloat.client.Family;
import io.refloat.client.MissingFamilyException;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.client.Times;
import io.refloat.client.ValueTooLargeException;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.Limits;
import io.refloat.protocol.table.Granularity;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Deletes by time, appends, tests of columns and milliseconds, as a client meets their edges. */
class CellVersionsTest {
  private static final ByteString ROW = copyFromUtf8("r");
  private static final ByteString Q = copyFromUtf8("q");
  private static final ByteString V = copyFromUtf8("v");
  private static final Cells ALL = Cells.NEWEST.versions(Integer.MAX_VALUE);
  private static final Family UNLIMITED = Family.named("f").withMaxVersions(Integer.MAX_VALUE);
  private static final ColumnTest IS_V = ColumnTest.of("f", Q, Comparison.EQUAL, V);

  @Test
  void eachOfManyIncrementsAtOnceAddsAVersion() {
    PlainCluster.run(
        cluster -> {
          Table table = create(cluster.client, Granularity.MILLIS, UNLIMITED);

          Stream.generate(
                  () -> table.writeAsync(RowChange.of(ROW).addingVersions().increment("f", Q, 1)))
              .limit(800)
              .toList()
              .forEach(CompletableFuture::join);

          assertThat(cells(table, ALL))
              .extracting(Cell::counter)
              .containsExactlyElementsOf(
                  LongStream.rangeClosed(1, 800).boxed().toList().reversed());
        });
  }

  @Test
  void aBatchGetsBackMoreValuesThanOneReplyHolds() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          ByteString large = ByteString.copyFrom(new byte[Limits.MAX_RETURNED_BYTES - 1]);
          List<String> rows = IntStream.range(0, 40).mapToObj(Integer::toString).toList();
          rows.forEach(row -> table.write(RowChange.of(row).put("f", Q, large)));

          var sent =
              table.writeAllAsync(
                  rows.stream()
                      .map(row -> RowChange.of(row).append("f", Q, V).readValue("f", Q))
                      .toList());

          assertThat(sent).allMatch(it -> it.join().values().equals(List.of(large.concat(V))));
        });
  }

  @Test
  void anAppendThatIsTooLargeToStoreOrToReturnChangesNothing() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          table.write(
              RowChange.of(ROW)
                  .put("f", Q, ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES - 1])));

          assertThatThrownBy(
                  () -> table.write(RowChange.of(ROW).append("f", Q, V).readValue("f", Q)))
              .isInstanceOf(ValueTooLargeException.class);
          table.write(RowChange.of(ROW).append("f", Q, V));
          assertThatThrownBy(() -> table.write(RowChange.of(ROW).append("f", Q, V)))
              .isInstanceOf(ValueTooLargeException.class);

          assertThat(cells(table, ALL).getFirst().value().size()).isEqualTo(Limits.MAX_VALUE_BYTES);
        });
  }

  @Test
  void aChangeToAMissingFamilySaysSoByItsType() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);

          assertThat(
                  List.of(
                      RowChange.of(ROW).put("g", Q, V),
                      RowChange.of(ROW).put("g", Q, 1, V).deleteRow(Times.ALL),
                      RowChange.of(ROW).deleteFamily("g", Times.NONE),
                      RowChange.of(ROW)
                          .deleteRow()
                          .onlyIf(ColumnTest.of("g", Q, Comparison.LESS, V))))
              .allSatisfy(
                  it ->
                      assertThatThrownBy(() -> table.write(it))
                          .isInstanceOf(MissingFamilyException.class));
        });
  }

  @Test
  void aReadAfterADeleteByTimeInOneChangeIsRefused() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          RowChange change = RowChange.of(ROW).deleteNewestVersion("f", Q).increment("f", Q, 1);

          assertRefused(() -> table.write(change), "put the delete last");
        });
  }

  @Test
  void eachUnitOfARequestIsConvertedOrRefused() {
    PlainCluster.run(
        cluster -> {
          RowChange highest = RowChange.of(ROW).inMillis().put("f", Q, Long.MAX_VALUE, V);
          Table micros = create(cluster.client, Granularity.MICROS, UNLIMITED);
          assertRefused(() -> micros.write(highest), "granularity is microseconds");
          assertRefused(() -> cells(micros, ALL.inMillis()), "granularity is microseconds");
          Table millis = create(cluster.client, Granularity.MILLIS, UNLIMITED);
          assertRefused(() -> millis.write(highest), "too late");
          Table any = create(cluster.client, Granularity.ANY_MILLIS, UNLIMITED);

          for (Table table : List.of(millis, any)) {
            table.write(
                RowChange.of(ROW)
                    .put("f", Q, 2_000, V)
                    .put("f", Q, 3_000, V)
                    .put("f", Q, 4_000, V));
            table.write(RowChange.of(ROW).inMillis().put("f", Q, 1, V));
            table.write(RowChange.of(ROW).deleteRow(Times.range(2_001, 3_999)));

            assertThat(timestamps(table, ALL.inMillis())).containsExactly(4L, 2L, 1L);
            assertThat(timestamps(table, ALL.between(1_001, 4_001)))
                .containsExactly(4_000L, 2_000L);
            assertRefused(
                () -> table.write(RowChange.of(ROW).put("f", Q, 1_500, V)), "multiple of 1000");
          }
          any.write(highest);
          assertThat(timestamps(any, Cells.NEWEST.inMillis())).containsExactly(Long.MAX_VALUE);
          assertRefused(() -> cells(any, ALL), "too late");
        });
  }

  @Test
  void cellsOfAnyMillisecondsExpireOnTimeAndStayGoneWhenTheLimitIsRaised() {
    PlainCluster.run(
        cluster -> {
          Table table =
              create(
                  cluster.client,
                  Granularity.ANY_MILLIS,
                  UNLIMITED.withMaxAge(Duration.ofSeconds(30)));
          table.write(RowChange.of(ROW).inMillis().put("f", Q, V).put("f", Q, Long.MAX_VALUE, V));
          cluster.sleep(Duration.ofSeconds(20));
          table.write(RowChange.of(ROW).put("f", Q, V));
          List<Long> all = timestamps(table, ALL.inMillis());
          assertThat(all).hasSize(3);

          cluster.sleep(Duration.ofSeconds(20));
          Admin admin = cluster.client.admin();
          admin.run(
              OperationRequest.alterTable(
                  table.name(), List.of(UNLIMITED.withMaxAge(Duration.ofDays(1))), List.of()));

          assertThat(timestamps(table, ALL.inMillis())).isEqualTo(all.subList(0, 2));
          admin.run(OperationRequest.compactTable(table.name()));
          cluster.restartAll(cluster.storage);
          assertThat(timestamps(table, ALL.inMillis())).isEqualTo(all.subList(0, 2));
          admin.run(OperationRequest.truncateTable(table.name()));
          assertThat(admin.table(table.name()).granularity()).isEqualTo(Granularity.ANY_MILLIS);
        });
  }

  @Test
  void aRowOfManyPiecesComesWholeIfItsLastColumnPasses() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          for (String row : List.of("fails", "passes")) {
            for (int column = 0; column < 10; column++) {
              table.write(
                  RowChange.of(row).put("f", Integer.toString(column), "x".repeat(400_000)));
            }
            table.write(RowChange.of(row).put("f", "q", row.equals("passes") ? "v" : "w"));
          }
          Cells tested = Cells.NEWEST.inRowsPassing(IS_V);

          for (Scan scan : List.of(Scan.all(), Scan.all().inReverse(), Scan.all().inPieces())) {
            List<Row> rows = table.scan(scan.select(tested)).stream().toList();
            assertThat(rows).allMatch(it -> it.key().toStringUtf8().equals("passes"));
            assertThat(rows.stream().mapToInt(it -> it.cells().size()).sum()).isEqualTo(11);
          }
          assertThat(table.get(copyFromUtf8("passes"), tested).orElseThrow().cells()).hasSize(11);
          assertThat(table.get(copyFromUtf8("fails"), tested)).isEmpty();
        });
  }

  @Test
  void allAreRefusedUntilTheUpgradeIsFinalized() {
    PlainCluster.run(
        cluster -> {
          RefloatClient client = cluster.startAnewAt(ClusterVersion.OLDEST_RUNNING);
          Table table = create(client, Granularity.MILLIS, UNLIMITED);
          List<Runnable> requests =
              List.of(
                  () -> create(client, Granularity.ANY_MILLIS, UNLIMITED),
                  () -> table.write(RowChange.of(ROW).deleteRow(Times.THROUGH_NOW)),
                  () -> table.write(RowChange.of(ROW).deleteNewestVersion("f", Q)),
                  () -> table.write(RowChange.of(ROW).addingVersions().increment("f", Q, 1)),
                  () -> table.write(RowChange.of(ROW).append("f", Q, V)),
                  () -> table.write(RowChange.of(ROW).readValue("f", Q)),
                  () -> table.write(RowChange.of(ROW).inMillis().deleteRow()),
                  () -> table.write(RowChange.of(ROW).deleteRow().onlyIf(IS_V)),
                  () -> cells(table, ALL.inMillis()),
                  () -> table.scan(Scan.all().select(ALL.inRowsPassing(IS_V))).firstPage());
          requests.forEach(it -> assertRefused(it, "needs cluster version 11"));
          Runnable stamp = () -> table.write(RowChange.of(ROW).readPickedTime());
          assertRefused(stamp, "needs cluster version 12");

          client.admin().finalizeUpgrade();

          requests.forEach(Runnable::run);
          stamp.run();
        });
  }

  private static Table create(RefloatClient client, Granularity granularity, Family family) {
    client
        .admin()
        .run(
            OperationRequest.createTable(
                granularity.name(), List.of(family), List.of(), granularity));
    return client.table(granularity.name());
  }

  private static List<Cell> cells(Table table, Cells wanted) {
    return table.get(ROW, wanted).map(Row::cells).orElse(List.of());
  }

  private static List<Long> timestamps(Table table, Cells wanted) {
    return cells(table, wanted).stream().map(Cell::timestamp).toList();
  }

  private static void assertRefused(Runnable request, String saying) {
    assertThatThrownBy(request::run)
        .hasMessageContaining(saying)
        .isInstanceOfSatisfying(
            RefloatException.class,
            e -> assertThat(e.code()).isEqualTo(RefloatException.Code.INVALID));
  }
}
