package io.refloat.drill.load;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.refloat.drill.history.RowKeys;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.data.Cell;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Column;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** One table of the {@link ToyStore}, done the obvious way. */
final class ToyTable {
  final long id;
  final Map<String, Integer> families = new TreeMap<>();
  final TreeMap<String, ShardLocation> shards = new TreeMap<>();
  final TreeMap<String, List<Cell>> rows = new TreeMap<>();

  private final Map<String, List<Cell>> rowsBefore = new TreeMap<>();
  private final Predicate<Flaw> strikes;
  private long clock;

  ToyTable(long id, Predicate<Flaw> strikes) {
    this.id = id;
    this.strikes = strikes;
  }

  Row read(ByteString key) {
    var from = strikes.test(Flaw.READS_STALE) ? rowsBefore : rows;
    List<Cell> cells = from.getOrDefault(key.toStringUtf8(), List.of());
    if (wasRacedFor(key, cells) && strikes.test(Flaw.HIDES_A_RIVALS_PUT)) {
      cells = cells.subList(1, cells.size());
    }
    return Row.newBuilder().setKey(key).addAllCells(cells).build();
  }

  private static boolean wasRacedFor(ByteString key, List<Cell> cells) {
    return RowKeys.parse(key.toByteArray()).stream().anyMatch(RowKind.OVERWRITTEN::includes)
        && cells.size() > 1
        && writerOf(cells.get(0)) != writerOf(cells.get(1));
  }

  private static long writerOf(Cell cell) {
    return cell.getValue().asReadOnlyByteBuffer().getLong() / 10 % TeamLoadTest.MEMBERS;
  }

  void dropCells(String family) {
    rows.replaceAll(
        (_, cells) -> cells.stream().filter(it -> !it.getFamily().equals(family)).toList());
    rows.values().removeIf(List::isEmpty);
  }

  Outcome write(Change change) {
    String key = change.getRow().toStringUtf8();
    var cells = new ArrayList<>(rows.getOrDefault(key, List.of()));
    var outcome = Outcome.newBuilder();
    if (change.hasCondition() && !isMet(change, cells) && !strikes.test(Flaw.IGNORES_A_CONDITION)) {
      return outcome.setConditionNotMet(true).build();
    }
    boolean bulk =
        RowKeys.parse(change.getRow().toByteArray()).stream().anyMatch(RowKind.BULK::includes);
    for (Mutation mutation : change.getMutationsList()) {
      Flaw loss =
          switch (mutation.getKindCase()) {
            case PUT -> bulk ? Flaw.LOSES_A_BULK_ROW : Flaw.LOSES_A_PUT;
            default -> Flaw.LOSES_A_DELETE;
          };
      if (mutation.hasIncrement()
          || !strikes.test(change.getMutationsCount() > 1 ? Flaw.TEARS_A_ROW : loss)) {
        apply(mutation, cells, outcome);
      }
    }
    rowsBefore.put(key, rows.getOrDefault(key, List.of()));
    rows.compute(key, (_, _) -> cells.isEmpty() ? null : cells);
    return outcome.build();
  }

  private static boolean isMet(Change change, List<Cell> cells) {
    var condition = change.getCondition();
    return newest(condition.getColumn(), cells)
        .equals(condition.hasValue() ? Optional.of(condition.getValue()) : Optional.empty());
  }

  private void apply(Mutation mutation, List<Cell> cells, Outcome.Builder outcome) {
    switch (mutation.getKindCase()) {
      case PUT -> {
        var put = mutation.getPut();
        ByteString value = put.getValue();
        if (!value.isEmpty() && strikes.test(Flaw.ALTERS_A_BYTE)) {
          value = value.substring(0, value.size() - 1).concat(ByteString.copyFromUtf8("?"));
        }
        for (int times = strikes.test(Flaw.DOUBLES_A_PUT) ? 2 : 1; times > 0; times--) {
          add(column(put.getFamily(), put.getQualifier()), value, cells);
        }
      }
      case INCREMENT -> {
        var increment = mutation.getIncrement();
        Column column = column(increment.getFamily(), increment.getQualifier());
        long count =
            newest(column, cells).map(it -> it.asReadOnlyByteBuffer().getLong()).orElse(0L);
        count += increment.getAmount() * (strikes.test(Flaw.DOUBLES_AN_INCREMENT) ? 2 : 1);
        add(column, ByteString.copyFrom(Longs.toByteArray(count)), cells);
        outcome.addCounters(count);
      }
      case DELETE_COLUMN -> cells.removeIf(in(mutation.getDeleteColumn()));
      case DELETE_FAMILY -> cells.removeIf(it -> it.getFamily().equals(mutation.getDeleteFamily()));
      case PUT_NEWEST,
          READ_TIMESTAMP,
          DELETE_TIMES,
          DELETE_NEWEST,
          APPEND,
          READ_VALUE,
          READ_PICKED_TIME ->
          throw new AssertionError("no load sends " + mutation);
      case DELETE_ROW, KIND_NOT_SET -> cells.clear();
    }
  }

  private void add(Column column, ByteString value, List<Cell> cells) {
    int kept = families.getOrDefault(column.getFamily(), 1) - 1;
    cells.removeAll(cells.stream().filter(in(column)).skip(kept).toList());
    cells.addFirst(
        Cell.newBuilder()
            .setFamily(column.getFamily())
            .setQualifier(column.getQualifier())
            .setTimestampMicros(++clock)
            .setValue(value)
            .build());
    cells.sort(Comparator.comparing(it -> it.getFamily() + ":" + it.getQualifier().toStringUtf8()));
  }

  private static Optional<ByteString> newest(Column column, List<Cell> cells) {
    return cells.stream().filter(in(column)).findFirst().map(Cell::getValue);
  }

  private static Predicate<Cell> in(Column column) {
    return cell -> column(cell.getFamily(), cell.getQualifier()).equals(column);
  }

  private static Column column(String family, ByteString qualifier) {
    return Column.newBuilder().setFamily(family).setQualifier(qualifier).build();
  }
}
