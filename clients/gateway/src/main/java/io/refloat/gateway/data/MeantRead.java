package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.invalid;
import static io.refloat.gateway.data.RowFilters.branchesOf;
import static io.refloat.gateway.data.RowFilters.chainOf;
import static io.refloat.gateway.data.RowFilters.leavesOf;
import static io.refloat.gateway.data.RowFilters.linksOf;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import com.google.bigtable.v2.RowFilter;
import com.google.bigtable.v2.TimestampRange;
import io.refloat.gateway.filter.LabeledCell;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The filter of a read, as its caller meant it.
 *
 * <p>{@code bigtable-hbase} sends a chain of the parts that a scan has: its columns, its range of
 * time, its limit on versions (first, if there is no such range), its filter, and its families' own
 * ranges of time. HBase applies all ranges before the filter, and counts versions after it.
 *
 * @param onlyFamilies unless empty, the request may also have asked for just these families
 */
record MeantRead(RowFilter filter, Set<String> onlyFamilies) {
  private static final Pattern QUOTED_FAMILY = Pattern.compile("(?:\\w|\\\\[.-]){1,255}+");

  static MeantRead asSent(RowFilter filter) {
    return new MeantRead(filter, Set.of());
  }

  static MeantRead inHBasesOrder(RowFilter sent) {
    var parts = new ArrayList<>(sent.hasChain() ? sent.getChain().getFiltersList() : List.of(sent));
    Set<String> ranged = parts.isEmpty() ? Set.of() : familiesWithRanges(parts.getLast());
    boolean isSure = true;
    if (!ranged.isEmpty()) {
      RowFilter ranges = parts.removeLast();
      isSure = parts.stream().anyMatch(MeantRead::namesFamilies);
      parts.addFirst(rangesForAll(ranges, ranged, removeRangeOfScan(parts)));
      // Servers are asked only for the columns that are named before an interleave of ranges.
      parts.stream()
          .skip(1)
          .filter(MeantRead::namesOnlyColumns)
          .findFirst()
          .ifPresent(parts::addFirst);
    }
    return new MeantRead(
        HBaseFilterRepair.ofStripping(countingVersionsLast(parts)), isSure ? Set.of() : ranged);
  }

  /** Throws if the request's two meanings differ on these cells, which the filter has passed. */
  void checkUnambiguous(List<LabeledCell> cells) {
    if (!onlyFamilies.isEmpty()
        && !cells.stream().allMatch(it -> onlyFamilies.contains(it.family()))) {
      throw invalid(
          "bigtable-hbase sends a family's range of time as it sends a filter for that family alone. Name the families that you want with addFamily");
    }
  }

  /** Empty for any other part. Single milliseconds are those of a TimestampsFilter. */
  private static Set<String> familiesWithRanges(RowFilter part) {
    List<List<RowFilter>> pairs =
        branchesOf(part).stream().map(it -> it.getChain().getFiltersList()).toList();
    if (!pairs.stream()
            .allMatch(
                it ->
                    it.size() == 2
                        && isFamily(it.getFirst())
                        && it.getLast().hasTimestampRangeFilter())
        || pairs.stream().noneMatch(it -> isRangeOfTime(it.getLast()))) {
      return Set.of();
    }
    Set<String> names =
        pairs.stream()
            .map(it -> it.getFirst().getFamilyNameRegexFilter().replace("\\", ""))
            .collect(toSet());
    return names.size() == pairs.size() ? names : Set.of();
  }

  private static Optional<RowFilter> removeRangeOfScan(List<RowFilter> parts) {
    int at = !parts.isEmpty() && namesFamilies(parts.getFirst()) ? 1 : 0;
    boolean isBeforeLimit =
        at + 1 < parts.size()
            && parts.get(at).hasTimestampRangeFilter()
            && parts.get(at + 1).hasCellsPerColumnLimitFilter();
    return isBeforeLimit || (at < parts.size() && isRangeOfTime(parts.get(at)))
        ? Optional.of(parts.remove(at))
        : Optional.empty();
  }

  /** A family's own range takes the place of the scan's. */
  private static RowFilter rangesForAll(
      RowFilter ranges, Set<String> ranged, Optional<RowFilter> ofScan) {
    var others = new ArrayList<RowFilter>();
    others.add(RowFilter.newBuilder().setFamilyNameRegexFilter(anyNameBut(ranged)).build());
    ofScan.ifPresent(others::add);
    var all =
        RowFilter.Interleave.newBuilder()
            .addAllFilters(branchesOf(ranges))
            .addFilters(chainOf(others));
    return RowFilter.newBuilder().setInterleave(all).build();
  }

  /** RE2 has no negation, so this follows the names letter by letter. */
  private static String anyNameBut(Set<String> names) {
    Map<String, Set<String>> rests =
        names.stream()
            .filter(it -> !it.isEmpty())
            .collect(
                groupingBy(
                    it -> it.substring(0, 1).replaceAll("\\W", "\\\\$0"),
                    mapping(it -> it.substring(1), toSet())));
    if (rests.isEmpty()) {
      return ".+";
    }
    String anotherLetter = "[^" + String.join("", rests.keySet()) + "].*";
    return rests.entrySet().stream()
        .map(it -> it.getKey() + anyNameBut(it.getValue()))
        .collect(joining("|", "(" + anotherLetter + "|", names.contains("") ? ")" : ")?"));
  }

  /** Moves the limit behind the last filter that picks among a column's versions. */
  private static RowFilter countingVersionsLast(List<RowFilter> parts) {
    int limit = (int) parts.stream().takeWhile(it -> !it.hasCellsPerColumnLimitFilter()).count();
    if (limit == parts.size()) {
      return chainOf(parts);
    }
    var links = new ArrayList<>(linksOf(chainOf(parts.subList(limit + 1, parts.size()))));
    int place = 0;
    for (int i = 0; i < links.size() && !needsLimitFirst(links.get(i)); i++) {
      if (leavesOf(links.get(i)).anyMatch(MeantRead::picksAmongVersions)) {
        place = i + 1;
      }
    }
    links.add(place, parts.get(limit));
    links.addAll(0, parts.subList(0, limit));
    return chainOf(links);
  }

  /** A condition is a SingleColumnValueFilter, which has its own limit if it wants the newest. */
  private static boolean picksAmongVersions(RowFilter filter) {
    RowFilter test = filter.hasCondition() ? filter.getCondition().getPredicateFilter() : filter;
    return leavesOf(test).noneMatch(RowFilter::hasCellsPerColumnLimitFilter)
        && leavesOf(test).anyMatch(it -> it.hasTimestampRangeFilter() || RowFilters.isOnValues(it));
  }

  private static boolean needsLimitFirst(RowFilter filter) {
    return leavesOf(filter).anyMatch(RowFilter::hasSink) || countsOlderVersions(filter);
  }

  /**
   * A row's first cell is the same under any limit, and a page of columns has a limit of its own.
   */
  private static boolean countsOlderVersions(RowFilter filter) {
    return linksOf(filter).stream()
        .takeWhile(it -> it.getCellsPerColumnLimitFilter() != 1)
        .anyMatch(
            it ->
                it.hasInterleave()
                    ? branchesOf(it).stream().anyMatch(MeantRead::countsOlderVersions)
                    : it.getCellsPerRowLimitFilter() > 1 || it.hasCellsPerRowOffsetFilter());
  }

  private static boolean namesFamilies(RowFilter part) {
    return branchesOf(part).stream()
        .allMatch(it -> linksOf(it).stream().anyMatch(MeantRead::isFamily));
  }

  private static boolean namesOnlyColumns(RowFilter part) {
    return leavesOf(part).allMatch(it -> isFamily(it) || it.hasColumnQualifierRegexFilter());
  }

  private static boolean isFamily(RowFilter filter) {
    return QUOTED_FAMILY.matcher(filter.getFamilyNameRegexFilter()).matches();
  }

  private static boolean isRangeOfTime(RowFilter filter) {
    TimestampRange range = filter.getTimestampRangeFilter();
    return filter.hasTimestampRangeFilter()
        && range.getEndTimestampMicros() - range.getStartTimestampMicros() != 1_000;
  }
}
