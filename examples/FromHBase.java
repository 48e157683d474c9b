import static io.refloat.client.OperationRequest.*;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.client.BulkLoad;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.protocol.table.Granularity;
import io.refloat.shaded.com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.RegionInfo;

/** Copies a table from HBase, or compares the two, region by region. See docs/using/from-hbase.md. */
public record FromHBase(
    Connection hbase, TableName source, RefloatClient refloat, String target, boolean inMillis) {
  private static final int BYTES_IN_FLIGHT = 1 << 20;

  /** Counts in milliseconds if the table stores those, since not all of them fit microseconds. */
  public FromHBase(Connection hbase, TableName source, RefloatClient refloat, String target) {
    this(
        hbase,
        source,
        refloat,
        target,
        refloat.admin().tables().stream()
            .filter(it -> it.name().equals(target))
            .allMatch(it -> it.granularity() == Granularity.ANY_MILLIS));
  }

  public static void main(String[] args) throws IOException {
    if (args.length != 4 || !List.of("copy", "compare").contains(args[0])) {
      System.err.println("usage: FromHBase copy|compare HBASE_TABLE REFLOAT_ADDRESS TABLE");
      System.exit(2);
    }
    boolean same;
    try (Connection hbase = ConnectionFactory.createConnection(settingsOfHBase());
        var admin = hbase.getAdmin();
        RefloatClient refloat = RefloatClient.connect(args[2])) {
      var tables = new FromHBase(hbase, TableName.valueOf(args[1]), refloat, args[3]);
      List<Family> families = tables.families(admin);
      List<ByteString> splits =
          admin.getRegions(tables.source).stream()
              .map(RegionInfo::getStartKey)
              .map(ByteString::copyFrom)
              .filter(key -> !key.isEmpty())
              .distinct()
              .sorted(ByteString.unsignedLexicographicalComparator())
              .toList();
      if (args[0].equals("copy")) {
        tables.copy(families, splits);
      }
      same = tables.compare(families, splits);
    }
    System.exit(same ? 0 : 1);
  }

  /** Those of hbase-site.xml. If they choose Refloat, it would be compared with itself. */
  static Configuration settingsOfHBase() {
    Configuration settings = HBaseConfiguration.create();
    Map.of(
            "hbase.client.connection.impl", "ConnectionImplementation",
            "hbase.client.registry.impl", "ZKConnectionRegistry")
        .forEach(
            (name, hbases) -> {
              if (settings.getTrimmed(name, "").startsWith("io.refloat.")) {
                settings.set(name, "org.apache.hadoop.hbase.client." + hbases);
              }
            });
    return settings;
  }

  private List<Family> families(org.apache.hadoop.hbase.client.Admin admin) throws IOException {
    var families = new ArrayList<Family>();
    for (var it : admin.getDescriptor(source).getColumnFamilies()) {
      int seconds = it.getTimeToLive() == HConstants.FOREVER ? 0 : it.getTimeToLive();
      if (seconds > 0 && it.getMinVersions() > 0) {
        System.err.println(it.getNameAsString() + " has MIN_VERSIONS, so it gets no limit on age");
        seconds = 0;
      }
      families.add(
          new Family(it.getNameAsString(), it.getMaxVersions(), Duration.ofSeconds(seconds)));
    }
    return families;
  }

  private void copy(List<Family> families, List<ByteString> splits) {
    if (exists(target)) {
      copyLive(splits);
      return;
    }
    refloat.admin().run(createTable(target, families, splits, Granularity.ANY_MILLIS));
    try (BulkLoad load = refloat.beginBulkLoad(target)) {
      load.commit(
          ranges(splits).parallelStream().flatMap(it -> stage(it, load.id()).stream()).toList());
    }
  }

  private boolean exists(String table) {
    return refloat.admin().tables().stream().anyMatch(it -> it.name().equals(table));
  }

  private void copyLive(List<ByteString> splits) {
    String notes = notesTable();
    if (!exists(notes)) {
      Granularity granularity = refloat.admin().table(target).granularity();
      refloat.admin().run(createTable(notes, familiesWithoutLimits(target), splits, granularity));
    }
    var missing = new ArrayList<>(familiesWithoutLimits(target));
    missing.removeAll(familiesWithoutLimits(notes));
    if (!missing.isEmpty()) {
      refloat.admin().run(alterTable(notes, missing, List.of()));
    }
    ranges(splits).parallelStream().forEach(this::fillIn);
    refloat.admin().run(dropTable(notes).purging());
  }

  private List<Family> familiesWithoutLimits(String table) {
    return refloat.admin().table(table).families().stream()
        .map(it -> new Family(it.name(), Integer.MAX_VALUE, Duration.ZERO))
        .toList();
  }

  /** Has the versions that a live copy may have put, and has yet to look for in HBase again. */
  private String notesTable() {
    return "from-hbase-" + refloat.admin().table(target).id();
  }

  /** On a large table, this is the task to give to Spark or MapReduce. */
  private List<Long> stage(Scan range, long load) {
    try (BulkLoad part = refloat.joinBulkLoad(load).inMillis()) {
      readHBase(range, part::put);
      return part.writeFiles();
    }
  }

  /**
   * For a table that others may be writing. A bulk load would replace a version that they have
   * written since HBase was read, so each is put only if the table has none at its timestamp.
   */
  private void fillIn(Scan range) {
    Table table = refloat.table(target).pinned();
    Table notes = refloat.table(notesTable()).pinned();
    // Their values may be outdated, so none is put. The scan below copies what HBase has now.
    List<Version> earlier = leftByAnEarlierCopy(notes, range);
    inHBase(earlier, false).forEach(it -> takeBack(table, it));
    forget(notes, earlier);

    var batch = new ArrayList<Version>();
    var bytes = new AtomicLong();
    readHBase(
        range,
        (row, cell) -> {
          batch.add(new Version(row, cell));
          int size = 256 + row.size() + 2 * cell.qualifier().size() + cell.value().size();
          if (bytes.addAndGet(size) > BYTES_IN_FLIGHT) {
            copyBatch(table, notes, batch);
            batch.clear();
            bytes.set(0);
          }
        });
    copyBatch(table, notes, batch);
  }

  private record Version(ByteString row, Cell cell) {}

  private RowChange put(Version version) {
    Cell cell = version.cell();
    return change(version.row()).put(cell.family(), cell.qualifier(), cell.timestamp(), cell.value());
  }

  private RowChange change(ByteString row) {
    return inMillis ? RowChange.of(row).inMillis() : RowChange.of(row);
  }

  private Cells allVersions() {
    return (inMillis ? Cells.NEWEST.inMillis() : Cells.NEWEST).versions(Integer.MAX_VALUE);
  }

  private long unitsInAMilli() {
    return inMillis ? 1 : 1_000;
  }

  private List<Version> leftByAnEarlierCopy(Table notes, Scan range) {
    return notes.scan(range.select(allVersions())).stream()
        .flatMap(row -> row.cells().stream().map(cell -> new Version(row.key(), cell)))
        .toList();
  }

  /**
   * Writers change HBase first. So if it still has a version after our put, any delete of that has
   * yet to reach Refloat. Likewise for a put, if HBase still lacks a version that we took back.
   */
  private void copyBatch(Table table, Table notes, List<Version> batch) {
    notes.writeAll(batch.stream().map(this::put).toList());
    for (List<Version> left = batch; !left.isEmpty(); ) {
      left.stream().map(it -> putIfAbsent(table, it)).toList().forEach(CompletableFuture::join);
      List<Version> deleted = inHBase(left, false);
      deleted.forEach(it -> takeBack(table, it));
      left = inHBase(deleted, true);
    }
    forget(notes, batch);
  }

  private static void forget(Table notes, List<Version> batch) {
    notes.writeAll(
        batch.stream().map(Version::row).distinct().map(it -> RowChange.of(it).deleteRow()).toList());
  }

  private CompletableFuture<?> putIfAbsent(Table table, Version version) {
    Cell cell = version.cell();
    long time = cell.timestamp();
    Cells same = allVersions().column(cell.family(), cell.qualifier()).between(time, time + 1);
    return table.writeAsync(put(version).onlyIfUnchanged(same, List.of()));
  }

  /** One version is deleted by writing its column again without it. */
  private void takeBack(Table table, Version version) {
    Cell cell = version.cell();
    Cells column = allVersions().column(cell.family(), cell.qualifier());
    while (true) {
      List<Cell> found = table.get(version.row(), column).map(Row::cells).orElse(List.of());
      RowChange change = change(version.row()).deleteColumn(cell.family(), cell.qualifier());
      found.stream()
          .filter(it -> !it.equals(cell))
          .forEach(it -> change.put(it.family(), it.qualifier(), it.timestamp(), it.value()));
      if (!found.contains(cell) || table.write(change.onlyIfUnchanged(column, found)).applied()) {
        return;
      }
    }
  }

  /** Those at whose timestamps HBase now has a version, or those at which it has none. */
  private List<Version> inHBase(List<Version> versions, boolean present) {
    var gets = new ArrayList<Get>();
    for (Version it : versions) {
      gets.add(
          new Get(it.row().toByteArray())
              .addColumn(it.cell().family().getBytes(UTF_8), it.cell().qualifier().toByteArray())
              .setTimestamp(it.cell().timestamp() / unitsInAMilli()));
    }
    try (var table = hbase.getTable(source)) {
      boolean[] exists = table.exists(gets);
      return IntStream.range(0, exists.length)
          .filter(i -> exists[i] == present)
          .mapToObj(versions::get)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean compare(List<Family> families, List<ByteString> splits) {
    Map<String, Long> since =
        families.stream().collect(Collectors.toMap(Family::name, this::oldestCompared));
    long differing = ranges(splits).parallelStream().filter(it -> !isSame(it, since)).count();
    System.out.printf("%d of %d ranges differ%n", differing, splits.size() + 1);
    return differing == 0;
  }

  /** A cell in the last tenth of its life might expire between the two reads. */
  private long oldestCompared(Family family) {
    long age = family.maxAge().toMillis();
    return age == 0 ? 0 : unitsInAMilli() * (System.currentTimeMillis() - age + age / 10);
  }

  private boolean isSame(Scan range, Map<String, Long> since) {
    var there = new Digest(since);
    var here = new Digest(since);
    readHBase(range, there::add);
    for (Row row :
        refloat.table(target).scan(range.select(allVersions()))) {
      row.cells().forEach(cell -> here.add(row.key(), cell));
    }
    boolean same = there.cells == here.cells && there.sum == here.sum;
    System.out.printf(
        "%s from '%s': %d cells in HBase, %d in Refloat%n",
        same ? "same" : "DIFFERENT",
        org.apache.hadoop.hbase.util.Bytes.toStringBinary(range.start().toByteArray()),
        there.cells,
        here.cells);
    return same;
  }

  private void readHBase(Scan range, BiConsumer<ByteString, Cell> action) {
    var scan =
        new org.apache.hadoop.hbase.client.Scan()
            .withStartRow(range.start().toByteArray())
            .withStopRow(range.end().toByteArray())
            .readAllVersions()
            .setAllowPartialResults(true)
            .setCacheBlocks(false);
    try (var table = hbase.getTable(source);
        var results = table.getScanner(scan)) {
      for (var result : results) {
        ByteString row = ByteString.copyFrom(result.getRow());
        for (var it : result.rawCells()) {
          action.accept(
              row,
              new Cell(
                  new String(CellUtil.cloneFamily(it), UTF_8),
                  ByteString.copyFrom(CellUtil.cloneQualifier(it)),
                  Math.multiplyExact(it.getTimestamp(), unitsInAMilli()),
                  ByteString.copyFrom(CellUtil.cloneValue(it))));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Scan> ranges(List<ByteString> splits) {
    var ranges = new ArrayList<Scan>();
    for (int i = 0; i <= splits.size(); i++) {
      ByteString start = i == 0 ? ByteString.EMPTY : splits.get(i - 1);
      ByteString end = i == splits.size() ? ByteString.EMPTY : splits.get(i);
      ranges.add(Scan.range(start, end).inPieces());
    }
    return ranges;
  }

  /** A sum of hashes, so that the order of families does not matter. */
  private static final class Digest {
    private final Map<String, Long> since;
    private long cells;
    private long sum;

    Digest(Map<String, Long> since) {
      this.since = since;
    }

    void add(ByteString row, Cell cell) {
      if (cell.timestamp() >= since.getOrDefault(cell.family(), 0L)) {
        var parts =
            List.of(row, ByteString.copyFromUtf8(cell.family()), cell.qualifier(), cell.value());
        var all = ByteBuffer.allocate(8 + parts.stream().mapToInt(it -> 4 + it.size()).sum());
        parts.forEach(it -> it.copyTo(all.putInt(it.size())));
        all.putLong(cell.timestamp());
        sum += UUID.nameUUIDFromBytes(all.array()).getLeastSignificantBits();
        cells++;
      }
    }
  }
}
