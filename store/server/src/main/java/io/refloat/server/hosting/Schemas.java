package io.refloat.server.hosting;

import io.refloat.environment.ClusterInstant;
import io.refloat.protocol.table.TableSchema;
import io.refloat.server.lifecycle.ServerClock;
import io.refloat.shard.model.Schema;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The newest schema that this incarnation has been told of, for each table in use here. */
final class Schemas {
  private final ServerClock clock;
  private final Map<Long, Newest> tables = new HashMap<>();

  Schemas(ServerClock clock) {
    this.clock = clock;
  }

  /**
   * Takes effect at once for open shards, unless a later version is known. A new table is the time
   * to forget those that have no shard here, which is safe because every open brings its schema.
   */
  synchronized void adopt(List<TableSchema> told, HostedShards shards) {
    if (!told.stream().map(TableSchema::getId).allMatch(tables::containsKey)) {
      Set<Long> needed = new HashSet<>();
      told.forEach(table -> needed.add(table.getId()));
      shards.all().forEach(shard -> needed.add(shard.table()));
      tables.keySet().retainAll(needed);
    }
    told.forEach(this::adopt);
  }

  private void adopt(TableSchema table) {
    Newest known = tables.get(table.getId());
    if (known == null) {
      tables.put(table.getId(), new Newest(table));
    } else if (table.getVersion() > known.message.getVersion()) {
      known.take(table);
    }
  }

  /**
   * Gives the table's newest schema whenever it is asked, to a shard that is being opened; null for
   * a table that is not known.
   */
  synchronized @Nullable Supplier<Schema> follow(long tableId) {
    Newest newest = tables.get(tableId);
    if (newest == null) {
      return null;
    }
    // If a limit on age is being raised, the shard's last owner may have applied it until now.
    newest.take(newest.message);
    return newest::schema;
  }

  /**
   * Whether a limit on age is being raised, and the time must be confirmed before it can end. This
   * clock's own word will not do, since what a former limit hides is gone for good.
   */
  boolean awaitsTime(TableSchema table) {
    return !clock.isExpiryCurrent()
        && table.getFamiliesList().stream()
            .flatMap(family -> family.getFormerList().stream())
            .anyMatch(ControlWire::isEnding);
  }

  private final class Newest {
    TableSchema message;
    volatile Schema schema;
    volatile long shiftMicros;

    /** A limit was ended at a confirmed time that may be long past. */
    volatile boolean isProvisional;

    Newest(TableSchema table) {
      take(table);
    }

    /** After a step back, a limit on age that is still being raised would hide new cells. */
    Schema schema() {
      if (isProvisional || clock.steps().shiftMicros() < shiftMicros) {
        synchronized (Schemas.this) {
          take(message);
        }
      }
      return schema;
    }

    void take(TableSchema table) {
      boolean awaitsTime = awaitsTime(table);
      ClusterInstant now = clock.expiry();
      message = table;
      schema = ControlWire.decodeSchema(table, now);
      shiftMicros = now.steps().shiftMicros();
      isProvisional = awaitsTime;
    }
  }
}
