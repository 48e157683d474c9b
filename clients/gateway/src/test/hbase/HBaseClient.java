import static org.apache.hadoop.hbase.util.Bytes.toBytes;

import com.google.cloud.bigtable.hbase.BigtableConfiguration;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.*;
import org.apache.hadoop.hbase.filter.*;
import org.apache.hadoop.hbase.io.TimeRange;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * HBase's API, unchanged, against the address in the property {@code gateway}. With the argument
 * {@code features} it tries tables, writes, reads and filters, and with {@code odd-scans} those
 * that the library gets wrong. With {@code altered} it makes one request that the library alters, and with {@code overwrite} it replaces a cell. Otherwise it plays its
 * part in RackLossTest.
 */
static final PrintStream toTest = takeStandardOutput();

static final byte[] F = toBytes("f");

static final byte[] G = toBytes("g");
static final byte[] Q = toBytes("q");

volatile boolean struck;

/** Hadoop logs there from its first use on, and the test expects only the lines of this program. */
static PrintStream takeStandardOutput() {
  PrintStream out = System.out;
  System.setOut(System.err);
  return out;
}

void main(String[] arguments) throws Exception {
  var settings = BigtableConfiguration.configure("p", "i");
  // Version 2.2.0 fails to start if BIGTABLE_EMULATOR_HOST is set, whatever server is there.
  settings.set("google.bigtable.emulator.endpoint.host", System.getProperty("gateway"));
  settings.set("google.bigtable.enable.client.side.metrics", "false");
  settings.set("google.bigtable.custom.user.agent", System.getProperty("agent"));
  try (Connection connection = BigtableConfiguration.connect(settings)) {
    if (arguments[0].equals("features")) {
      features(connection);
    } else if (arguments[0].equals("odd-scans")) {
      oddScans(connection);
    } else if (arguments[0].equals("altered")) {
      altered(connection, arguments[1]);
    } else if (arguments[0].equals("overwrite")) {
      Table table = connection.getTable(TableName.valueOf("micros"));
      long shown = table.get(new Get(Q)).rawCells()[0].getTimestamp();
      table.put(new Put(Q).addColumn(F, Q, shown, toBytes("new")));
    } else {
      rackLoss(connection, Integer.parseInt(arguments[1]));
    }
  } catch (Throwable failure) {
    failure.printStackTrace();
    System.exit(1);
  }
  System.exit(0);
}

void features(Connection connection) throws Exception {
  TableName name = TableName.valueOf("hbase");
  Admin admin = connection.getAdmin();
  var threeVersions = ColumnFamilyDescriptorBuilder.newBuilder(F).setMaxVersions(3).build();
  admin.createTable(
      TableDescriptorBuilder.newBuilder(name).setColumnFamily(threeVersions).build(),
      new byte[][] {toBytes("m")});
  admin.addColumnFamily(
      name,
      ColumnFamilyDescriptorBuilder.newBuilder(G).setTimeToLive(3600).setMaxVersions(1).build());
  expect(3, admin.getDescriptor(name).getColumnFamily(F).getMaxVersions());
  expect(3600, admin.getDescriptor(name).getColumnFamily(G).getTimeToLive());
  expect(true, List.of(admin.listTableNames()).contains(name));
  expect(2, connection.getRegionLocator(name).getStartKeys().length);

  try (BufferedMutator mutator = connection.getBufferedMutator(name)) {
    for (String key : List.of("a", "b", "c", "x1", "x2")) {
      mutator.mutate(new Put(toBytes(key)).addColumn(F, Q, toBytes("of " + key)));
    }
  }
  Table table = connection.getTable(name);
  scans(table);
  versions(table);
  atomicChanges(table);

  admin.deleteColumnFamily(name, G);
  admin.disableTable(name);
  admin.deleteTable(name);
  expect(false, admin.tableExists(name));
}

void scans(Table table) throws Exception {
  expect("[a, b, c, x1, x2]", keys(table, new Scan()));
  expect("[a, b, c, x1, x2]", keys(table, new Scan().setTimeRange(1, Long.MAX_VALUE)));
  expect(
      "[a, b, c, x1, x2]",
      keys(table, new Scan().setColumnFamilyTimeRange(F, 0, Long.MAX_VALUE - 1)));
  expect(0, table.get(List.<Get>of()).length);
  if (System.getProperty("agent").equals("test")) {
    expect("[x2, x1, c, b, a]", keys(table, new Scan().setReversed(true)));
    expect(
        "[x1, c]",
        keys(
            table,
            new Scan().setReversed(true).withStartRow(toBytes("x1")).withStopRow(toBytes("b"))));
  }
  expect(
      "[b, c]",
      keys(table, new Scan().withStartRow(toBytes("a"), false).withStopRow(toBytes("x1"))));
  expect("[x1]", keys(table, new Scan().setRowPrefixFilter(toBytes("x")).setLimit(1)));
  var notB = new SingleColumnValueFilter(F, Q, CompareOperator.NOT_EQUAL, toBytes("of b"));
  expect("[a, c, x1, x2]", keys(table, new Scan().setFilter(notB)));
  var ending = new RowFilter(CompareOperator.EQUAL, new RegexStringComparator(".2"));
  expect("[x2]", keys(table, new Scan().setFilter(new FilterList(ending, new KeyOnlyFilter()))));
  Result[] got = table.get(List.of(new Get(toBytes("x2")), new Get(toBytes("absent"))));
  expect("[of x2][]", values(got[0]) + values(got[1]));
}

void oddScans(Connection connection) throws Exception {
  TableName name = TableName.valueOf("odd-scans-" + ProcessHandle.current().pid());
  connection
      .getAdmin()
      .createTable(
          TableDescriptorBuilder.newBuilder(name)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(F))
              .build());
  Table table = connection.getTable(name);
  for (String key : List.of("a", "b")) {
    table.put(new Put(toBytes(key)).addColumn(F, Q, Q));
  }
  expectUnlessRefused("[b, a]", table, new Scan().setReversed(true));
  expectUnlessRefused("[]", table, new Scan().withStartRow(toBytes("b")).withStopRow(toBytes("b")));
  expectUnlessRefused(
      "[]", table, new Scan().withStopRow(toBytes("aa")).setFilter(new PrefixFilter(toBytes("b"))));
  expectUnlessRefused("[]", table, new Scan().setTimeRange(0, 0));
  expectUnlessRefused("[]", table, new Scan().setColumnFamilyTimeRange(F, 0, 0));
}

void altered(Connection connection, String request) throws Exception {
  TableName name = TableName.valueOf(request);
  var descriptor = TableDescriptorBuilder.newBuilder(name);
  for (byte[] family : List.of(F, G)) {
    descriptor.setColumnFamily(ColumnFamilyDescriptorBuilder.newBuilder(family).setMaxVersions(2).build());
  }
  connection.getAdmin().createTable(descriptor.build());
  Table table = connection.getTable(name);
  table.put(new Put(Q).addColumn(F, Q, 1, Q).addColumn(F, Q, 2, Q).addColumn(G, Q, 1, new byte[0]));
  Get get = new Get(Q);
  switch (request) {
    case "prefixes" -> prefixes(table);
    case "get-outside-ranges" -> expect("[]", stamps(table, get.setFilter(rowsBeforeQ())));
    case "get-while" -> expect("[]", stamps(table, get.setFilter(new WhileMatchFilter(valueLike("x")))));
    case "while-in-ranges" -> {
      expectRefusal("WhileMatchFilter", () -> keys(table, new Scan().setFilter(new WhileMatchFilter(rowsBeforeQ()))));
      table.put(new Put(F).addColumn(F, Q, Q));
      expect("[f]", keys(table, new Scan().setFilter(new FilterList(rowsBeforeQ(), new WhileMatchFilter(valueLike("q"))))));
    }
    case "while-in-ranges-or" -> {
      var either = anyOf(rowsBeforeQ(), new PrefixFilter(F));
      expectRefusal("WhileMatchFilter", () -> keys(table, new Scan().setFilter(new WhileMatchFilter(either))));
      table.put(new Put(F).addColumn(F, Q, Q));
      expect("[f]", keys(table, new Scan().setFilter(new FilterList(either, new WhileMatchFilter(valueLike("q"))))));
    }
    case "while-amid-row" -> expect("[q]", keys(table, new Scan().setFilter(new WhileMatchFilter(new FirstKeyOnlyFilter()))));
    case "page-or" -> expect("[q]", keys(table, new Scan().setFilter(anyOf(new PageFilter(1), new PrefixFilter(F), new PrefixFilter(G)))));
    case "two-pages" -> {
      table.put(new Put(G).addColumn(F, Q, Q));
      expect("[g]", keys(table, new Scan().setFilter(new FilterList(new PageFilter(1), new PageFilter(3)))));
    }
    case "exclude-elsewhere" -> expect("[q]", keys(table, new Scan().addFamily(F).setFilter(new SingleColumnValueExcludeFilter(G, Q, CompareOperator.EQUAL, Q))));
    case "up-to-empty" -> expect("[]", stamps(table, get.addFamily(F).setFilter(new ColumnRangeFilter(Q, true, new byte[0], true))));
    case "after-empty" -> {
      table.put(new Put(Q).addColumn(F, new byte[0], 3, Q));
      expect("[f2]", stamps(table, get.addFamily(F).setFilter(new ColumnRangeFilter(new byte[0], false, Q, true))));
    }
    case "keys-only" -> {
      expect(2, table.get(get.setFilter(new KeyOnlyFilter())).size());
      expect(2, table.get(get.addFamily(F).readAllVersions()).size());
    }
    case "family-range" -> familyRanges(table);
    case "family-range-unnamed" -> expect(2, table.get(get.setColumnFamilyTimeRange(F, 1, 3)).size());
    case "older-versions" -> olderVersions(table);
    case "keys-and-values" -> keysAndValues(table);
    case "patterns" -> patterns(table);
    case "ranges-or" -> rangesOr(table);
    case "check-in-time" -> checksInTime(table);
    case "empty-value" -> checksForEmpty(table);
    case "no-timestamps" -> expect(0, table.get(get.setFilter(new TimestampsFilter(List.of()))).size());
    case "family-range-of-all" -> expect(3, table.get(get.readAllVersions().setColumnFamilyTimeRange(F, 1, 3)).size());
    case "offset" -> expect(0, table.get(get.setRowOffsetPerColumnFamily(1)).size());
    case "or-keys-only" -> {
      var either = new FilterList(FilterList.Operator.MUST_PASS_ONE, new ColumnPrefixFilter(Q), new KeyOnlyFilter());
      expect(0, table.get(get.setFilter(either)).value().length);
    }
    case "or-first-key" -> alternativesToCounting(table);
    case "seek-past" -> {
      table.put(new Put(Q).addColumn(F, Q, 2, G).addColumn(F, toBytes("r"), 1, Q));
      var older = new SingleColumnValueFilter(F, Q, CompareOperator.EQUAL, Q);
      older.setLatestVersionOnly(false);
      var both = new FilterList(older, new ColumnRangeFilter(toBytes("r"), true, null, false));
      expect("[]", keys(table, new Scan().addFamily(F).setFilter(both)));
    }
    case "append-in-time" -> expect("[g]", values(table.append(new Append(Q).setTimeRange(5, 9).addColumn(F, Q, G))));
    case "limit-and-page" -> {
      table.put(new Put(G).addColumn(F, Q, Q));
      expect("[g]", keys(table, new Scan().setLimit(1).setFilter(new PageFilter(5))));
    }
    case "flags" -> {
      var anyCase = new RegexStringComparator("Q", Pattern.CASE_INSENSITIVE);
      expect(1, table.get(get.setFilter(new ValueFilter(CompareOperator.EQUAL, anyCase))).size());
    }
    default -> throw new IllegalArgumentException(request);
  }
}

void familyRanges(Table table) throws Exception {
  Callable<Get> both = () -> new Get(Q).addFamily(F).addFamily(G);
  expect("[f2, g1]", stamps(table, both.call().setColumnFamilyTimeRange(F, 1, 3)));
  expect("[f1, g1]", stamps(table, both.call().setColumnFamilyTimeRange(F, 0, 2)));
  expect("[f2, g1]", stamps(table, both.call().setColumnFamilyTimeRange(F, 2, 9).readAllVersions()));
  expect("[f1]", stamps(table, both.call().setColumnFamilyTimeRange(F, 0, 2).setTimeRange(2, 9)));
  expect("[f1, g1]", stamps(table, new Get(Q).setColumnFamilyTimeRange(F, 0, 2).setColumnFamilyTimeRange(G, 0, 9)));
  expectRefusal("addFamily", () -> table.get(new Get(Q).setColumnFamilyTimeRange(F, 1, 3)));
  var family = new FamilyFilter(CompareOperator.EQUAL, new BinaryComparator(F));
  expect("[f1]", stamps(table, new Get(Q).setFilter(new FilterList(family, new TimestampsFilter(List.of(1L))))));
}

void olderVersions(Table table) throws Exception {
  expect("[f1, g1]", stamps(table, new Get(Q).setFilter(new TimestampsFilter(List.of(1L)))));
  expect("[f2, g1]", stamps(table, new Get(Q).setFilter(new TimestampsFilter(List.of(1L, 2L)))));
  table.put(new Put(Q).addColumn(F, Q, 2, G));
  expect("[f1]", stamps(table, new Get(Q).setFilter(valueLike("q"))));
  expect("[f1]", stamps(table, new Get(Q).addColumn(F, Q).setTimeRange(1, 9).setFilter(valueLike("q"))));
  expect("[f2, f1]", stamps(table, new Get(Q).readVersions(2).setFilter(anyOf(valueLike("."), valueLike("g")))));
  var older = new SingleColumnValueFilter(F, Q, CompareOperator.EQUAL, Q);
  expect("[]", stamps(table, new Get(Q).setFilter(older)));
  older.setLatestVersionOnly(false);
  expect("[f2, g1]", stamps(table, new Get(Q).setFilter(older)));
}

void alternativesToCounting(Table table) throws Exception {
  table.put(new Put(Q).addColumn(F, Q, 2, G).addColumn(G, Q, 2, G));
  var oldest = new TimestampsFilter(List.of(1L));
  expect("[f2, g1]", stamps(table, new Get(Q).setFilter(anyOf(new FirstKeyOnlyFilter(), oldest))));
  expect("[f1, g2]", stamps(table, new Get(Q).setFilter(anyOf(new ColumnPaginationFilter(1, 1), oldest))));
  var older = new SingleColumnValueFilter(F, Q, CompareOperator.EQUAL, Q);
  older.setLatestVersionOnly(false);
  expect("[f2, g2]", stamps(table, new Get(Q).setFilter(anyOf(new FirstKeyOnlyFilter(), older))));
}

void keysAndValues(Table table) throws Exception {
  var equal = new SingleColumnValueFilter(F, Q, CompareOperator.EQUAL, Q);
  var other = new SingleColumnValueFilter(F, Q, CompareOperator.NOT_EQUAL, Q);
  expect("[, ]", values(table.get(new Get(Q).setFilter(new FilterList(new KeyOnlyFilter(), equal)))));
  expect("[]", keys(table, new Scan().setFilter(new FilterList(new KeyOnlyFilter(), other))));
  var inner = new FilterList(new KeyOnlyFilter(), new ColumnPrefixFilter(Q));
  expect("[f2]", stamps(table, new Get(Q).setFilter(new FilterList(inner, valueLike("q")))));
  expectRefusal("KeyOnlyFilter", () -> table.get(new Get(Q).setFilter(new FilterList(anyOf(inner, other), equal))));
}

void patterns(Table table) throws Exception {
  byte[] text = toBytes("an error\nor two");
  table.put(new Put(text).addColumn(F, text, text));
  for (String pattern : List.of("error|Warn", "Warn|error", "error.or", "^an|^x", "(?i)ERROR")) {
    var like = new RegexStringComparator(pattern);
    for (var filter : List.of(valueLike(pattern), new RowFilter(CompareOperator.EQUAL, like), new QualifierFilter(CompareOperator.EQUAL, like))) {
      expect(1, table.get(new Get(text).setFilter(filter)).size());
    }
  }
  var families = new FamilyFilter(CompareOperator.EQUAL, new RegexStringComparator("x|g"));
  expect("[g1]", stamps(table, new Get(Q).setFilter(families)));
  expect(0, table.get(new Get(text).setFilter(valueLike("^error|error$"))).size());
}

void rangesOr(Table table) throws Exception {
  var ranges = new MultiRowRangeFilter(new ArrayList<>(List.of(new MultiRowRangeFilter.RowRange(F, true, G, false))));
  expectRefusal("MultiRowRangeFilter", () -> keys(table, new Scan().setFilter(anyOf(ranges, valueLike("x")))));
  var within = new FilterList(ranges, valueLike("q"));
  expectRefusal("MultiRowRangeFilter", () -> keys(table, new Scan().setFilter(anyOf(within, valueLike("x")))));
  expect("[q]", keys(table, new Scan().setFilter(anyOf(ranges, new PrefixFilter(Q)))));
  expect("[]", keys(table, new Scan().setFilter(within)));
  expect("[q]", keys(table, new Scan().addFamily(F).setFilter(new WhileMatchFilter(valueLike("q")))));
}

void checksInTime(Table table) throws Exception {
  table.put(new Put(Q).addColumn(F, Q, 2, G));
  Put put = new Put(Q).addColumn(G, G, G);
  expect(false, table.checkAndMutate(Q, F).qualifier(Q).timeRange(TimeRange.between(0, 2)).ifNotExists().thenPut(put));
  expect(true, table.checkAndMutate(Q, F).qualifier(Q).timeRange(TimeRange.between(3, 9)).ifNotExists().thenPut(put));
  expect(true, table.checkAndMutate(Q, F).qualifier(Q).timeRange(TimeRange.between(0, 2)).ifEquals(Q).thenPut(put));
  expect(false, table.checkAndMutate(Q, F).qualifier(Q).timeRange(TimeRange.between(0, 9)).ifEquals(Q).thenPut(put));
  expect(false, table.checkAndMutate(Q, F).qualifier(Q).ifEquals(Q).thenPut(put));
}

void checksForEmpty(Table table) throws Exception {
  expect(false, table.checkAndMutate(Q, F).qualifier(Q).ifEquals(new byte[0]).thenDelete(new Delete(Q)));
  expect(false, table.checkAndMutate(Q, G).qualifier(Q).ifMatches(CompareOperator.NOT_EQUAL, new byte[0]).thenDelete(new Delete(Q)));
  expect(true, table.checkAndMutate(Q, G).qualifier(Q).ifEquals(new byte[0]).thenDelete(new Delete(Q)));
}

MultiRowRangeFilter rowsBeforeQ() {
  return new MultiRowRangeFilter(new ArrayList<>(List.of(new MultiRowRangeFilter.RowRange(F, true, G, false))));
}

ValueFilter valueLike(String pattern) {
  return new ValueFilter(CompareOperator.EQUAL, new RegexStringComparator(pattern));
}

FilterList anyOf(org.apache.hadoop.hbase.filter.Filter... filters) {
  return new FilterList(FilterList.Operator.MUST_PASS_ONE, filters);
}

/** Each cell as its family and timestamp. */
String stamps(Table table, Get get) throws Exception {
  Result row = table.get(get);
  var cells = row.isEmpty() ? Stream.<org.apache.hadoop.hbase.Cell>of() : row.listCells().stream();
  return cells.map(it -> Bytes.toString(CellUtil.cloneFamily(it)) + it.getTimestamp()).toList().toString();
}

void expectRefusal(String words, Callable<?> request) {
  var trace = new StringWriter();
  try {
    trace.append("the answer " + request.call());
  } catch (Exception refusal) {
    refusal.printStackTrace(new PrintWriter(trace));
  }
  if (!trace.toString().matches("(?s).*INVALID_ARGUMENT[^\n]*" + words + ".*")) {
    throw new AssertionError("expected a refusal, but got " + trace);
  }
}

void prefixes(Table table) throws Exception {
  List<String> prefixes = List.of("a@b", "a@@", "a@{", "{é}", "\\@\0");
  for (String prefix : prefixes) {
    table.put(new Put(Q).addColumn(F, toBytes(prefix + "x"), toBytes(prefix)));
  }
  for (String prefix : prefixes) {
    byte[] bytes = toBytes(prefix);
    for (var filter : List.of(new ColumnPrefixFilter(bytes), new MultipleColumnPrefixFilter(new byte[][] {bytes, G}))) {
      expect("[" + prefix + "]", values(table.get(new Get(Q).setFilter(filter))));
    }
    expect("[" + prefix + "]", values(table.get(new Get(Q).addColumn(F, toBytes(prefix + "x")))));
  }
}

void expectUnlessRefused(String expected, Table table, Scan scan) {
  try {
    expect(expected, keys(table, scan));
  } catch (Exception refusal) {
    // That is no wrong answer.
  }
}

void versions(Table table) throws Exception {
  byte[] row = toBytes("versions");
  for (long millis = 1; millis <= 3; millis++) {
    table.put(new Put(row).addColumn(F, Q, millis, toBytes("v" + millis)));
  }
  expect("[v3]", values(table.get(new Get(row))));
  expect("[v2, v1]", values(table.get(new Get(row).readAllVersions().setTimeRange(1, 3))));
  table.delete(new Delete(row).addColumn(F, Q, 2));
  expect("[v3, v1]", values(table.get(new Get(row).readAllVersions())));
  table.delete(new Delete(row).addColumns(F, Q, 2));
  expect("[v3]", values(table.get(new Get(row).readAllVersions())));
  table.delete(new Delete(row));
  expect(false, table.exists(new Get(row)));
}

void atomicChanges(Table table) throws Exception {
  byte[] row = toBytes("a");
  expect(2L, table.incrementColumnValue(row, G, Q, 2));
  expect(5L, table.incrementColumnValue(row, G, Q, 3));
  expect("[of a!]", values(table.append(new Append(row).addColumn(F, Q, toBytes("!")))));
  Put put = new Put(row).addColumn(G, toBytes("found"), toBytes("yes"));
  expect(false, table.checkAndMutate(row, F).qualifier(Q).ifEquals(toBytes("of a")).thenPut(put));
  expect(false, table.checkAndMutate(row, F).qualifier(Q).ifNotExists().thenPut(put));
  expect(true, table.checkAndMutate(row, F).qualifier(Q).ifEquals(toBytes("of a!")).thenPut(put));
  table.mutateRow(RowMutations.of(List.of(new Delete(row).addColumns(G, Q))));
  expect("[of a!, yes]", values(table.get(new Get(row))));
}

/** The keys and values are those that RackLossTest describes. */
String keyOf(int number) {
  return "%d-%06d".formatted(number % 10, number);
}

void rackLoss(Connection connection, int rowCount) throws Exception {
  var writing = new FutureTask<>(() -> write(connection.getTable(TableName.valueOf("writes"))));
  new Thread(writing).start();
  int seen = 0;
  for (Result row : connection.getTable(TableName.valueOf("scanned")).getScanner(new Scan())) {
    String key = keyOf(seen % (rowCount / 10) * 10 + seen / (rowCount / 10));
    expect(key, Bytes.toString(row.getRow()));
    expect("[" + key.repeat(250) + "]", values(row));
    if (++seen == 10) {
      toTest.println("scanning");
      IO.readln();
      struck = true;
    }
  }
  expect(rowCount, seen);
  toTest.println("wrote " + writing.get());
}

int write(Table table) throws Exception {
  int written = 0;
  for (int afterwards = 0; afterwards < 30; written++, afterwards += struck ? 1 : 0) {
    table.put(new Put(toBytes(keyOf(written) + "-hbase")).addColumn(F, Q, toBytes(keyOf(written))));
    byte[] counter = toBytes(written % 10 + "-hbase");
    expect(written / 10 + 1L, table.incrementColumnValue(counter, F, toBytes("n"), 1));
  }
  return written;
}

String keys(Table table, Scan scan) throws Exception {
  var keys = new ArrayList<String>();
  table.getScanner(scan).forEach(row -> keys.add(Bytes.toString(row.getRow())));
  return keys.toString();
}

String values(Result row) {
  var cells = row.isEmpty() ? Stream.<org.apache.hadoop.hbase.Cell>of() : row.listCells().stream();
  return cells.map(cell -> Bytes.toString(CellUtil.cloneValue(cell))).toList().toString();
}

void expect(Object expected, Object actual) {
  if (!expected.equals(actual)) {
    throw new AssertionError("expected " + expected + ", but got " + actual);
  }
}
