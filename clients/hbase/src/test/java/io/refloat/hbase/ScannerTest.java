package io.refloat.hbase;

import static io.refloat.hbase.HBaseApiCluster.F;
import static io.refloat.hbase.HBaseApiCluster.G;
import static io.refloat.hbase.HBaseApiCluster.Q;
import static io.refloat.hbase.HBaseApiCluster.key;
import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.metrics.ScanMetrics;
import org.apache.hadoop.hbase.filter.BinaryComparator;
import org.apache.hadoop.hbase.filter.ColumnPaginationFilter;
import org.apache.hadoop.hbase.filter.ColumnPrefixFilter;
import org.apache.hadoop.hbase.filter.ColumnRangeFilter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.FuzzyRowFilter;
import org.apache.hadoop.hbase.filter.KeyOnlyFilter;
import org.apache.hadoop.hbase.filter.QualifierFilter;
import org.apache.hadoop.hbase.filter.RegexStringComparator;
import org.apache.hadoop.hbase.filter.RowFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.filter.WhileMatchFilter;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Pair;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of more than the comparison with HBase has, and what they make servers send. */
class ScannerTest {
  private static final int WIDE = 3_000;

  private final HBaseApiCluster cluster = HBaseApiCluster.shared();
  private final Table table = cluster.newTable(1, key(2), key(7_000));

  private record Scanned(List<Result> results, ScanMetrics metrics) {
    List<Integer> keys() {
      return results.stream().map(it -> Integer.parseInt(Bytes.toString(it.getRow()))).toList();
    }

    List<Cell> cells() {
      return results.stream().flatMap(it -> Arrays.stream(it.rawCells())).toList();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWideRowIsStreamedInBatches(boolean reversed) throws IOException {
    putWideRow(F, G);
    putRows(3);
    Scan scan = new Scan().setBatch(700).setReversed(reversed).setScanMetricsEnabled(true);

    try (ResultScanner scanner = table.getScanner(new Scan(scan).withStartRow(key(1)))) {
      assertThat(scanner.next().mayHaveMoreCellsInRow()).isTrue();
      assertThat(scanner.getScanMetrics().countOfBytesInResults.get()).isLessThan(WIDE * 4_000L);
    }
    List<Result> parts = scan(scan).results();

    assertThat(parts.stream().map(Result::size))
        .containsExactly(1, 700, 700, 700, 700, 700, 700, 700, 700, 401, 1);
    assertThat(parts.stream().filter(it -> !it.mayHaveMoreCellsInRow())).hasSize(3);
    assertThat(scan(scan.setLimit(2)).cells()).hasSize(2 + 2 * WIDE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamedRowShowsOneInstantThoughItsShardMoves(boolean reversed) throws IOException {
    putWideRow(F, G);
    putRows(3);
    Scan scan = new Scan().setBatch(700).setReversed(reversed);
    var cells = new ArrayList<Cell>();

    try (ResultScanner scanner = table.getScanner(scan)) {
      cells.addAll(scanner.next().listCells());
      cells.addAll(scanner.next().listCells());
      table.put(new Put(key(1)).addColumn(G, toBytes("~last"), Q));
      moveWideRow();
      scanner.forEach(part -> cells.addAll(part.listCells()));
    }

    assertThat(cells).isEqualTo(scan(scan).cells());
  }

  @Test
  void aStreamedRowThatCanNoLongerShowOneInstantEndsItsScan() throws IOException {
    putWideRow(F, G);

    try (ResultScanner scanner = table.getScanner(new Scan().setBatch(700))) {
      byte[] first = CellUtil.cloneQualifier(scanner.next().rawCells()[0]);
      table.put(new Put(key(1)).addColumn(F, first, Q).addColumn(G, toBytes("~last"), Q));
      moveWideRow();

      assertThatThrownBy(() -> scanner.next(100))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("has changed in the part that was returned");
    }
  }

  private void moveWideRow() throws IOException {
    Admin admin = cluster.connection.getAdmin();
    admin.move(admin.getRegions(table.getName()).get(0).getRegionName());
  }

  @Test
  void cellsThatAFilterReplacesAreKeyValues() throws IOException {
    table.put(new Put(key(1)).addColumn(F, Q, 7, Q));
    var expected = new KeyValue(key(1), F, Q, 7, new byte[0]);

    assertThat(scan(new Scan().setFilter(new KeyOnlyFilter())).cells())
        .singleElement()
        .isInstanceOf(KeyValue.class)
        .isEqualTo(expected);
    assertThat(table.get(new Get(key(1)).setFilter(new KeyOnlyFilter(true))).rawCells())
        .hasOnlyElementsOfType(KeyValue.class)
        .extracting(CellUtil::cloneValue)
        .containsExactly(toBytes(Q.length));
  }

  @Test
  void metricsCountTheRegionsThatAScanEntersEvenIfTheyAreEmpty() throws IOException {
    putRows(4);

    assertThat(regionsOf(new Scan().setCaching(1))).isEqualTo(3);
    assertThat(regionsOf(new Scan().setCaching(1).setReversed(true))).isEqualTo(3);
    assertThat(regionsOf(new Scan().setLimit(2))).isEqualTo(1);
    assertThat(regionsOf(new Scan().setLimit(3))).isEqualTo(2);
    assertThat(regionsOf(new Scan().setLimit(2).setReversed(true))).isEqualTo(2);
    assertThat(regionsOf(new Scan().withStartRow(key(2)).withStopRow(key(7_000)))).isEqualTo(1);
  }

  @Test
  void aFilterSeesAWideRowAsOneThoughItsLastPiecesHaveNothing() throws IOException {
    putWideRow(F);
    var early = new QualifierFilter(CompareOperator.LESS, new BinaryComparator(key(900)));

    Scanned found =
        scan(new Scan().setFilter(early).setAllowPartialResults(true).setMaxResultSize(1 << 20));

    assertThat(found.results()).hasSizeGreaterThan(2);
    assertThat(Result.createCompleteResult(found.results()).size()).isEqualTo(900);
    assertThat(found.metrics().countOfRowsScanned).hasValue(1);
  }

  @Test
  void aFamilyThatWasAddedLaterStillComesInTheOrderOfItsName() throws IOException {
    byte[] first = toBytes("a");
    cluster
        .connection
        .getAdmin()
        .addColumnFamily(table.getName(), ColumnFamilyDescriptorBuilder.of(first));
    putWideRow(first, G);

    assertThat(scan(new Scan().setBatch(500)).cells())
        .hasSize(2 * WIDE)
        .isSortedAccordingTo(CellComparator.getInstance());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 256, Integer.MAX_VALUE})
  void aScanIsWholeWhateverItsCaching(int caching) throws IOException {
    putRows(10_000);

    assertThat(scan(new Scan().setCaching(caching)).keys())
        .isEqualTo(IntStream.range(0, 10_000).boxed().toList());
    assertThat(scan(new Scan().setCaching(caching).setLimit(5).setReversed(true)).keys())
        .containsExactly(9_999, 9_998, 9_997, 9_996, 9_995);
  }

  @Test
  void aFiltersHintsBecomeSeeks() throws IOException {
    putRows(10_000);
    var fuzzy =
        new FuzzyRowFilter(List.of(new Pair<>(toBytes("00?500"), new byte[] {0, 0, 1, 0, 0, 0})));

    Scanned found = scan(new Scan().setFilter(fuzzy));

    assertThat(found.keys())
        .isEqualTo(IntStream.range(0, 10).map(i -> 1_000 * i + 500).boxed().toList());
    assertThat(found.metrics().countOfRowsScanned).hasValueLessThan(1_000);
  }

  @Test
  void serversTestAColumnsValue() throws IOException {
    putRows(10_000);

    Scanned found =
        scan(
            new Scan()
                .setFilter(
                    new SingleColumnValueFilter(F, Q, CompareOperator.EQUAL, toBytes(8_765))));

    assertThat(found.keys()).containsExactly(8_765);
    assertThat(found.metrics().countOfRowsScanned).hasValue(1);
  }

  /** HBase 2.6.4 gives this answer. */
  @Test
  void aCellBeforeOneRangeLetsAnotherSeekPastWhatAFilterWouldCount() throws IOException {
    for (String qualifier : List.of("a", "n", "p", "pa")) {
      table.put(new Put(key(1)).addColumn(F, toBytes(qualifier), Q));
    }
    var filters =
        new FilterList(
            new ColumnRangeFilter(toBytes("n"), true, Q, true),
            new ColumnPaginationFilter(1, 1),
            new ColumnPrefixFilter(toBytes("p")));

    assertThat(scan(new Scan().setFilter(filters)).cells())
        .extracting(it -> Bytes.toString(CellUtil.cloneQualifier(it)))
        .containsExactly("pa");
  }

  @Test
  void aScanThatAFlushWouldEmptyInHBaseIsRefused() throws IOException {
    putRows(30);
    Scan scan =
        new Scan()
            .addColumn(F, Q)
            .setFilter(
                new WhileMatchFilter(
                    new RowFilter(CompareOperator.EQUAL, new RegexStringComparator("^00000"))));

    assertThatThrownBy(() -> scan(scan)).hasMessageContaining("rejects the start key");
    assertThat(scan(scan.withStartRow(toBytes("00000"))).keys()).hasSize(10);
  }

  private void putRows(int count) throws IOException {
    table.put(
        IntStream.range(0, count)
            .mapToObj(i -> new Put(key(i)).addColumn(F, Q, toBytes(i)))
            .toList());
  }

  /** It has 12 MB in each family, which is several replies. */
  private void putWideRow(byte[]... families) throws IOException {
    for (byte[] family : families) {
      table.put(
          IntStream.range(0, WIDE)
              .mapToObj(i -> new Put(key(1)).addColumn(family, key(i), new byte[4_000]))
              .toList());
    }
  }

  private long regionsOf(Scan scan) throws IOException {
    return scan(scan).metrics().countOfRegions.get();
  }

  private Scanned scan(Scan scan) throws IOException {
    try (ResultScanner scanner = table.getScanner(scan.setScanMetricsEnabled(true))) {
      var results = new ArrayList<Result>();
      scanner.forEach(results::add);
      return new Scanned(results, scanner.getScanMetrics());
    }
  }
}
