package io.refloat.ycsb;

import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/**
 * A record is a row, and its fields are the columns of one family. The table must exist. Each call
 * waits for its answer, so a write is durable when YCSB counts it.
 *
 * <p>Properties: {@code refloat.coordinators} (HOST:PORT,...) and {@code refloat.family} (f).
 */
public final class RefloatBinding extends DB {
  /** YCSB makes a binding for each thread, and a process should have one client. */
  private static @Nullable RefloatClient shared;

  private static int users;

  private @Nullable RefloatClient client;
  private String family = "f";
  private Cells allFields = Cells.NEWEST;
  private boolean checksScans;

  /** YCSB starts its clock before {@link #init}, and loading the client can use up a short run. */
  @Override
  public void setProperties(Properties properties) {
    super.setProperties(properties);
    String coordinators = properties.getProperty("refloat.coordinators");
    if (client == null && coordinators != null) {
      client = acquire(coordinators);
    }
  }

  @Override
  public void init() throws DBException {
    if (client == null) {
      throw new DBException("give -p refloat.coordinators=HOST:PORT,...");
    }
    family = getProperties().getProperty("refloat.family", family);
    allFields = Cells.NEWEST.family(family);
    checksScans = Boolean.parseBoolean(getProperties().getProperty("dataintegrity"));
  }

  @Override
  public void cleanup() {
    if (client != null) {
      client = null;
      release();
    }
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    return attempt(
        () -> {
          Optional<Row> row =
              client().table(table).get(ByteString.copyFromUtf8(key), cellsOf(fields));
          row.ifPresent(found -> putFields(found, result));
          return row.isPresent() ? Status.OK : Status.NOT_FOUND;
        });
  }

  @Override
  @SuppressWarnings({"JdkObsolete", "NonApiType"}) // YCSB's own signature
  public Status scan(
      String table,
      String startKey,
      int count,
      @Nullable Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    ByteString start = ByteString.copyFromUtf8(startKey);
    return attempt(
        () -> {
          Scan scan = Scan.range(start, ByteString.EMPTY).select(cellsOf(fields)).limit(count);
          var rows = client().table(table).scan(scan).stream().toList();
          rows.forEach(row -> result.add(putFields(row, new HashMap<>())));
          return !checksScans || ScanCheck.passes(start, count, rows)
              ? Status.OK
              : Status.UNEXPECTED_STATE;
        });
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    return write(table, () -> puts(key, values));
  }

  private RowChange puts(String key, Map<String, ByteIterator> values) {
    RowChange change = RowChange.of(key);
    for (Map.Entry<String, ByteIterator> field : values.entrySet()) {
      change =
          change.put(
              family,
              ByteString.copyFromUtf8(field.getKey()),
              ByteString.copyFrom(field.getValue().toArray()));
    }
    return change;
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    return update(table, key, values);
  }

  @Override
  public Status delete(String table, String key) {
    return write(table, () -> RowChange.of(key).deleteRow());
  }

  private Status write(String table, Supplier<RowChange> making) {
    return attempt(
        () -> {
          RowChange change = making.get();
          return client().table(table).write(change).applied() ? Status.OK : Status.ERROR;
        });
  }

  private Cells cellsOf(@Nullable Set<String> fields) {
    if (fields == null) {
      return allFields;
    }
    Cells cells = Cells.NEWEST;
    for (String field : fields) {
      cells = cells.column(family, ByteString.copyFromUtf8(field));
    }
    return cells;
  }

  private static <M extends Map<String, ByteIterator>> M putFields(Row row, M fields) {
    for (Cell cell : row.cells()) {
      fields.put(
          cell.qualifier().toStringUtf8(), new ByteArrayByteIterator(cell.value().toByteArray()));
    }
    return fields;
  }

  /** YCSB counts the outcomes of each kind of call by their names. */
  private static Status attempt(Supplier<Status> call) {
    try {
      return call.get();
    } catch (RefloatException e) {
      return new Status("ERROR_" + e.code(), String.valueOf(e.getMessage()));
    }
  }

  private RefloatClient client() {
    return Objects.requireNonNull(client, "init has not been called");
  }

  private static synchronized RefloatClient acquire(String coordinators) {
    if (shared == null) {
      shared = RefloatClient.connect(coordinators);
    }
    users++;
    return shared;
  }

  private static synchronized void release() {
    if (--users == 0 && shared != null) {
      shared.close();
      shared = null;
    }
  }
}
