package io.refloat.hbase.differential;

import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.hbase.HBaseApiCluster;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Operation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Makes the same random requests of a real HBase and of Refloat, by our blocking and asynchronous
 * APIs in turn. HBase has one region, and is compacted between a row's writes. For other seeds,
 * give {@code -Dseeds=FIRST-LAST}.
 */
class SameAnswersAsHBaseTest {
  private static final int ROUNDS = 8;
  private static final int READS_OF_A_ROUND = 400;

  @SuppressWarnings("NullAway.Init")
  private static RealHBase hbase;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    hbase = new RealHBase(folder);
  }

  @AfterAll
  static void stop() throws IOException {
    hbase.close();
  }

  static LongStream seeds() {
    long[] ends =
        Arrays.stream(System.getProperty("seeds", "1-3").split("-", -1))
            .mapToLong(Long::parseLong)
            .toArray();
    return LongStream.rangeClosed(ends[0], ends[ends.length - 1]);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyAnswerIsTheSame(long seed) throws Exception {
    var dice = new Dice(seed);
    var both = new BothStores(TableName.valueOf("seed" + seed));
    for (int round = 0; round < ROUNDS; round++) {
      for (String row : Dice.ROWS) {
        var writes = new RandomWrites(dice, toBytes(row));
        Get whole = new Get(toBytes(row)).readAllVersions();
        String before = Answers.from(both.ours, whole);
        Object write = round % 4 == 0 ? writes.put(30) : writes.any();
        both.ask(write);
        assertThat(Answers.from(both.ours, whole))
            .as(() -> "what is left of\n%s\nby %s".formatted(before, describe(write)))
            .isEqualTo(Answers.from(both.theirs, whole));
      }
      hbase.compact(both.theirs);
      for (int i = 0; i < READS_OF_A_ROUND; i++) {
        both.ask(new RandomReads(dice).any());
      }
    }

    assertThat(both.differences.stream().limit(8))
        .as("%d differences", both.differences.size())
        .isEmpty();
    assertThat(both.withCells).as("answers with cells").isGreaterThan(both.asked / 3);
    assertThat(both.unanswered)
        .as("requests that HBase failed or we refused")
        .isLessThan(both.asked / 30);
  }

  /**
   * HBase reads its clock once for a check's puts and again for its increments. So it gives them
   * one timestamp or two, as its clock happens to tick. Ours is always the first of these answers.
   */
  @Test
  void aCheckedPutAndIncrementShareATimestampAsHBasesDoUnlessItsClockTicks() throws Exception {
    var both = new BothStores(TableName.valueOf("tick"));
    var theirs = new HashSet<Integer>();
    Closeable ticking = hbase.letClockTick();
    try (ticking) {
      for (int i = 0; theirs.size() < 2 && i < 20_000; i++) {
        theirs.add(versionsLeftByACheckedPutAndIncrement(both.theirs, i));
      }
    }

    assertThat(theirs).containsExactlyInAnyOrder(1, 2);
    for (int i = -300; i < 0; i++) {
      assertThat(versionsLeftByACheckedPutAndIncrement(both.theirs, i)).isEqualTo(1);
      assertThat(versionsLeftByACheckedPutAndIncrement(both.ours, i)).isEqualTo(1);
    }
  }

  private static int versionsLeftByACheckedPutAndIncrement(Table table, int number)
      throws IOException {
    byte[] row = toBytes(number);
    byte[] family = toBytes(Dice.FAMILIES.get(2));
    var putAndIncrement =
        RowMutations.of(
            List.of(
                new Put(row).addColumn(family, row, toBytes(1L)),
                new Increment(row).addColumn(family, row, 1)));
    table.checkAndMutate(
        CheckAndMutate.newBuilder(row).ifNotExists(family, row).build(putAndIncrement));
    return table.get(new Get(row).readAllVersions()).size();
  }

  private static final class BothStores {
    final Table theirs;
    final Table ours;
    final AsyncTable<?> oursAsync;
    final List<String> differences = new ArrayList<>();
    int asked;
    int withCells;
    int unanswered;

    BothStores(TableName name) throws IOException {
      theirs = create(hbase.connection, name);
      ours = create(HBaseApiCluster.shared().connection, name, toBytes("i10"), toBytes("j333"));
      oursAsync = HBaseApiCluster.shared().async.getTable(name);
    }

    /** Where a filter throws in HBase, we may have had no need to show it that cell. */
    void ask(Object request) throws InterruptedException {
      String expected = Answers.from(theirs, request);
      String actual =
          ++asked % 2 == 0 ? Answers.from(ours, request) : Answers.from(oursAsync, request);
      withCells += expected.contains("@") ? 1 : 0;
      if (expected.startsWith(Answers.FAILED) || actual.contains("Refloat does not support")) {
        unanswered++;
      } else if (!expected.equals(actual)) {
        differences.add(
            "%n%s%nHBase:%n%s%nRefloat:%n%s%n".formatted(describe(request), expected, actual));
      }
    }
  }

  private static Table create(Connection connection, TableName name, byte[]... splits)
      throws IOException {
    var table = TableDescriptorBuilder.newBuilder(name);
    for (int i = 0; i < Dice.FAMILIES.size(); i++) {
      table.setColumnFamily(
          ColumnFamilyDescriptorBuilder.newBuilder(toBytes(Dice.FAMILIES.get(i)))
              .setMaxVersions(i + 1)
              .build());
    }
    connection.getAdmin().createTable(table.build(), splits);
    return connection.getTable(name);
  }

  private static String describe(Object request) {
    if (request instanceof List<?> actions) {
      return actions.stream().map(SameAnswersAsHBaseTest::describe).toList().toString();
    }
    if (request instanceof RowMutations several) {
      return "together " + describe(several.getMutations());
    }
    if (request instanceof CheckAndMutate check) {
      Object[] test = {
        check.getFilter(),
        check.getFamily(),
        check.getQualifier(),
        check.getCompareOp(),
        check.getValue(),
        check.getTimeRange()
      };
      return "if " + Arrays.deepToString(test) + " then " + describe(check.getAction());
    }
    Object times =
        request instanceof Increment it
            ? it.getTimeRange()
            : request instanceof Append it ? it.getTimeRange() : "";
    return request.getClass().getSimpleName() + ((Operation) request).toMap(100) + times;
  }
}
