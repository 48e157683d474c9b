package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.invalid;

import com.google.bigtable.v2.Family;
import com.google.bigtable.v2.ReadModifyWriteRule;
import com.google.bigtable.v2.Row;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.ValueTooLargeException;
import io.refloat.client.WriteResult;
import io.refloat.gateway.data.RowTransactions.Decision;
import io.refloat.gateway.filter.Pushdown;
import io.refloat.gateway.filter.Pushdown.ColumnName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The rules of one ReadModifyWriteRow. Its answer has the new cell of each column that they name.
 */
final class ReadModifyWrite {
  private static final Comparator<ColumnName> ORDER =
      Comparator.comparing(ColumnName::family)
          .thenComparing(
              ReadModifyWrite::qualifier, ByteString.unsignedLexicographicalComparator());

  private final ByteString row;
  private final SortedMap<ColumnName, List<ReadModifyWriteRule>> rules = new TreeMap<>(ORDER);
  private final boolean appends;

  ReadModifyWrite(ByteString row, List<ReadModifyWriteRule> all) {
    this.row = row;
    if (all.isEmpty()
        || all.stream().anyMatch(it -> !it.hasAppendValue() && !it.hasIncrementAmount())) {
      throw invalid("there must be a rule, and each must append or increment");
    }
    for (ReadModifyWriteRule rule : all) {
      var column = new ColumnName(rule.getFamilyName(), rule.getColumnQualifier());
      rules.computeIfAbsent(column, _ -> new ArrayList<>()).add(rule);
    }
    appends = all.stream().anyMatch(ReadModifyWriteRule::hasAppendValue);
  }

  boolean appends() {
    return appends;
  }

  Pushdown cellsRead() {
    return Pushdown.of(rules.keySet(), 1);
  }

  /** Empty, with nothing changed, if the values are too large for a server to return. */
  Optional<Row> applyOnServer(Table table) {
    try {
      return Optional.of(appends ? append(table) : increment(table));
    } catch (ValueTooLargeException _) {
      return Optional.empty();
    }
  }

  private Row append(Table table) {
    RowChange change = RowChange.of(row).keepingFutureTimestamps();
    rules.forEach(
        (column, own) -> {
          for (ReadModifyWriteRule rule : own) {
            if (rule.hasAppendValue()) {
              change.append(column.family(), qualifier(column), rule.getAppendValue());
            } else {
              change.increment(column.family(), qualifier(column), rule.getIncrementAmount());
            }
          }
          change.readValue(column.family(), qualifier(column));
        });
    WriteResult result = table.write(readingTimestamps(change));
    List<Long> counters = result.counters();
    return answer(
        result.values(), counters.subList(counters.size() - rules.size(), counters.size()));
  }

  private Row increment(Table table) {
    RowChange change = RowChange.of(row).keepingFutureTimestamps();
    rules.forEach(
        (column, own) ->
            change.increment(
                column.family(),
                qualifier(column),
                own.stream().mapToLong(ReadModifyWriteRule::getIncrementAmount).sum()));
    List<Long> counters = table.write(readingTimestamps(change)).counters();
    return answer(
        counters.subList(0, rules.size()).stream().map(ReadModifyWrite::bytesOf).toList(),
        counters.subList(rules.size(), counters.size()));
  }

  Decision<Row> decide(List<Cell> stored) {
    Map<ColumnName, ByteString> newest = new HashMap<>();
    stored.forEach(
        cell -> newest.putIfAbsent(new ColumnName(cell.family(), cell.qualifier()), cell.value()));
    RowChange change = RowChange.of(row).keepingFutureTimestamps();
    var values = new ArrayList<ByteString>();
    rules.forEach(
        (column, own) -> {
          values.add(applied(own, Optional.ofNullable(newest.get(column))));
          change.putNewest(column.family(), qualifier(column), values.getLast());
        });
    return new Decision<>(
        Optional.of(readingTimestamps(change)), timestamps -> answer(values, timestamps));
  }

  private static ByteString applied(List<ReadModifyWriteRule> rules, Optional<ByteString> stored) {
    Optional<ByteString> value = stored;
    for (ReadModifyWriteRule rule : rules) {
      value =
          Optional.of(
              rule.hasAppendValue()
                  ? value.orElse(ByteString.EMPTY).concat(rule.getAppendValue())
                  : bytesOf(
                      value.map(ReadModifyWrite::counterIn).orElse(0L)
                          + rule.getIncrementAmount()));
    }
    return value.orElseThrow();
  }

  private RowChange readingTimestamps(RowChange change) {
    rules.keySet().forEach(column -> change.readTimestamp(column.family(), qualifier(column)));
    return change;
  }

  private Row answer(List<ByteString> values, List<Long> timestamps) {
    Iterator<ByteString> value = values.iterator();
    Iterator<Long> timestamp = timestamps.iterator();
    var answer = Row.newBuilder().setKey(row);
    Family.Builder family = null;
    for (ColumnName column : rules.keySet()) {
      if (family == null || !family.getName().equals(column.family())) {
        family = answer.addFamiliesBuilder().setName(column.family());
      }
      family
          .addColumnsBuilder()
          .setQualifier(qualifier(column))
          .addCellsBuilder()
          .setValue(value.next())
          .setTimestampMicros(timestamp.next());
    }
    return answer.build();
  }

  private static long counterIn(ByteString value) {
    if (value.size() != Long.BYTES) {
      throw invalid("the cell to increment does not hold a counter of 8 bytes");
    }
    return Longs.fromByteArray(value.toByteArray());
  }

  private static ByteString bytesOf(long counter) {
    return ByteString.copyFrom(Longs.toByteArray(counter));
  }

  private static ByteString qualifier(ColumnName column) {
    return Objects.requireNonNull(column.qualifier());
  }
}
