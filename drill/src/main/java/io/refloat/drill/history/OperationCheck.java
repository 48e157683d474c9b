package io.refloat.drill.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.refloat.drill.history.TableCall.Ending;
import io.refloat.drill.history.TableCall.Look;
import io.refloat.drill.history.TableCall.Shard;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;

/**
 * Checks that every accepted operation ended, and that what was seen of each table is what the
 * completed ones give when run whole, one at a time, in some order that agrees with the clock.
 */
public final class OperationCheck {
  private OperationCheck() {}

  /** A table's first call is a look at it, before anything else was asked. */
  public static void check(Collection<TableCall> calls, ViolationLog violations) {
    calls.forEach(call -> checkAlone(call, violations));
    calls.stream()
        .filter(call -> call.ending() != Ending.REFUSED)
        .collect(groupingBy(TableCall::table, TreeMap::new, toList()))
        .values()
        .forEach(ofTable -> checkOrder(ofTable, violations));
  }

  private static void checkOrder(List<TableCall> calls, ViolationLog violations) {
    TableModel.Table initial =
        calls.getFirst().action() instanceof Look look
            ? TableModel.Table.seenIn(look)
            : TableModel.NONE;
    OrderSearch.check(Promise.WHOLE_OPERATIONS, new TableModel(), initial, calls)
        .ifPresent(violations::add);
  }

  private static void checkAlone(TableCall call, ViolationLog violations) {
    if (call.ending() == Ending.UNENDED) {
      violations.add(broken("an accepted operation never ended", call));
    } else if (call.ending() == Ending.COMPLETED_DESPITE_CANCEL) {
      violations.add(broken("an operation completed after its cancel was accepted", call));
    } else if (call.action() instanceof Look look && !coversEveryKeyOnce(look.shards())) {
      violations.add(broken("the shards have a gap or an overlap", call));
    }
  }

  private static boolean coversEveryKeyOnce(List<Shard> shards) {
    String reached = "";
    for (int index = 0; index < shards.size(); index++) {
      Shard shard = shards.get(index);
      boolean last = index == shards.size() - 1;
      if (!shard.start().equals(reached)
          || (last ? !shard.end().isEmpty() : shard.end().compareTo(reached) <= 0)) {
        return false;
      }
      reached = shard.end();
    }
    return true;
  }

  private static Violation broken(String summary, TableCall call) {
    return Violation.of(Promise.WHOLE_OPERATIONS, summary, List.of(call));
  }
}
