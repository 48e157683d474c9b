package io.refloat.gateway.filter;

import static io.refloat.gateway.calls.CallStatuses.invalid;

import com.google.bigtable.v2.ColumnRange;
import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import io.refloat.filter.ByteRegex;
import io.refloat.filter.FilterMeter;
import io.refloat.gateway.filter.CompiledFilter.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Turns a {@code RowFilter} into stages, by the rules and limits that its definition states. */
final class FilterCompiler {
  private static final int MAX_BYTES = 20_480;
  private static final int MAX_DEPTH = 20;
  private static final Pattern LABEL = Pattern.compile("[a-z0-9-]{1,15}");
  private static final int STEPS_PER_CELL = 8;
  private static final Stage PASS = (cells, _) -> cells;
  private static final Stage BLOCK = (_, _) -> List.of();

  private final FilterMeter meter;
  private final Consumer<String> namedFamilies;
  private final BiConsumer<String, ByteRegex> familyPatterns;
  private int depth;
  private int enclosingConditions;
  private int labels;

  private FilterCompiler(
      FilterMeter meter,
      Consumer<String> namedFamilies,
      BiConsumer<String, ByteRegex> familyPatterns) {
    this.familyPatterns = familyPatterns;
    this.namedFamilies = namedFamilies;
    this.meter = meter;
  }

  static Stage compile(
      RowFilter filter,
      FilterMeter meter,
      Consumer<String> namedFamilies,
      BiConsumer<String, ByteRegex> familyPatterns) {
    require(
        filter.getSerializedSize() <= MAX_BYTES, "a filter has at most " + MAX_BYTES + " bytes");
    return new FilterCompiler(meter, namedFamilies, familyPatterns).stage(filter);
  }

  private Stage stage(RowFilter filter) {
    require(depth++ <= MAX_DEPTH, "filters are nested at most " + MAX_DEPTH + " deep");
    Stage stage = unmetered(filter);
    depth--;
    return (cells, row) -> {
      row.meter.compute(STEPS_PER_CELL * (cells.size() + 1L));
      return stage.apply(cells, row);
    };
  }

  private Stage unmetered(RowFilter filter) {
    return switch (filter.getFilterCase()) {
      case FILTER_NOT_SET -> PASS;
      case CHAIN -> chain(filter.getChain().getFiltersList());
      case INTERLEAVE -> interleave(filter.getInterleave().getFiltersList());
      case CONDITION -> condition(filter.getCondition());
      case SINK -> ifTrue(filter.getSink(), filter, sink());
      case PASS_ALL_FILTER -> ifTrue(filter.getPassAllFilter(), filter, PASS);
      case BLOCK_ALL_FILTER -> ifTrue(filter.getBlockAllFilter(), filter, BLOCK);
      case ROW_KEY_REGEX_FILTER -> rowKey(filter.getRowKeyRegexFilter());
      case ROW_SAMPLE_FILTER -> sample(filter.getRowSampleFilter());
      case FAMILY_NAME_REGEX_FILTER -> family(filter.getFamilyNameRegexFilter());
      case COLUMN_QUALIFIER_REGEX_FILTER ->
          matching(filter.getColumnQualifierRegexFilter(), LabeledCell::qualifier);
      case COLUMN_RANGE_FILTER -> columnRange(filter.getColumnRangeFilter());
      case TIMESTAMP_RANGE_FILTER -> {
        TimeInterval range = TimeInterval.of(filter.getTimestampRangeFilter());
        yield keeping((cell, _) -> range.contains(cell.timestampMicros()));
      }
      case VALUE_REGEX_FILTER -> matching(filter.getValueRegexFilter(), LabeledCell::value);
      case VALUE_RANGE_FILTER -> {
        ByteInterval range = ByteInterval.of(filter.getValueRangeFilter());
        yield keeping((cell, spent) -> range.contains(cell.value(), spent));
      }
      case CELLS_PER_ROW_OFFSET_FILTER -> rowOffset(filter.getCellsPerRowOffsetFilter());
      case CELLS_PER_ROW_LIMIT_FILTER -> rowLimit(filter.getCellsPerRowLimitFilter());
      case CELLS_PER_COLUMN_LIMIT_FILTER -> columnLimit(filter.getCellsPerColumnLimitFilter());
      case STRIP_VALUE_TRANSFORMER ->
          ifTrue(
              filter.getStripValueTransformer(),
              filter,
              changing(cell -> cell.with(ByteString.EMPTY, cell.label())));
      case APPLY_LABEL_TRANSFORMER -> label(filter.getApplyLabelTransformer());
    };
  }

  private Stage chain(List<RowFilter> filters) {
    var stages = new ArrayList<Stage>();
    int labeling = 0;
    for (RowFilter filter : filters) {
      int before = labels;
      stages.add(stage(filter));
      labeling += labels > before ? 1 : 0;
    }
    require(labeling <= 1, "only one filter of a chain may apply a label");
    return (cells, row) -> {
      List<LabeledCell> left = cells;
      for (Stage stage : stages) {
        left = stage.apply(left, row);
      }
      return left;
    };
  }

  private Stage interleave(List<RowFilter> filters) {
    require(!filters.isEmpty(), "an interleave needs a filter");
    List<Stage> stages = filters.stream().map(this::stage).toList();
    return (cells, row) -> {
      var pooled = new ArrayList<LabeledCell>();
      stages.forEach(stage -> row.pool(pooled, stage.apply(cells, row)));
      row.sort(pooled);
      return pooled;
    };
  }

  private Stage condition(RowFilter.Condition condition) {
    enclosingConditions++;
    Stage predicate = stage(condition.getPredicateFilter());
    Stage then = condition.hasTrueFilter() ? stage(condition.getTrueFilter()) : BLOCK;
    Stage otherwise = condition.hasFalseFilter() ? stage(condition.getFalseFilter()) : BLOCK;
    enclosingConditions--;
    return (cells, row) ->
        (predicate.apply(cells, row).isEmpty() ? otherwise : then).apply(cells, row);
  }

  private Stage sink() {
    require(enclosingConditions == 0, "a sink cannot be inside a condition");
    return (cells, row) -> {
      row.pool(row.sunk, cells);
      return List.of();
    };
  }

  private Stage rowKey(ByteString pattern) {
    var regex = new BigtableRegex(pattern).compile(meter);
    return (cells, row) ->
        regex.matches(row.key.asReadOnlyByteBuffer(), row.meter) ? cells : List.of();
  }

  private static Stage sample(double probability) {
    require(probability > 0 && probability < 1, "row_sample_filter lies between 0 and 1");
    return (cells, _) -> ThreadLocalRandom.current().nextDouble() < probability ? cells : List.of();
  }

  private Stage family(String pattern) {
    require(!pattern.contains(":"), "family_name_regex_filter cannot contain ':'");
    new BigtableRegex(ByteString.copyFromUtf8(pattern))
        .literal()
        .filter(name -> !name.isEmpty())
        .map(ByteString::toStringUtf8)
        .ifPresent(namedFamilies);
    ByteRegex regex = new BigtableRegex(ByteString.copyFromUtf8(pattern)).compile(meter);
    familyPatterns.accept(pattern, regex);
    return matching(regex, cell -> ByteString.copyFromUtf8(cell.family()));
  }

  private Stage matching(ByteString pattern, Function<LabeledCell, ByteString> part) {
    return matching(new BigtableRegex(pattern).compile(meter), part);
  }

  private static Stage matching(ByteRegex regex, Function<LabeledCell, ByteString> part) {
    return keeping((cell, spent) -> regex.matches(part.apply(cell).asReadOnlyByteBuffer(), spent));
  }

  private Stage columnRange(ColumnRange columns) {
    String family = columns.getFamilyName();
    require(!family.isEmpty(), "column_range_filter needs a family");
    namedFamilies.accept(family);
    ByteInterval range = ByteInterval.of(columns);
    return keeping(
        (cell, spent) -> cell.family().equals(family) && range.contains(cell.qualifier(), spent));
  }

  private static Stage rowOffset(int offset) {
    require(offset >= 0, "cells_per_row_offset_filter cannot be negative");
    // Copied, since views of views would grow as deep as the chain is long.
    return (cells, _) -> List.copyOf(cells.subList(Math.min(offset, cells.size()), cells.size()));
  }

  private static Stage rowLimit(int limit) {
    require(limit > 0, "cells_per_row_limit_filter must be at least 1");
    return (cells, _) -> cells.size() <= limit ? cells : List.copyOf(cells.subList(0, limit));
  }

  private static Stage columnLimit(int limit) {
    require(limit > 0, "cells_per_column_limit_filter must be at least 1");
    return (cells, row) -> {
      var kept = new ArrayList<LabeledCell>();
      for (int i = 0; i < cells.size(); i++) {
        row.meter.compute(cells.get(i).qualifier().size());
        if (i < limit || !cells.get(i).isInColumnOf(cells.get(i - limit))) {
          kept.add(cells.get(i));
        }
      }
      return kept;
    };
  }

  private Stage label(String label) {
    require(LABEL.matcher(label).matches(), "a label has 1 to 15 of the characters a-z, 0-9 and -");
    labels++;
    return changing(cell -> cell.with(cell.value(), label));
  }

  private static Stage keeping(BiPredicate<LabeledCell, FilterMeter> wanted) {
    return (cells, row) -> {
      var kept = new ArrayList<LabeledCell>();
      for (LabeledCell cell : cells) {
        if (wanted.test(cell, row.meter)) {
          kept.add(cell);
        }
      }
      return kept;
    };
  }

  private static Stage changing(UnaryOperator<LabeledCell> change) {
    return (cells, _) -> cells.stream().map(change).toList();
  }

  private static Stage ifTrue(boolean flag, RowFilter filter, Stage stage) {
    require(flag, filter.getFilterCase() + " must be true if it is given");
    return stage;
  }

  private static void require(boolean valid, String rule) {
    if (!valid) {
      throw invalid(rule);
    }
  }
}
