package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Rows that each get one cell, which is then looked for in every way that a client has. Once any
 * answer has said that it is gone, no later one may find it. The verdict uses no clock.
 */
final class ExpiringRows {
  static final String FAMILY = "f";

  /** The cell, and the result of one increment. */
  static final int VERSIONS = 2;

  private static final ByteString COLUMN = copyFromUtf8("q");
  private static final long NUMBER = 100;
  private static final ByteString VALUE =
      ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(NUMBER).array());
  private static final Cells EVERY_VERSION = Cells.NEWEST.versions(VERSIONS);

  private final Table table;
  private final RandomGenerator random;
  private final List<ByteString> written = new ArrayList<>();
  private final Set<ByteString> incremented = new HashSet<>();

  /** By the kind of request that first found each gone. */
  private final Map<ByteString, String> gone = new HashMap<>();

  private int keys;

  ExpiringRows(Table table, RandomGenerator random) {
    this.table = table;
    this.random = random;
  }

  /** One that no row has. */
  ByteString newKey() {
    return copyFromUtf8("%02x-%d".formatted(random.nextInt(256), keys++));
  }

  /** Writes a row. The client stamps some itself, within two seconds of {@code wallMicros}. */
  void write(long wallMicros) {
    ByteString key = newKey();
    long stamp = wallMicros + random.nextLong(-2_000_000, 2_000_000);
    table.write(
        random.nextInt(4) == 0
            ? RowChange.of(key).put(FAMILY, COLUMN, stamp, VALUE)
            : RowChange.of(key).put(FAMILY, COLUMN, VALUE));
    written.add(key);
  }

  /** Looks for one of the last so many cells. */
  void lookAtOneOfTheLast(int count) {
    ByteString key = written.reversed().get(random.nextInt(Math.min(count, written.size())));
    switch (incremented.contains(key) ? 0 : random.nextInt(4)) {
      case 0, 1 -> {
        boolean isThere = table.get(key, EVERY_VERSION).filter(ExpiringRows::hasCell).isPresent();
        note(key, isThere, "a get");
      }
      case 2 -> {
        var change = RowChange.of(key).put(FAMILY, "other", "v").onlyIf(FAMILY, COLUMN, VALUE);
        note(key, table.write(change).applied(), "a condition");
      }
      default -> {
        incremented.add(key);
        note(key, table.increment(key, FAMILY, COLUMN, 1) > NUMBER, "an increment");
      }
    }
  }

  void lookAtAll() {
    Set<ByteString> present =
        table.scan(Scan.all().select(EVERY_VERSION)).stream()
            .filter(ExpiringRows::hasCell)
            .map(Row::key)
            .collect(Collectors.toSet());
    written.forEach(key -> note(key, present.contains(key), "a scan"));
  }

  int foundGone() {
    return gone.size();
  }

  private static boolean hasCell(Row row) {
    return row.cells().stream().anyMatch(cell -> cell.value().equals(VALUE));
  }

  private void note(ByteString key, boolean isThere, String request) {
    if (!isThere) {
      gone.putIfAbsent(key, request);
    } else if (gone.containsKey(key)) {
      throw new AssertionError(
          "GONE_FOR_GOOD: %s found the cell of row %s, which %s had found gone"
              .formatted(request, key.toStringUtf8(), gone.get(key)));
    }
  }
}
