package io.refloat.gateway.filter;

import static io.refloat.gateway.filter.Pushdown.ColumnName.ANY_FAMILY;
import static java.util.stream.Collectors.toCollection;

import com.google.bigtable.v2.ColumnRange;
import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import io.refloat.protocol.Limits;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns that can get through some filters: those that fit any of the patterns, and pass
 * {@code qualifiers}.
 *
 * @param exact all of those do get through
 */
record ColumnScope(Set<NamePattern> patterns, BytesFilter qualifiers, boolean exact) {
  static final ColumnScope ALL = single(null, null, true);
  private static final ColumnScope UNKNOWN = single(null, null, false);

  /** They are sent with every read, and a chain of interleaves would multiply them. */
  static final int MAX_PATTERNS = 2_000;

  private static final int MAX_NAME_BYTES = 64 << 10;

  /** The limit of {@link io.refloat.client.Cells#inEveryFamily}. */
  private static final int MAX_IN_EVERY_FAMILY = 16;

  /** What is null fits any name. */
  record NamePattern(@Nullable String family, @Nullable ByteString qualifier) {
    Stream<NamePattern> intersect(NamePattern other) {
      return agree(family, other.family) && agree(qualifier, other.qualifier)
          ? Stream.of(
              new NamePattern(
                  family == null ? other.family : family,
                  qualifier == null ? other.qualifier : qualifier))
          : Stream.of();
    }

    private static boolean agree(@Nullable Object one, @Nullable Object other) {
      return one == null || other == null || one.equals(other);
    }
  }

  /**
   * Empty unless the filter looks only at the names of columns, and so takes or leaves each whole.
   */
  static Optional<ColumnScope> of(RowFilter filter) {
    return switch (filter.getFilterCase()) {
      case FILTER_NOT_SET, PASS_ALL_FILTER -> Optional.of(ALL);
      case CHAIN -> combined(filter.getChain().getFiltersList(), ColumnScope::intersect);
      case INTERLEAVE -> combined(filter.getInterleave().getFiltersList(), ColumnScope::union);
      case COLUMN_RANGE_FILTER -> Optional.of(ofRange(filter.getColumnRangeFilter()));
      case FAMILY_NAME_REGEX_FILTER ->
          new BigtableRegex(filter.getFamilyNameRegexFilterBytes())
              .literal()
              .map(family -> single(family.toStringUtf8(), null, true))
              .or(() -> Optional.of(UNKNOWN));
      case COLUMN_QUALIFIER_REGEX_FILTER ->
          Optional.of(ofPattern(filter.getColumnQualifierRegexFilter()));
      default -> Optional.empty();
    };
  }

  ColumnScope intersect(ColumnScope other) {
    if ((long) patterns.size() * other.patterns.size() > MAX_PATTERNS) {
      return new ColumnScope(patterns, qualifiers, false);
    }
    return new ColumnScope(
            patterns.stream()
                .flatMap(own -> other.patterns.stream().flatMap(own::intersect))
                .collect(toCollection(LinkedHashSet::new)),
            qualifiers,
            exact && other.exact)
        .narrowedBy(Optional.of(other.qualifiers));
  }

  ColumnScope union(ColumnScope other) {
    if (patterns.size() + other.patterns.size() > MAX_PATTERNS) {
      return UNKNOWN;
    }
    var both = new LinkedHashSet<>(patterns);
    both.addAll(other.patterns);
    return new ColumnScope(
        both,
        qualifiers.orMore(other.qualifiers),
        exact && other.exact && qualifiers.equals(other.qualifiers));
  }

  /** The same as the store can be asked for them. Empty if it must be asked for all. */
  Set<Pushdown.ColumnName> selectable() {
    var names = new LinkedHashSet<Pushdown.ColumnName>();
    long bytes = 0;
    for (NamePattern pattern : patterns) {
      int qualifierBytes = pattern.qualifier == null ? 0 : pattern.qualifier.size();
      String family = pattern.family == null ? ANY_FAMILY : pattern.family;
      // A filter that names the empty family must not pass for one that names none.
      if (ANY_FAMILY.equals(pattern.family)
          || (pattern.family == null && pattern.qualifier == null)
          || qualifierBytes > Limits.MAX_QUALIFIER_BYTES) {
        return Set.of();
      }
      bytes += family.length() + qualifierBytes;
      names.add(new Pushdown.ColumnName(family, pattern.qualifier));
    }
    long inEveryFamily = patterns.stream().filter(pattern -> pattern.family == null).count();
    return bytes > MAX_NAME_BYTES || inEveryFamily > MAX_IN_EVERY_FAMILY ? Set.of() : names;
  }

  /** Whether the store would return just the columns that get through. */
  boolean isSelectedExactly() {
    return exact && (patterns.equals(ALL.patterns) || !selectable().isEmpty());
  }

  /** Takes nothing for a filter that servers cannot be asked for. */
  private ColumnScope narrowedBy(Optional<BytesFilter> filter) {
    Optional<BytesFilter> both = filter.flatMap(qualifiers::and);
    return new ColumnScope(patterns, both.orElse(qualifiers), exact && both.isPresent());
  }

  private static ColumnScope ofPattern(ByteString pattern) {
    return new BigtableRegex(pattern)
        .literal()
        .map(qualifier -> single(null, qualifier, true))
        .orElseGet(() -> ALL.narrowedBy(BytesFilter.matching(pattern, Limits.MAX_QUALIFIER_BYTES)));
  }

  private static ColumnScope ofRange(ColumnRange columns) {
    ByteInterval range = ByteInterval.of(columns);
    return range.holdsOnlyItsStart()
        ? single(columns.getFamilyName(), range.start(), true)
        : single(columns.getFamilyName(), null, true).narrowedBy(BytesFilter.within(range));
  }

  private static Optional<ColumnScope> combined(
      List<RowFilter> filters, BinaryOperator<ColumnScope> how) {
    List<ColumnScope> scopes = filters.stream().flatMap(filter -> of(filter).stream()).toList();
    return scopes.size() < filters.size()
        ? Optional.empty()
        : Optional.of(scopes.stream().reduce(how).orElse(ALL));
  }

  private static ColumnScope single(
      @Nullable String family, @Nullable ByteString qualifier, boolean exact) {
    return new ColumnScope(Set.of(new NamePattern(family, qualifier)), BytesFilter.ANY, exact);
  }
}
