package io.refloat.server.hosting;

import io.refloat.protocol.table.TableSchema;
import io.refloat.shard.model.Schema;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The newest schema that this incarnation has been told of, for each table. */
final class Schemas {
  private final Map<Long, Newest> tables = new HashMap<>();

  /** Takes effect at once for the table's open shards, unless a later version is known. */
  synchronized void adopt(TableSchema table) {
    Newest known = tables.get(table.getId());
    if (known == null) {
      tables.put(table.getId(), new Newest(table));
    } else if (table.getVersion() > known.version) {
      known.version = table.getVersion();
      known.schema = ControlWire.decodeSchema(table);
    }
  }

  /** Gives the table's newest schema whenever it is asked; null for a table that is not known. */
  synchronized @Nullable Supplier<Schema> follow(long tableId) {
    Newest newest = tables.get(tableId);
    return newest == null ? null : () -> newest.schema;
  }

  private static final class Newest {
    long version;
    volatile Schema schema;

    Newest(TableSchema table) {
      version = table.getVersion();
      schema = ControlWire.decodeSchema(table);
    }
  }
}
