package io.refloat.gateway.filter;

import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import io.refloat.client.Row;
import io.refloat.filter.ByteRegex;
import io.refloat.filter.FilterMeter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A row filter that has been checked, ready for any number of rows. */
public final class CompiledFilter {
  /** A reference in a growing list, and perhaps a copy of the cell. */
  private static final int HEAP_PER_POOLED_CELL = 48;

  /** Less is not worth taking a lock for. */
  private static final int LEAST_ALLOCATION = 64 << 10;

  private final Stage root;
  private final FamilyUse use;
  private final Pushdown pushdown;

  private final Set<String> families = new LinkedHashSet<>();

  /** One node of a filter. Its cells are in order, both before and after, and are not changed. */
  interface Stage {
    List<LabeledCell> apply(List<LabeledCell> cells, RowState row);
  }

  /** What the stages share while they filter one row. */
  static final class RowState {
    final ByteString key;
    final FilterMeter meter;
    final List<LabeledCell> sunk = new ArrayList<>();
    private long unreportedBytes;

    RowState(ByteString key, FilterMeter meter) {
      this.key = key;
      this.meter = meter;
    }

    /** Interleaves in a chain multiply their cells, so what they pool is paid for first. */
    void pool(List<LabeledCell> into, List<LabeledCell> cells) {
      unreportedBytes += (long) cells.size() * HEAP_PER_POOLED_CELL;
      if (unreportedBytes >= LEAST_ALLOCATION) {
        meter.allocate(unreportedBytes);
        unreportedBytes = 0;
      }
      into.addAll(cells);
    }

    /** There may be millions of copies, whose qualifiers differ only in the last of 16 KB. */
    void sort(List<LabeledCell> cells) {
      cells.sort(
          (one, other) -> {
            meter.compute(one.family().length() + (long) one.qualifier().size());
            return LabeledCell.ORDER.compare(one, other);
          });
    }
  }

  /** Throws INVALID_ARGUMENT if Bigtable would. What it allocates here, it holds for good. */
  public CompiledFilter(RowFilter filter, FilterMeter meter) {
    var patterns = new HashMap<String, ByteRegex>();
    root = FilterCompiler.compile(filter, meter, families::add, patterns::put);
    use = new FamilyUse(filter, patterns);
    pushdown = PushdownPlanner.plan(filter);
  }

  public Pushdown pushdown() {
    return pushdown;
  }

  /** Enough to tell whether the filter passes anything. */
  public Pushdown pushdownForMatching() {
    return pushdown.forMatching();
  }

  /** Those that any part of it names exactly, which the table must have. A pattern names none. */
  public Set<String> families() {
    return families;
  }

  /** Whether the drop of this family could change its answer. Safe to call from any thread. */
  public boolean needs(String family) {
    return families.contains(family) || use.needs(family);
  }

  /** Takes a row with at least the cells of the {@link #pushdown}. */
  public List<LabeledCell> apply(Row row, FilterMeter meter) {
    var cells = new ArrayList<LabeledCell>(row.cells().size());
    row.cells().forEach(cell -> cells.add(LabeledCell.of(cell)));
    cells.sort(Comparator.comparing(LabeledCell::family));
    var state = new RowState(row.key(), meter);
    List<LabeledCell> passed = root.apply(cells, state);
    if (state.sunk.isEmpty()) {
      return passed;
    }
    state.pool(state.sunk, passed);
    state.sort(state.sunk);
    return state.sunk;
  }
}
