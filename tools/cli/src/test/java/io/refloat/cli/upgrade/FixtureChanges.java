package io.refloat.cli.upgrade;

import static com.google.common.base.Preconditions.checkState;
import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.Times;
import io.refloat.client.ValueTooLargeException;
import io.refloat.protocol.Limits;
import io.refloat.protocol.table.Granularity;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What fixtures have from version 11 on: deletes of ranges of time, appends, a table that counts
 * milliseconds, and tables with settings. A value that must not show says "gone".
 */
record FixtureChanges(RefloatClient client) {
  private static final String RANGES = "ranges";
  private static final String MILLIS = "millis";
  private static final ByteString Q = copyFromUtf8("q");

  /** So far ahead that a delete up to now spares it. */
  private static final long FUTURE_MICROS = 4_000_000_000_000_000L;

  void createTables() {
    Admin admin = client.admin();
    Family versions = Family.named("f").withMaxVersions(9);
    admin.run(OperationRequest.createTable(RANGES, List.of(versions), List.of()));
    // Only once, since so much in a later stage would have its log split ahead.
    client
        .table(RANGES)
        .write(RowChange.of("large").put("f", "q", " ".repeat(Limits.MAX_RETURNED_BYTES)));
    Family ageing = Family.named("f").withMaxAge(Duration.ofDays(36_500)).withMaxVersions(9);
    admin.run(
        OperationRequest.createTable(MILLIS, List.of(ageing), List.of(), Granularity.ANY_MILLIS));
    for (String table : List.of("read-only", "disabled")) {
      admin.run(
          OperationRequest.createTable(table, List.of(versions), List.of())
              .withAttributes(Map.of("owner", "grüß " + table)));
      client.table(table).write(RowChange.of("row").put("f", "q", "stays"));
    }
    admin.run(OperationRequest.alterTable("read-only", List.of(), List.of()).withReadOnly(true));
    admin.run(OperationRequest.disableTable("disabled"));
  }

  void write(String stage) {
    Table table = client.table(RANGES);
    List<RowChange> deletes =
        List.of(
            RowChange.of(stage + "-column").deleteColumn("f", Q, Times.range(2, 3)),
            RowChange.of(stage + "-family").deleteFamily("f", Times.range(2, 3)),
            RowChange.of(stage + "-row").deleteRow(Times.range(2, 3)));
    for (RowChange delete : deletes) {
      for (long micros : List.of(1L, 2L, 3L, FUTURE_MICROS)) {
        String value = micros == 2 || micros == 3 ? "gone" : "stays";
        table.write(RowChange.of(delete.row()).put("f", Q, micros, copyFromUtf8(value)));
      }
      table.write(delete);
    }
    append(table, stage);
    client
        .table(MILLIS)
        .write(RowChange.of(stage).inMillis().put("f", Q, Long.MAX_VALUE, copyFromUtf8("last")));
    client.table(MILLIS).write(RowChange.of(stage).put("f", "q", "picked"));
  }

  void flush() {
    client.admin().run(OperationRequest.flushTable(RANGES));
    client.admin().run(OperationRequest.flushTable(MILLIS));
  }

  /** The shard remembers both outcomes for retries. */
  private static void append(Table table, String stage) {
    table.write(RowChange.of(stage).put("f", "q", "first"));
    table.write(RowChange.of(stage).append("f", Q, copyFromUtf8(", then")).readValue("f", Q));

    try {
      table.write(RowChange.of("large").append("f", Q, copyFromUtf8("more")).readValue("f", Q));
      checkState(false, "a value that is too large was returned");
    } catch (ValueTooLargeException _) {
      // As it should be.
    }
  }
}
