package io.refloat.hbase.action;

import io.refloat.client.RowChange;
import io.refloat.hbase.call.Work;
import io.refloat.hbase.write.RowWrite;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Row;
import org.jspecify.annotations.Nullable;

/**
 * A batch's actions on one row, in the steps that a region would take. It gathers puts and deletes,
 * and applies them at one instant when another kind of write comes to the row, an increment or
 * append to any row, or nothing more. A get does not wait.
 */
final class RowSteps {
  /** An action, and its place in the batch. */
  record Placed(int index, Row action) {}

  /** One action, or several puts and deletes. */
  record Step(List<Placed> members) {
    Work<?> work() {
      return members.size() == 1
          ? Actions.any(members.get(0).action())
          : Actions.together(members.stream().map(it -> (Mutation) it.action()).toList());
    }

    /** Null unless it is one put or delete that needs no read. */
    @Nullable RowChange asPlainChange() {
      Row action = members.get(0).action();
      if (members.size() > 1 || !(action instanceof Put || action instanceof Delete)) {
        return null;
      }
      try {
        return RowWrite.asPlainChange((Mutation) action);
      } catch (IOException | RuntimeException refused) {
        return null; // its work fails in the same way
      }
    }
  }

  private final Deque<Step> steps = new ArrayDeque<>(1);
  private List<Placed> gathered = new ArrayList<>(1);

  private int deltasBeforeGathering;

  /** {@code deltasBefore} counts the batch's increments and appends so far, to whatever rows. */
  void add(int index, Row action, int deltasBefore) {
    var placed = new Placed(index, action);
    if (action instanceof Put || action instanceof Delete) {
      if (gathered.isEmpty() || (deltasBefore != deltasBeforeGathering && !isDatedPut(action))) {
        endGathering();
        deltasBeforeGathering = deltasBefore;
      }
      gathered.add(placed);
      return;
    }
    if (!(action instanceof Get)) {
      endGathering();
    }
    steps.add(new Step(List.of(placed)));
  }

  /** Nothing may be added once this has been called. */
  @Nullable Step next() {
    endGathering();
    return steps.poll();
  }

  /** Whether {@link #next} has given them all. */
  boolean isEmpty() {
    return steps.isEmpty();
  }

  /** Has the members of a step that was refused tried alone. Deletes go last, to hide the puts. */
  void takeApart(Step refused) {
    var members = new ArrayList<>(refused.members());
    members.sort(Comparator.comparing(it -> it.action() instanceof Delete));
    for (int i = members.size() - 1; i >= 0; i--) {
      steps.addFirst(new Step(List.of(members.get(i))));
    }
  }

  /** In HBase an earlier delete hides such a put by its timestamps, whatever lies between them. */
  private static boolean isDatedPut(Row action) {
    return action instanceof Put put
        && put.getFamilyCellMap().values().stream()
            .flatMap(List::stream)
            .allMatch(cell -> cell.getTimestamp() != HConstants.LATEST_TIMESTAMP);
  }

  private void endGathering() {
    if (!gathered.isEmpty()) {
      steps.add(new Step(gathered));
      gathered = new ArrayList<>(0);
    }
  }
}
