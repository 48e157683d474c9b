package io.refloat.gateway.filter;

import static com.google.cloud.bigtable.data.v2.models.Filters.FILTERS;
import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.cloud.bigtable.data.v2.models.Filters.Filter;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.Row;
import io.refloat.filter.FilterMeter;
import io.refloat.gateway.filter.Pushdown.ColumnName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A filter must give the same from the cells that it asks the store for as from the whole row. */
class PushdownTest {
  /** In the order of their creation, which is the store's. */
  private static final List<String> FAMILIES = List.of("b", "a", "c");

  private final Random random = new Random(3);
  private final FilterMeter meter = new CountingMeter();

  @Test
  void noFilterMissesACellThatTheStoreLeftOut() {
    int narrowed = 0;
    for (int round = 0; round < 60_000; round++) {
      narrowed += checkOnSomeRow(chain(3, true)) ? 1 : 0;
    }
    assertThat(narrowed).isGreaterThan(5_000);
  }

  @Test
  void aCellThatTwoBranchesPassCountsAsTwoVersions() {
    Filter filter =
        FILTERS
            .chain()
            .filter(
                FILTERS
                    .interleave()
                    .filter(FILTERS.family().exactMatch("a"))
                    .filter(FILTERS.qualifier().exactMatch("q")))
            .filter(FILTERS.limit().cellsPerColumn(2))
            .filter(FILTERS.value().exactMatch("old"));
    var row =
        new Row(
            copyFromUtf8("r"),
            List.of(
                new Cell("a", copyFromUtf8("q"), 2, copyFromUtf8("new")),
                new Cell("a", copyFromUtf8("q"), 1, copyFromUtf8("old"))));
    var compiled = new CompiledFilter(filter.toProto(), meter);

    assertThat(compiled.apply(row, meter)).isEmpty();
    assertThat(compiled.apply(select(row, compiled.pushdown()), meter)).isEmpty();
    assertThat(compiled.pushdown().decidesMatch()).isFalse();
  }

  /** Random chains seldom have three or four given links in a row. */
  @Test
  void everyChainOfFourLinksGivesTheSameFromWhatTheStoreSelects() {
    Filter family = FILTERS.family().exactMatch("a");
    Filter value = FILTERS.value().exactMatch("b");
    List<Filter> links =
        List.of(
            FILTERS.pass(),
            family,
            FILTERS.qualifier().regex("[bc]"),
            FILTERS.interleave().filter(family).filter(FILTERS.qualifier().exactMatch("a")),
            FILTERS.interleave().filter(family).filter(value),
            FILTERS.interleave().filter(family).filter(FILTERS.sink()),
            FILTERS.timestamp().range().of(1L, 3L),
            FILTERS.limit().cellsPerColumn(2),
            FILTERS.limit().cellsPerRow(3),
            FILTERS.offset().cellsPerRow(1),
            value,
            FILTERS.value().strip(),
            FILTERS.key().regex("a|b"));
    for (List<Filter> chosen : Lists.cartesianProduct(Collections.nCopies(4, links))) {
      var chain = FILTERS.chain();
      chosen.forEach(chain::filter);
      var _ = checkOnSomeRow(chain);
    }
  }

  @Test
  void theUsualGetAsksOnlyForTheNewestVersionOfItsColumns() {
    Filter columns =
        FILTERS
            .interleave()
            .filter(FILTERS.family().exactMatch("a-1"))
            .filter(
                FILTERS
                    .chain()
                    .filter(FILTERS.family().exactMatch("b"))
                    .filter(FILTERS.qualifier().exactMatch("q.\0")));
    Filter get = FILTERS.chain().filter(columns).filter(FILTERS.limit().cellsPerColumn(1));

    assertThat(new CompiledFilter(get.toProto(), meter).pushdown())
        .isEqualTo(
            new Pushdown(
                Set.of(new ColumnName("a-1", null), new ColumnName("b", copyFromUtf8("q.\0"))),
                TimeInterval.ALWAYS,
                1,
                Integer.MAX_VALUE,
                ContentFilters.NONE,
                true));
  }

  @Test
  void aSliceOfSomeRowsIsLeftToTheServers() {
    Filter slice =
        FILTERS
            .chain()
            .filter(FILTERS.key().regex("host.7"))
            .filter(FILTERS.qualifier().rangeWithinFamily("a").startClosed("q").endOpen("r"))
            .filter(FILTERS.qualifier().regex("q.*x"))
            .filter(FILTERS.limit().cellsPerRow(10))
            .filter(FILTERS.value().strip());

    assertThat(new CompiledFilter(slice.toProto(), meter).pushdown().content())
        .isEqualTo(
            new ContentFilters(
                new BigtableRegex(copyFromUtf8("host.7")),
                new BytesFilter(
                    new ByteInterval(copyFromUtf8("q"), copyFromUtf8("r")),
                    new BigtableRegex(copyFromUtf8("q.*x"))),
                BytesFilter.ANY,
                10,
                true,
                true));
  }

  /** Says whether the filter passed something, and the store left something out. */
  private boolean checkOnSomeRow(Filter filter) {
    var compiled = new CompiledFilter(filter.toProto(), meter);
    Row row = row();
    List<LabeledCell> expected = compiled.apply(row, meter);
    Row selected = select(row, compiled.pushdown());
    Row forMatching = select(row, compiled.pushdownForMatching());

    if (!compiled.apply(selected, meter).equals(expected)
        || compiled.apply(forMatching, meter).isEmpty() != expected.isEmpty()
        || (compiled.pushdown().decidesMatch()
            && forMatching.cells().isEmpty() != expected.isEmpty())) {
      throw new AssertionError(filter.toProto() + " on " + row + " with " + compiled.pushdown());
    }
    return !expected.isEmpty() && !selected.equals(row);
  }

  private static boolean passes(BytesFilter filter, ByteString bytes) {
    return filter.interval().contains(bytes, new CountingMeter()) && matches(filter.regex(), bytes);
  }

  private static boolean matches(@Nullable BigtableRegex regex, ByteString bytes) {
    return regex == null || bytes.toStringUtf8().matches(regex.pattern().toStringUtf8());
  }

  /** As the store's selection is defined. */
  private static Row select(Row row, Pushdown wanted) {
    ContentFilters content = wanted.content();
    Map<ColumnName, List<Cell>> columns = new LinkedHashMap<>();
    for (Cell cell : row.cells()) {
      var column = new ColumnName(cell.family(), cell.qualifier());
      Set<ColumnName> named = wanted.columns();
      if ((named.isEmpty()
              || named.contains(column)
              || named.contains(new ColumnName(ColumnName.ANY_FAMILY, cell.qualifier()))
              || named.contains(new ColumnName(cell.family(), null)))
          && matches(content.keys(), row.key())
          && passes(content.qualifiers(), cell.qualifier())
          && wanted.times().contains(cell.timestampMicros())) {
        columns.computeIfAbsent(column, _ -> new ArrayList<>()).add(cell);
      }
    }
    Map<String, Integer> counts = new HashMap<>();
    return new Row(
        row.key(),
        columns.values().stream()
            .map(
                versions ->
                    versions.stream()
                        .limit(wanted.versions())
                        .filter(it -> passes(content.values(), it.value()))
                        .toList())
            .filter(versions -> !versions.isEmpty())
            .limit(wanted.firstColumns())
            .flatMap(List::stream)
            .filter(
                it ->
                    counts.merge(content.perFamily() ? it.family() : "", 1, Integer::sum)
                        <= content.firstCells())
            .map(
                it ->
                    content.omitValues()
                        ? new Cell(
                            it.family(), it.qualifier(), it.timestampMicros(), ByteString.EMPTY)
                        : it)
            .toList());
  }

  private Row row() {
    var cells = new ArrayList<Cell>();
    double density = random.nextDouble();
    for (String family : FAMILIES) {
      for (String qualifier : List.of("a", "b", "c")) {
        for (long micros = 3; micros >= 0; micros--) {
          if (random.nextDouble() < density) {
            cells.add(new Cell(family, copyFromUtf8(qualifier), micros, copyFromUtf8(letter())));
          }
        }
      }
    }
    return new Row(copyFromUtf8(letter()), cells);
  }

  private Filter chain(int depth, boolean maySink) {
    var chain = FILTERS.chain();
    random.ints(random.nextInt(1, 5)).forEach(_ -> chain.filter(filter(depth, maySink)));
    return chain;
  }

  private Filter filter(int depth, boolean maySink) {
    long from = random.nextInt(3);
    return switch (random.nextInt(depth > 0 ? 22 : 17)) {
      case 0, 1, 2 -> FILTERS.family().exactMatch(letter());
      case 3 ->
          random.nextBoolean() ? FILTERS.family().regex("a|b") : FILTERS.qualifier().regex("[bc]");
      case 4, 5 -> FILTERS.qualifier().exactMatch(letter());
      case 6 ->
          FILTERS.qualifier().rangeWithinFamily(letter()).startClosed(letter()).endClosed(letter());
      case 7 -> FILTERS.timestamp().range().of(from, from + random.nextInt(1, 3));
      case 8 -> FILTERS.timestamp().range().startClosed(from);
      case 9 ->
          switch (random.nextInt(4)) {
            case 0 -> FILTERS.value().range().startClosed(letter()).endClosed(letter());
            case 1 -> FILTERS.value().regex("[ab]?");
            default -> FILTERS.value().exactMatch(letter());
          };
      case 10, 11 -> FILTERS.limit().cellsPerColumn(random.nextInt(1, 3));
      case 12, 13 -> FILTERS.limit().cellsPerRow(random.nextInt(1, 4));
      case 14 -> FILTERS.offset().cellsPerRow(random.nextInt(3));
      case 15 -> random.nextBoolean() ? FILTERS.value().strip() : FILTERS.key().regex("a|b");
      case 16 -> maySink && random.nextBoolean() ? FILTERS.sink() : FILTERS.pass();
      case 17, 18 ->
          FILTERS
              .interleave()
              .filter(filter(depth - 1, maySink))
              .filter(filter(depth - 1, maySink));
      case 19 ->
          FILTERS.interleave().filter(chain(depth - 1, maySink)).filter(chain(depth - 1, maySink));
      case 20 -> chain(depth - 1, maySink);
      default ->
          FILTERS.condition(chain(0, false)).then(chain(0, false)).otherwise(chain(0, false));
    };
  }

  private String letter() {
    return FAMILIES.get(random.nextInt(FAMILIES.size()));
  }
}
