package io.refloat.drill.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.refloat.drill.history.TableCall.Ending;
import io.refloat.drill.history.TableCall.Look;
import io.refloat.drill.history.TableCall.Shard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that every accepted operation ended, and that what was seen of each table is what the
 * completed ones give when run whole, one at a time, in some order that agrees with the clock.
 */
public final class OperationCheck {
  private OperationCheck() {}

  /** A table's first call is a look at it, before anything else was asked. */
  public static void check(Collection<TableCall> calls, ViolationLog violations) {
    check(calls, List.of(), violations);
  }

  /**
   * The same where the cluster has split, merged and moved shards {@code unasked}, listed by rising
   * id.
   */
  public static void check(
      Collection<TableCall> calls, List<UnaskedCall> unasked, ViolationLog violations) {
    unasked.forEach(it -> checkAlone(it.call(), violations));
    calls.forEach(call -> checkAlone(call, violations));
    calls.stream()
        .filter(call -> call.ending() != Ending.REFUSED)
        .collect(groupingBy(TableCall::table, TreeMap::new, toList()))
        .values()
        .forEach(ofTable -> checkOrder(ofTable, unasked, violations));
  }

  private static void checkOrder(
      List<TableCall> calls, List<UnaskedCall> allUnasked, ViolationLog violations) {
    TableCall first = calls.getFirst();
    List<UnaskedCall> unasked =
        allUnasked.stream()
            .filter(
                it ->
                    it.call().table().equals(first.table())
                        && it.call().deadline() >= first.invoked())
            .toList();
    var all = new ArrayList<>(calls);
    var reshaping = new ArrayList<UnaskedCall>();
    for (UnaskedCall each : unasked) {
      TableCall call = each.call();
      if (call.ending() != Ending.COMPLETED || call.action() instanceof TableCall.Move) {
        continue;
      }
      if (call.invoked() >= first.deadline()) {
        all.add(call);
        reshaping.add(each);
      } else {
        // The first look may already have seen it.
        all.add(new TableCall(call.table(), call.action(), Ending.UNKNOWN, call.window()));
      }
    }
    TableModel.Table initial =
        first.action() instanceof Look look ? TableModel.Table.seenIn(look) : TableModel.NONE;
    var model =
        new InTurn(new TableModel(unasked.stream().map(UnaskedCall::call).toList()), reshaping);
    OrderSearch.check(Promise.WHOLE_OPERATIONS, model, new InTurn.State(initial, 0), all)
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

  /**
   * Lets one of the cluster's operations take effect only after as many as had ended before it
   * began.
   */
  private static final class InTurn implements OrderSearch.Model<InTurn.State, TableCall> {
    private final TableModel model;
    private final IdentityHashMap<TableCall, Long> endedBefore = new IdentityHashMap<>();

    record State(TableModel.Table table, int unaskedPlaced) {}

    InTurn(TableModel model, List<UnaskedCall> unasked) {
      this.model = model;
      long[] turns = new long[unasked.size()];
      for (int i = 0; i < turns.length; i++) {
        // It comes after all that any earlier one does, which holds even if the clock has gone
        // back.
        for (int earlier = 0; earlier < i; earlier++) {
          UnaskedCall other = unasked.get(earlier);
          // An end before its own submission was read from a clock that had gone back.
          boolean hadEnded =
              other.submittedMicros() <= other.endedMicros()
                  && other.endedMicros() <= unasked.get(i).submittedMicros();
          turns[i] = Math.max(turns[i], turns[earlier] + (hadEnded ? 1 : 0));
        }
        endedBefore.put(unasked.get(i).call(), turns[i]);
      }
    }

    @Override
    public @Nullable State after(State state, TableCall call) {
      Long turn = endedBefore.get(call);
      TableModel.Table table =
          turn != null && state.unaskedPlaced() < turn ? null : model.after(state.table(), call);
      return table == null
          ? null
          : new State(table, state.unaskedPlaced() + (turn == null ? 0 : 1));
    }

    @Override
    public boolean onlyReads(TableCall call) {
      return model.onlyReads(call);
    }
  }
}
