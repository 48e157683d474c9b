package io.refloat.hbase.differential;

import static org.apache.hadoop.hbase.CompareOperator.EQUAL;
import static org.apache.hadoop.hbase.CompareOperator.NOT_EQUAL;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.filter.BinaryComparator;
import org.apache.hadoop.hbase.filter.BinaryPrefixComparator;
import org.apache.hadoop.hbase.filter.ByteArrayComparable;
import org.apache.hadoop.hbase.filter.ColumnPaginationFilter;
import org.apache.hadoop.hbase.filter.ColumnPrefixFilter;
import org.apache.hadoop.hbase.filter.ColumnRangeFilter;
import org.apache.hadoop.hbase.filter.ColumnValueFilter;
import org.apache.hadoop.hbase.filter.DependentColumnFilter;
import org.apache.hadoop.hbase.filter.FamilyFilter;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.FirstKeyOnlyFilter;
import org.apache.hadoop.hbase.filter.FuzzyRowFilter;
import org.apache.hadoop.hbase.filter.InclusiveStopFilter;
import org.apache.hadoop.hbase.filter.KeyOnlyFilter;
import org.apache.hadoop.hbase.filter.MultiRowRangeFilter;
import org.apache.hadoop.hbase.filter.MultipleColumnPrefixFilter;
import org.apache.hadoop.hbase.filter.PageFilter;
import org.apache.hadoop.hbase.filter.PrefixFilter;
import org.apache.hadoop.hbase.filter.QualifierFilter;
import org.apache.hadoop.hbase.filter.RegexStringComparator;
import org.apache.hadoop.hbase.filter.RowFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueExcludeFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.filter.SkipFilter;
import org.apache.hadoop.hbase.filter.TimestampsFilter;
import org.apache.hadoop.hbase.filter.ValueFilter;
import org.apache.hadoop.hbase.filter.WhileMatchFilter;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Pair;

/** Draws filters, and most often the lists for which servers are asked to send less. */
record RandomFilters(Dice dice, boolean reversed) {
  Filter any() {
    return switch (dice.below(8)) {
      case 0, 1 -> leaf();
      case 2 -> all(() -> dice.oneIn(2) ? onRows() : onQualifiers());
      case 3 -> all(() -> dice.oneIn(2) ? onRows() : singleValue(false));
      case 4 -> all(() -> dice.oneIn(2) ? onRows() : leaf());
      case 5 -> dice.oneIn(3) ? new EveryOtherCell(2 + dice.below(4)) : onQualifiers();
      default -> tree(2);
    };
  }

  private Filter all(Supplier<Filter> members) {
    return new FilterList(Stream.generate(members).limit(2 + dice.below(2)).toArray(Filter[]::new));
  }

  private Filter tree(int depth) {
    Supplier<Filter> child = () -> depth == 1 || dice.oneIn(2) ? leaf() : tree(depth - 1);
    return switch (dice.below(6)) {
      case 0 -> new SkipFilter(child.get());
      case 1 -> new WhileMatchFilter(child.get());
      case 2, 3 -> all(child);
      default -> new FilterList(FilterList.Operator.MUST_PASS_ONE, child.get(), child.get());
    };
  }

  private Filter leaf() {
    return switch (dice.below(18)) {
      case 0, 1, 2, 3 -> onRows();
      case 4, 5, 6 -> onQualifiers();
      case 7, 8 -> singleValue(dice.oneIn(4));
      case 9 -> comparing(ValueFilter::new, dice.value());
      case 10 -> comparing(QualifierFilter::new, dice.qualifier());
      case 11 -> comparing(FamilyFilter::new, dice.family());
      case 12 ->
          comparing(
              (op, to) -> new ColumnValueFilter(dice.family(), dice.qualifier(), op, to),
              dice.value());
      case 13 ->
          new MultipleColumnPrefixFilter(
              new byte[][] {dice.oneOf("c", "s", "s1"), dice.oneOf("t", "u")});
      case 14 -> new TimestampsFilter(List.of(dice.time(), dice.time()), dice.oneIn(2));
      case 15 -> new DependentColumnFilter(dice.family(), dice.qualifier(), dice.oneIn(2));
      // In reverse, a fuzzy filter can keep HBase in a loop.
      default -> reversed || dice.oneIn(3) ? new InclusiveStopFilter(dice.key()) : fuzzy();
    };
  }

  private Filter onRows() {
    return switch (dice.below(5)) {
      case 0 -> new PrefixFilter(dice.oneOf("h", "i2", "j", "k31", "l"));
      case 1 -> comparing(RowFilter::new, dice.key());
      case 2 -> new PageFilter(1 + dice.below(12));
      case 3 -> new KeyOnlyFilter(dice.oneIn(3));
      default -> new MultiRowRangeFilter(new ArrayList<>(List.of(range(), range(), range())));
    };
  }

  private Filter onQualifiers() {
    return switch (dice.below(5)) {
      case 0 -> new ColumnPrefixFilter(dice.oneOf("", "c", "s", "s1", "u"));
      case 1 ->
          new ColumnRangeFilter(
              dice.oneIn(4) ? null : dice.qualifier(),
              dice.oneIn(2),
              dice.oneIn(4) ? null : dice.qualifier(),
              dice.oneIn(2));
      case 2 -> new FirstKeyOnlyFilter();
      case 3 -> new ColumnPaginationFilter(1 + dice.below(4), dice.below(4));
      default -> new ColumnPaginationFilter(1 + dice.below(4), dice.qualifier());
    };
  }

  private Filter singleValue(boolean excludes) {
    byte[] family = dice.oneIn(20) ? Bytes.toBytes("absent") : dice.family();
    return comparing(
        (op, to) -> {
          var filter =
              excludes
                  ? new SingleColumnValueExcludeFilter(family, dice.qualifier(), op, to)
                  : new SingleColumnValueFilter(family, dice.qualifier(), op, to);
          filter.setFilterIfMissing(dice.oneIn(2));
          filter.setLatestVersionOnly(!dice.oneIn(5));
          return filter;
        },
        dice.value());
  }

  private Filter comparing(
      BiFunction<CompareOperator, ByteArrayComparable, Filter> filter, byte[] with) {
    return switch (dice.below(6)) {
      case 0 ->
          filter.apply(dice.oneIn(3) ? NOT_EQUAL : EQUAL, new RegexStringComparator("[1m]$|^[eh]"));
      case 1 -> filter.apply(dice.operator(), new BinaryPrefixComparator(with));
      default -> filter.apply(dice.operator(), new BinaryComparator(with));
    };
  }

  private MultiRowRangeFilter.RowRange range() {
    int first = dice.below(Dice.ROWS.size() - 8);
    return new MultiRowRangeFilter.RowRange(
        dice.oneIn(12) ? null : Dice.ROWS.get(first),
        !dice.oneIn(3),
        dice.oneIn(12) ? null : Dice.ROWS.get(first + 1 + dice.below(8)),
        dice.oneIn(3));
  }

  private Filter fuzzy() {
    byte[] free = {(byte) dice.below(2), (byte) dice.below(2), (byte) dice.below(2)};
    byte[] like = Bytes.toBytes(Dice.ROWS.get(dice.below(Dice.ROWS.size())));
    return new FuzzyRowFilter(new ArrayList<>(List.of(new Pair<>(like, free))));
  }
}
