package io.refloat.shard;

import io.refloat.shard.model.CellFilters;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a selection's limits on columns and on cells leave of cells that have been read already.
 *
 * @param full whether no cell of a further column could be added
 * @param fullFamilies those that have reached a limit which holds for each family
 */
record FirstCells(List<ResultCell> cells, boolean full, Set<String> fullFamilies) {
  static boolean isLimited(Selection selection) {
    return orAll(selection.maxColumns()) < Integer.MAX_VALUE || selection.filters().maxCells() > 0;
  }

  static FirstCells of(List<ResultCell> read, Selection selection) {
    CellFilters filters = selection.filters();
    int maxColumns = orAll(selection.maxColumns());
    int maxCells = orAll(filters.maxCells());
    List<ResultCell> kept = new ArrayList<>();
    Set<String> fullFamilies = new HashSet<>();
    int columns = 0;
    int counted = 0;
    for (ResultCell cell : read) {
      String family = cell.column().family();
      boolean sameFamily = !kept.isEmpty() && kept.getLast().column().family().equals(family);
      boolean sameColumn =
          sameFamily
              && Arrays.equals(kept.getLast().column().qualifier(), cell.column().qualifier());
      counted = filters.perFamily() && !sameFamily ? 0 : counted;
      if (counted < maxCells && (sameColumn || columns < maxColumns)) {
        kept.add(cell);
        columns += sameColumn ? 0 : 1;
        if (++counted == maxCells && filters.perFamily()) {
          fullFamilies.add(family);
        }
      }
    }
    return new FirstCells(
        kept, columns == maxColumns || (!filters.perFamily() && counted == maxCells), fullFamilies);
  }

  private static int orAll(int limit) {
    return limit > 0 ? limit : Integer.MAX_VALUE;
  }
}
