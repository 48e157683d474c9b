import static org.apache.hadoop.hbase.util.Bytes.toBytes;

import java.io.IOException;
import java.util.Random;
import java.util.zip.CRC32;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/** Prepares and sums up the jobs' tables. Takes pairs of a method's name and a table's. */
public record Tables(Connection connection, TableName table) {
  private static final int ROWS = 40_000;
  private static final byte[] F = toBytes("f");
  private static final byte[] G = toBytes("g");

  public static void main(String[] arguments) throws IOException {
    try (Connection connection = ConnectionFactory.createConnection()) {
      for (int i = 0; i < arguments.length; i += 2) {
        var tables = new Tables(connection, TableName.valueOf(arguments[i + 1]));
        switch (arguments[i]) {
          case "create" -> tables.create();
          case "fill" -> tables.fill();
          case "spoil" -> tables.spoil();
          case "digest" -> tables.digest();
          default -> throw new IllegalArgumentException(arguments[i]);
        }
      }
    }
  }

  private static byte[] key(int row) {
    return toBytes("%06d".formatted(row));
  }

  /** The first region has about a hundredth of the bytes. */
  private void create() throws IOException {
    var descriptor = TableDescriptorBuilder.newBuilder(table);
    for (byte[] family : new byte[][] {F, G}) {
      descriptor.setColumnFamily(
          ColumnFamilyDescriptorBuilder.newBuilder(family).setMaxVersions(3).build());
    }
    connection.getAdmin().createTable(descriptor.build(), new byte[][] {key(ROWS / 20)});
  }

  /** The last tenth of the rows has most of the bytes, so even ranges of keys would be uneven. */
  private void fill() throws IOException {
    var random = new Random(1);
    try (BufferedMutator out = connection.getBufferedMutator(table)) {
      for (int row = 0; row < ROWS; row++) {
        var value = new byte[row < ROWS * 9 / 10 ? 200 : 8_000];
        random.nextBytes(value);
        var put = new Put(key(row)).addColumn(F, toBytes("q"), 1_000 + row, value);
        for (int version = 1; version <= row % 4; version++) {
          put.addColumn(G, toBytes("n"), version, toBytes(random.nextInt()));
        }
        out.mutate(put);
      }
    }
    connection.getAdmin().flush(table);
  }

  /**
   * Adds rows and cells, and changes values, in other places for each table. It deletes nothing,
   * since in HBase that would hide what SyncTable puts back.
   */
  private void spoil() throws IOException {
    try (BufferedMutator out = connection.getBufferedMutator(table)) {
      for (int row = Math.floorMod(table.getNameAsString().hashCode(), 900); row < ROWS; row += 997) {
        out.mutate(new Put(key(ROWS + row)).addColumn(F, F, 5, F));
        out.mutate(new Put(key(row + 1)).addColumn(G, G, 5, G));
        out.mutate(new Put(key(row + 2)).addColumn(F, toBytes("q"), 1_002 + row, F));
      }
    }
  }

  private void digest() throws IOException {
    var sum = new CRC32();
    long cells = 0;
    try (ResultScanner rows = connection.getTable(table).getScanner(new Scan().readAllVersions())) {
      for (Result row : rows) {
        for (Cell cell : row.rawCells()) {
          sum.update(row.getRow());
          sum.update(CellUtil.cloneFamily(cell));
          sum.update(CellUtil.cloneQualifier(cell));
          sum.update(toBytes(cell.getTimestamp()));
          sum.update(CellUtil.cloneValue(cell));
          cells++;
        }
      }
    }
    System.out.printf("%d cells, checksum %x%n", cells, sum.getValue());
  }
}
