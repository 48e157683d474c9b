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
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.filter.BinaryComparator;
import org.apache.hadoop.hbase.filter.ValueFilter;
import org.apache.hadoop.hbase.regionserver.NoSuchColumnFamilyException;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;

/** What the comparison with HBase cannot show: refusals, sizes, and several callers at once. */
class TableTest {
  private static final byte[] ROW = toBytes("row");
  private static final byte[] MISSING = toBytes("missing");

  private final HBaseApiCluster cluster = HBaseApiCluster.shared();
  private final Table table = cluster.newTable(1_000, key(5_000));

  @Test
  void failuresAreThoseOfHBase() throws IOException {
    Table absent = cluster.connection.getTable(TableName.valueOf("absent"));

    assertThatThrownBy(() -> absent.get(new Get(ROW))).isInstanceOf(TableNotFoundException.class);
    assertThatThrownBy(() -> table.get(new Get(ROW).addFamily(MISSING)))
        .isInstanceOf(NoSuchColumnFamilyException.class);
    assertThatThrownBy(() -> table.put(new Put(ROW).addColumn(MISSING, Q, Q)))
        .isInstanceOf(NoSuchColumnFamilyException.class);
    assertThatThrownBy(
            () -> table.mutateRow(RowMutations.of(List.of(new Delete(ROW).addFamily(MISSING)))))
        .isInstanceOfSatisfying(
            RetriesExhaustedWithDetailsException.class,
            it -> assertThat(it.getCause(0)).isInstanceOf(NoSuchColumnFamilyException.class));
    assertThatThrownBy(() -> table.put(new Put(ROW))).isInstanceOf(IllegalArgumentException.class);
    cluster.connection.getAdmin().disableTable(table.getName());
    assertThatThrownBy(() -> table.get(new Get(ROW))).isInstanceOf(TableNotEnabledException.class);
  }

  @Test
  void anIncrementBeneathAVersionInTheFutureAnswersWithItsStoredTimestamp() throws IOException {
    long future = System.currentTimeMillis() + 86_400_000;
    for (int i = 0; i < 50; i++) {
      byte[] row = key(i);
      table.put(new Put(row).addColumn(F, Q, 5, toBytes(1L)).addColumn(F, Q, future, toBytes(7L)));

      var answer = table.increment(new Increment(row).addColumn(F, Q, 1).setTimeRange(0, 10));

      var stored = table.get(new Get(row).setTimeRange(6, future));
      assertThat(Bytes.toLong(stored.value())).isEqualTo(2);
      assertThat(answer.rawCells()[0].getTimestamp())
          .isEqualTo(stored.rawCells()[0].getTimestamp());
    }
  }

  @Test
  void whatCannotBeGivenHBasesAnswerIsRefusedAndChangesNothing() throws IOException {
    Table meta = cluster.connection.getTable(TableName.META_TABLE_NAME);

    for (Callable<?> request :
        List.<Callable<?>>of(
            () -> table.increment(new Increment(ROW).addColumn(F, Q, 1).setTTL(1_000)),
            () -> table.getScanner(new Scan().setRaw(true)).next(),
            () -> meta.get(new Get(ROW)))) {
      assertThatThrownBy(request::call)
          .isInstanceOf(DoNotRetryIOException.class)
          .hasMessageStartingWith("Refloat does not support");
    }
    assertThat(table.exists(new Get(ROW))).isFalse();
  }

  @Test
  void aConnectionNamesTheSettingThatItLacksAndIsOfNoUseOnceClosed() throws IOException {
    Configuration settings = cluster.settings();
    Connection closed = new RefloatConnection(settings);
    closed.close();
    settings.unset("refloat.cluster");

    assertThatThrownBy(() -> new RefloatConnection(settings))
        .hasMessageContaining("set refloat.cluster");
    assertThatThrownBy(() -> closed.getTable(table.getName()).get(new Get(ROW)))
        .isInstanceOf(DoNotRetryIOException.class)
        .hasMessageContaining("closed");
  }

  @Test
  void eachActionOfABatchSucceedsOrFailsAlone() throws IOException {
    List<Row> actions =
        List.of(
            new Put(ROW).addColumn(F, Q, toBytes("a")),
            new Put(ROW).addColumn(MISSING, Q, Q),
            new Append(ROW).addColumn(F, Q, toBytes("b")),
            new Get(new byte[5_000]),
            new Get(ROW));
    var results = new Object[actions.size()];

    assertThatThrownBy(() -> table.batch(actions, results))
        .isInstanceOfSatisfying(
            RetriesExhaustedWithDetailsException.class,
            it ->
                assertThat(List.of(it.getRow(0), it.getRow(1)))
                    .containsExactly(actions.get(1), actions.get(3)));

    assertThat(results[0]).isSameAs(Result.EMPTY_RESULT);
    assertThat(results[1]).isInstanceOf(NoSuchColumnFamilyException.class);
    assertThat(((Result) results[2]).value()).asString().isEqualTo("ab");
    assertThat(results[3]).isInstanceOf(DoNotRetryIOException.class);
    assertThat(((Result) results[4]).value()).asString().isEqualTo("ab");
  }

  @Test
  void aListOfDeletesIsLeftWithThoseThatFailed() {
    Delete bad = new Delete(key(2)).addFamily(MISSING);
    var deletes = new ArrayList<>(List.of(new Delete(key(1)), bad, new Delete(key(3))));

    assertThatThrownBy(() -> table.delete(deletes))
        .isInstanceOf(RetriesExhaustedWithDetailsException.class);

    assertThat(deletes).containsExactly(bad);
  }

  @Test
  void aBatchOfSeveralPartsKeepsEachRowsOrder() throws IOException {
    table.put(
        IntStream.range(0, 30_000)
            .mapToObj(i -> new Put(key(i % 10_000)).addColumn(F, Q, toBytes(i)))
            .toList());

    Result[] rows = table.get(IntStream.range(0, 10_000).mapToObj(i -> new Get(key(i))).toList());

    assertThat(Arrays.stream(rows).mapToInt(it -> Bytes.toInt(it.value())).toArray())
        .isEqualTo(IntStream.range(20_000, 30_000).toArray());
  }

  @Test
  void anAppendReturnsAValueThatIsTooLargeForServersToRemember() throws IOException {
    table.put(new Put(ROW).addColumn(F, Q, new byte[1 << 20]));

    assertThat(table.append(new Append(ROW).addColumn(F, Q, Q)).value()).hasSize((1 << 20) + 1);
    assertThat(table.get(new Get(ROW)).value()).hasSize((1 << 20) + 1);
  }

  @Test
  void concurrentIncrementsEachAddAVersion() throws Exception {
    inFourThreads(50, () -> table.incrementColumnValue(ROW, F, Q, 1));

    Result row = table.get(new Get(ROW).readAllVersions());
    assertThat(Bytes.toLong(row.value())).isEqualTo(200);
    assertThat(row.size()).isEqualTo(200);
  }

  /** Such a check is made on a row that has been read, and so is an increment with a range. */
  @Test
  void whatDependsOnAReadIsAtomic() throws Exception {
    var below = new ValueFilter(CompareOperator.LESS, new BinaryComparator(toBytes(70L)));

    inFourThreads(
        25,
        () ->
            table.increment(
                new Increment(key(2)).addColumn(G, Q, 1).setTimeRange(1, Long.MAX_VALUE)));
    Table single = cluster.newTable(1);
    single.put(new Put(ROW).addColumn(G, Q, toBytes(0L)));
    inFourThreads(
        25,
        () ->
            single.checkAndMutate(
                CheckAndMutate.newBuilder(ROW)
                    .ifMatches(below)
                    .build(new Increment(ROW).addColumn(G, Q, 1))));

    assertThat(Bytes.toLong(table.get(new Get(key(2))).value())).isEqualTo(100);
    assertThat(Bytes.toLong(single.get(new Get(ROW)).value())).isEqualTo(70);
  }

  private static void inFourThreads(int timesEach, Callable<?> work) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(4);
    try {
      Callable<Object> task = work::call;
      for (Future<Object> done : threads.invokeAll(Collections.nCopies(4 * timesEach, task))) {
        done.get();
      }
    } finally {
      threads.shutdown();
    }
  }
}
