package io.refloat.hbase.differential;

import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Query;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.io.TimeRange;
import org.apache.hadoop.hbase.util.Bytes;

/** Draws gets, lists of them, and scans. */
record RandomReads(Dice dice) {
  Object any() throws IOException {
    return switch (dice.below(10)) {
      case 0, 1, 2 -> get();
      case 3 -> List.of(get(), get(), new Get(dice.key()), new Get(dice.key()));
      default -> scan();
    };
  }

  private Get get() throws IOException {
    TimeRange times = dice.oneIn(5) ? dice.times() : TimeRange.allTime();
    Get get =
        new Get(dice.key()).readVersions(versions()).setTimeRange(times.getMin(), times.getMax());
    select(get, get::addFamily, get::addColumn, false);
    return get.setMaxResultsPerColumnFamily(limitOfFamily())
        .setRowOffsetPerColumnFamily(offsetInFamily())
        .setCheckExistenceOnly(dice.oneIn(8));
  }

  private Scan scan() throws IOException {
    TimeRange times = dice.oneIn(5) ? dice.times() : TimeRange.allTime();
    Scan scan = bounded(new Scan().setReversed(dice.oneIn(4)));
    scan.readVersions(versions()).setTimeRange(times.getMin(), times.getMax());
    scan.setMaxResultsPerColumnFamily(limitOfFamily())
        .setRowOffsetPerColumnFamily(offsetInFamily());
    select(scan, scan::addFamily, scan::addColumn, scan.isReversed());
    if (dice.oneIn(2)) {
      scan.setCaching(
          2 + dice.below(12)); // so that there are several pages, and seeks between them
    }
    if (dice.oneIn(6)) {
      scan.setLimit(1 + dice.below(12));
    } else if (dice.oneIn(8) && !(scan.hasFilter() && scan.getFilter().hasFilterRow())) {
      scan.setBatch(1 + dice.below(5)); // with a limit too, HBase may pass that
    }
    return scan;
  }

  private Scan bounded(Scan scan) {
    byte[] one = dice.key();
    byte[] other = dice.key();
    boolean inOrder = (Bytes.compareTo(one, other) < 0) != scan.isReversed();
    if (dice.oneIn(2)) {
      scan.withStartRow(inOrder ? one : other, !dice.oneIn(3));
    }
    if (dice.oneIn(2)) {
      scan.withStopRow(inOrder ? other : one, dice.oneIn(3));
    }
    return scan;
  }

  private void select(
      Query query, Consumer<byte[]> family, BiConsumer<byte[], byte[]> column, boolean reversed) {
    for (int left = dice.oneIn(2) ? 0 : 1 + dice.below(4); left > 0; left--) {
      if (dice.oneIn(2)) {
        family.accept(dice.family());
      } else {
        column.accept(dice.family(), dice.qualifier());
      }
    }
    if (dice.oneIn(16)) {
      TimeRange times = dice.times();
      query.setColumnFamilyTimeRange(dice.family(), times.getMin(), times.getMax());
    }
    if (dice.oneIn(16)) {
      query.setLoadColumnFamiliesOnDemand(false);
    }
    if (!dice.oneIn(6)) {
      query.setFilter(new RandomFilters(dice, reversed).any());
    }
  }

  private int versions() {
    return dice.oneIn(2) ? 1 : 2 + dice.below(3);
  }

  private int limitOfFamily() {
    return dice.oneIn(12) ? dice.below(4) : -1;
  }

  private int offsetInFamily() {
    return dice.oneIn(16) ? 1 + dice.below(3) : 0;
  }
}
