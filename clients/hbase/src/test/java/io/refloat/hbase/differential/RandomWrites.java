package io.refloat.hbase.differential;

import static org.apache.hadoop.hbase.HConstants.LATEST_TIMESTAMP;
import static org.apache.hadoop.hbase.util.Bytes.toBytes;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.io.TimeRange;

/** Draws writes to one row, each of which HBase applies at one instant. */
record RandomWrites(Dice dice, byte[] row) {
  Object any() throws IOException {
    return switch (dice.below(12)) {
      case 0, 1 -> put(4);
      case 2, 3 -> delete();
      case 4, 5 -> delta();
      case 6, 7 -> rowMutations();
      case 8 -> putsAndDeletes();
      default -> checkAndMutate();
    };
  }

  Put put(int mostCells) {
    var put = new Put(row);
    for (int left = 1 + dice.below(mostCells); left > 0; left--) {
      byte[] qualifier = dice.qualifier();
      byte[] value =
          Arrays.equals(qualifier, Dice.COUNTER) ? toBytes((long) dice.below(3)) : dice.value();
      put.addColumn(dice.family(), qualifier, timeOrNow(4), value);
    }
    return put;
  }

  private Delete delete() {
    if (dice.oneIn(10)) {
      return new Delete(row).setTimestamp(timeOrNow(2));
    }
    var delete = new Delete(row);
    for (int left = 1 + dice.below(3); left > 0; left--) {
      byte[] family = dice.family();
      byte[] qualifier = dice.qualifier();
      switch (dice.below(7)) {
        case 0 -> delete.addFamily(family, timeOrNow(2));
        case 1 -> delete.addFamilyVersion(family, timeOrNow(8));
        case 2, 3 -> delete.addColumns(family, qualifier, timeOrNow(2));
        case 4 -> delete.addColumn(family, qualifier).addColumn(family, qualifier);
        default -> delete.addColumn(family, qualifier, timeOrNow(2));
      }
    }
    return delete;
  }

  private Mutation delta() throws IOException {
    TimeRange times = dice.oneIn(4) ? dice.times() : TimeRange.allTime();
    if (dice.oneIn(2)) {
      var append =
          new Append(row).setTimestamp(timeOrNow(2)).setTimeRange(times.getMin(), times.getMax());
      return append
          .addColumn(dice.family(), dice.oneOf("s", "t"), dice.value())
          .setReturnResults(!dice.oneIn(5));
    }
    var increment = new Increment(row).setTimeRange(times.getMin(), times.getMax());
    for (int left = 1 + dice.below(2); left > 0; left--) {
      increment.addColumn(
          dice.family(), dice.oneIn(12) ? dice.qualifier() : Dice.COUNTER, dice.below(7) - 2);
    }
    return increment.setReturnResults(!dice.oneIn(5));
  }

  private List<Mutation> putsAndDeletes() {
    var mutations = new ArrayList<Mutation>();
    for (int left = 2 + dice.below(2); left > 0; left--) {
      mutations.add(dice.oneIn(3) ? delete() : put(4));
    }
    return mutations;
  }

  private RowMutations rowMutations() throws IOException {
    List<Mutation> mutations = putsAndDeletes();
    if (dice.oneIn(3)) {
      mutations.add(delta());
    }
    return RowMutations.of(mutations);
  }

  private CheckAndMutate checkAndMutate() throws IOException {
    CheckAndMutate.Builder check = CheckAndMutate.newBuilder(row);
    switch (dice.below(5)) {
      case 0 -> check.ifMatches(new RandomFilters(dice, false).any());
      case 1 -> check.ifNotExists(dice.family(), dice.qualifier());
      default -> check.ifMatches(dice.family(), dice.qualifier(), dice.operator(), dice.value());
    }
    if (dice.oneIn(5)) {
      check.timeRange(dice.times());
    }
    return switch (dice.below(5)) {
      case 0, 1 -> check.build(put(3));
      case 2 -> check.build(delete());
      case 3 -> check.build(rowMutations());
      default -> {
        Mutation delta = delta();
        yield delta instanceof Append append ? check.build(append) : check.build((Increment) delta);
      }
    };
  }

  private long timeOrNow(int nowOnceIn) {
    return dice.oneIn(nowOnceIn) ? LATEST_TIMESTAMP : dice.time();
  }
}
