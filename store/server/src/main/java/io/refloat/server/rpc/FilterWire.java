package io.refloat.server.rpc;

import static io.refloat.server.rpc.RequestWire.bytes;
import static io.refloat.server.rpc.RequestWire.requireKnown;

import io.refloat.filter.InvalidFilterException;
import io.refloat.filter.KeyMask;
import io.refloat.protocol.Limits;
import io.refloat.protocol.data.ColumnTestOrBuilder;
import io.refloat.protocol.data.KeyFilter;
import io.refloat.protocol.data.KeyMaskOrBuilder;
import io.refloat.protocol.data.Pattern;
import io.refloat.protocol.data.SelectionOrBuilder;
import io.refloat.protocol.data.TimeRangeOrBuilder;
import io.refloat.server.hosting.ControlWire;
import io.refloat.shard.model.BytePattern;
import io.refloat.shard.model.CellFilters;
import io.refloat.shard.model.ColumnPredicate;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.KeySelection;
import io.refloat.shard.model.TimeRange;
import java.util.List;

/** The part of {@link RequestWire} that takes filters on keys and cells. */
final class FilterWire {
  private FilterWire() {}

  static CellFilters cells(SelectionOrBuilder selection) {
    return new CellFilters(
        selection.hasQualifierPattern() ? pattern(selection.getQualifierPattern()) : null,
        selection.hasValuePattern() ? pattern(selection.getValuePattern()) : null,
        new KeyRange(
            bytes("a value", selection.getFromValue(), Limits.MAX_VALUE_BYTES),
            bytes("a value", selection.getUntilValue(), Limits.MAX_VALUE_BYTES)),
        RequestWire.saturated(selection.getMaxCells()),
        selection.getMaxCellsPerFamily(),
        selection.getOmitValues());
  }

  static List<ColumnPredicate> tests(SelectionOrBuilder selection) {
    if (selection.getTestsCount() > Limits.MAX_COLUMN_TESTS) {
      throw new InvalidRequestException("a read has at most " + Limits.MAX_COLUMN_TESTS + " tests");
    }
    return selection.getTestsCount() == 0
        ? List.of()
        : selection.getTestsList().stream().map(FilterWire::test).toList();
  }

  static ColumnPredicate test(ColumnTestOrBuilder test) {
    requireKnown(test);
    if (test.getColumn().getFamily().isEmpty()) {
      throw new InvalidRequestException("a test needs a family");
    }
    return new ColumnPredicate(
        RequestWire.column(test.getColumn()),
        switch (test.getComparison()) {
          case LESS -> ColumnPredicate.Comparison.LESS;
          case LESS_OR_EQUAL -> ColumnPredicate.Comparison.LESS_OR_EQUAL;
          case EQUAL -> ColumnPredicate.Comparison.EQUAL;
          case NOT_EQUAL -> ColumnPredicate.Comparison.NOT_EQUAL;
          case GREATER_OR_EQUAL -> ColumnPredicate.Comparison.GREATER_OR_EQUAL;
          case GREATER -> ColumnPredicate.Comparison.GREATER;
          case COMPARISON_UNSPECIFIED, UNRECOGNIZED ->
              throw new InvalidRequestException("a test has no comparison that this server knows");
        },
        bytes("a value", test.getValue(), Limits.MAX_VALUE_BYTES),
        test.hasTimes() ? times(test.getTimes()) : TimeRange.ALL,
        test.getOrMissing());
  }

  static TimeRange times(TimeRangeOrBuilder range) {
    requireKnown(range);
    if (range.getFirst() < 0 || range.getLast() < 0) {
      throw new InvalidRequestException(
          "not a range of time: " + range.getFirst() + " to " + range.getLast());
    }
    return new TimeRange(range.getFirst(), range.getLast());
  }

  static KeySelection keys(KeyFilter keys) {
    requireKnown(keys);
    if (keys.getRangesCount() > Limits.MAX_RANGES_PER_PAGE) {
      throw new InvalidRequestException(
          "a request for a page has at most " + Limits.MAX_RANGES_PER_PAGE + " ranges");
    }
    if (keys.getMasksCount() > Limits.MAX_KEY_MASKS
        || keys.getMasksList().stream().mapToLong(it -> it.getTemplate().size()).sum()
            > Limits.MAX_KEY_MASK_BYTES) {
      throw new InvalidRequestException(
          "a scan has at most %d masks, of %d bytes together"
              .formatted(Limits.MAX_KEY_MASKS, Limits.MAX_KEY_MASK_BYTES));
    }
    keys.getRangesList().forEach(RequestWire::requireKnown);
    return new KeySelection(
        keys.getRangesList().stream().map(ControlWire::decode).toList(),
        keys.getMasksList().stream().map(FilterWire::mask).toList(),
        keys.hasPattern() ? pattern(keys.getPattern()) : null);
  }

  private static KeyMask mask(KeyMaskOrBuilder mask) {
    requireKnown(mask);
    try {
      return new KeyMask(
          bytes("a mask", mask.getTemplate(), Limits.MAX_ROW_KEY_BYTES),
          bytes("a mask", mask.getMask(), Limits.MAX_ROW_KEY_BYTES));
    } catch (InvalidFilterException e) {
      throw new InvalidRequestException(String.valueOf(e.getMessage()));
    }
  }

  private static BytePattern pattern(Pattern pattern) {
    requireKnown(pattern);
    return new BytePattern(
        bytes("a regular expression", pattern.getRegex(), Limits.MAX_PATTERN_BYTES),
        pattern.getAnywhere());
  }
}
