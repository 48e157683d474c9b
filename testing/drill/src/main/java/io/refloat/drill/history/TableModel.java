package io.refloat.drill.history;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.refloat.drill.history.TableCall.Create;
import io.refloat.drill.history.TableCall.Drop;
import io.refloat.drill.history.TableCall.DropFamily;
import io.refloat.drill.history.TableCall.Ending;
import io.refloat.drill.history.TableCall.Look;
import io.refloat.drill.history.TableCall.Mark;
import io.refloat.drill.history.TableCall.Merge;
import io.refloat.drill.history.TableCall.Move;
import io.refloat.drill.history.TableCall.SetFamily;
import io.refloat.drill.history.TableCall.Shard;
import io.refloat.drill.history.TableCall.Split;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What each operation does to a table when it runs alone. */
final class TableModel implements OrderSearch.Model<TableModel.Table, TableCall> {
  static final Table NONE = new Table(ImmutableSortedSet.of(), Map.of(), Set.of(), null);

  /** The cluster's own operations. One on a shard that was moved may have taken it from there. */
  private final List<TableCall> unasked;

  TableModel(List<TableCall> unasked) {
    this.unasked = unasked;
  }

  /**
   * A table.
   *
   * @param starts the first key of each shard, so none if the table does not exist
   * @param moved the last move, if nothing that may place shards has come after it
   */
  record Table(
      ImmutableSortedSet<String> starts,
      Map<String, Integer> families,
      Set<String> marked,
      @Nullable TableCall moved) {
    static Table seenIn(Look look) {
      var starts = ImmutableSortedSet.copyOf(look.shards().stream().map(Shard::start).toList());
      return new Table(starts, look.families(), look.marked(), null);
    }

    Table withStarts(Set<String> newStarts) {
      return new Table(ImmutableSortedSet.copyOf(newStarts), families, marked, null);
    }

    Table withMoved(@Nullable TableCall move) {
      return new Table(starts, families, marked, move);
    }

    Table withCells(Map<String, Integer> newFamilies, Set<String> newMarked) {
      Set<String> kept = Sets.intersection(newMarked, newFamilies.keySet()).immutableCopy();
      return new Table(starts, ImmutableSortedMap.copyOf(newFamilies), kept, null);
    }
  }

  @Override
  public @Nullable Table after(Table table, TableCall call) {
    if (call.ending() == Ending.ROLLED_BACK) {
      return table.withMoved(null); // Undoing a close may open the shard on any server.
    }
    boolean exists = !table.starts().isEmpty();
    if (!(call.action() instanceof Look) && exists == (call.action() instanceof Create)) {
      return null;
    }
    return switch (call.action()) {
      case Create create ->
          NONE.withStarts(Sets.union(Set.of(""), ImmutableSortedSet.copyOf(create.splits())))
              .withCells(create.families(), Set.of());
      case Drop _ -> NONE;
      case SetFamily set ->
          table.withCells(
              ImmutableSortedMap.<String, Integer>naturalOrder()
                  .putAll(without(set.family(), table))
                  .put(set.family(), set.versions())
                  .buildOrThrow(),
              table.marked());
      case DropFamily drop -> table.withCells(without(drop.family(), table), table.marked());
      case Split split -> split(table, split.key());
      case Merge merge -> merge(table, merge.key());
      case Move _ -> table.withMoved(call);
      case Mark mark ->
          table.families().keySet().containsAll(mark.families())
              ? table.withCells(table.families(), Sets.union(table.marked(), mark.families()))
              : null;
      case Look look -> agrees(table, look, call.deadline()) ? table.withMoved(null) : null;
    };
  }

  @Override
  public boolean onlyReads(TableCall call) {
    return false;
  }

  private static Map<String, Integer> without(String family, Table table) {
    return Maps.filterKeys(table.families(), name -> !family.equals(name));
  }

  private static @Nullable Table split(Table table, String key) {
    return table.starts().contains(key)
        ? null
        : table.withStarts(Sets.union(table.starts(), Set.of(key)));
  }

  private static @Nullable Table merge(Table table, String key) {
    String next = table.starts().higher(key);
    return next == null ? null : table.withStarts(Sets.difference(table.starts(), Set.of(next)));
  }

  private boolean agrees(Table table, Look look, long seenBy) {
    if (!table.withMoved(null).equals(Table.seenIn(look))) {
      return false;
    }
    TableCall moved = table.moved();
    if (moved == null || !(moved.action() instanceof Move move) || !look.undisturbed()) {
      return true;
    }
    String start = Objects.requireNonNull(table.starts().floor(move.key()));
    return look.shards().stream()
            .anyMatch(shard -> shard.start().equals(start) && shard.server().equals(move.server()))
        || unasked.stream()
            .anyMatch(
                it ->
                    it.deadline() >= moved.invoked()
                        && it.invoked() <= seenBy
                        && mayTouch(it.action(), table, start));
  }

  private static boolean mayTouch(TableCall.Action action, Table table, String start) {
    return switch (action) {
      case Move move -> start.equals(table.starts().floor(move.key()));
      case Split split -> start.equals(table.starts().floor(split.key()));
      case Merge merge ->
          start.equals(table.starts().floor(merge.key()))
              || start.equals(table.starts().higher(merge.key()));
      default -> false;
    };
  }
}
