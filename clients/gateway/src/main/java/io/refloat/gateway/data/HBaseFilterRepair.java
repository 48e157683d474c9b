package io.refloat.gateway.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Undoes what {@code bigtable-hbase} does to two of HBase's filters. */
final class HBaseFilterRepair {
  private static final RowFilter STRIP =
      RowFilter.newBuilder().setStripValueTransformer(true).build();

  /** What it sends for a KeyOnlyFilter, which in HBase limits no versions. */
  static final RowFilter KEY_ONLY =
      RowFilter.newBuilder()
          .setChain(
              RowFilter.Chain.newBuilder()
                  .addFilters(RowFilter.newBuilder().setCellsPerColumnLimitFilter(1))
                  .addFilters(STRIP))
          .build();

  /** Ends a prefix. Java's patterns lack it, so a caller's own has it only at both ends. */
  private static final String ANY_BYTES = "\\C*";

  /** A quoted backslash is matched too, so that it is not taken to quote what follows it. */
  private static final Pattern QUOTED_TWICE = Pattern.compile("\\\\(?:@([@{}])|(\\\\))");

  private HBaseFilterRepair() {}

  static RowFilter ofKeyOnly(RowFilter filter) {
    return everywhere(filter, part -> part.equals(KEY_ONLY) ? STRIP : part);
  }

  /** It quotes a column prefix for RE2, and then again for a language that Bigtable lacks. */
  static RowFilter ofPrefixes(RowFilter filter) {
    return everywhere(filter, HBaseFilterRepair::quotedOnce);
  }

  private static RowFilter quotedOnce(RowFilter filter) {
    String pattern = filter.getColumnQualifierRegexFilter().toString(ISO_8859_1);
    if (!pattern.endsWith(ANY_BYTES) || pattern.startsWith(ANY_BYTES)) {
      return filter;
    }
    String meant = QUOTED_TWICE.matcher(pattern).replaceAll("\\\\$1$2");
    return RowFilter.newBuilder()
        .setColumnQualifierRegexFilter(ByteString.copyFrom(meant, ISO_8859_1))
        .build();
  }

  /** From the outside in, so that no repair makes its parent look like one to repair. */
  private static RowFilter everywhere(RowFilter filter, UnaryOperator<RowFilter> repair) {
    RowFilter.Builder whole = repair.apply(filter).toBuilder();
    for (RowFilter.Builder part : partsOf(whole)) {
      RowFilter repaired = everywhere(part.build(), repair);
      part.clear().mergeFrom(repaired);
    }
    return whole.build();
  }

  static List<RowFilter.Builder> partsOf(RowFilter.Builder filter) {
    if (filter.hasChain()) {
      return filter.getChainBuilder().getFiltersBuilderList();
    }
    if (filter.hasInterleave()) {
      return filter.getInterleaveBuilder().getFiltersBuilderList();
    }
    var parts = new ArrayList<RowFilter.Builder>();
    if (filter.getCondition().hasPredicateFilter()) {
      parts.add(filter.getConditionBuilder().getPredicateFilterBuilder());
    }
    if (filter.getCondition().hasTrueFilter()) {
      parts.add(filter.getConditionBuilder().getTrueFilterBuilder());
    }
    if (filter.getCondition().hasFalseFilter()) {
      parts.add(filter.getConditionBuilder().getFalseFilterBuilder());
    }
    return parts;
  }
}
