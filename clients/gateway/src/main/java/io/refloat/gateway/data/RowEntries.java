package io.refloat.gateway.data;

import com.google.common.collect.Lists;
import io.grpc.Status;
import io.refloat.gateway.filter.Pushdown.ColumnName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/**
 * The entries of a batch that are for one row and have no outcome yet. A row's changes are sent one
 * after another, so neighbours are joined into one change wherever that has the same effect.
 */
final class RowEntries {
  /** These keep a joined change below every limit that its entries are below. */
  private static final int MAX_JOINED_MUTATIONS = 1_000;

  private static final int MAX_JOINED_BYTES = 256 << 10;

  private static final Set<Status.Code> AT_FAULT =
      Set.of(Status.Code.INVALID_ARGUMENT, Status.Code.UNIMPLEMENTED);

  /** One entry, its place in the batch, and its size. */
  record Entry(int index, RowMutations mutations, int mutationCount, int bytes) {}

  private final Deque<List<Entry>> groups = new ArrayDeque<>(1);
  private final ObjIntConsumer<Status> outcomes;

  RowEntries(List<Entry> entries, ObjIntConsumer<Status> outcomes) {
    this.outcomes = outcomes;
    if (entries.size() == 1) {
      groups.add(entries);
    } else {
      group(entries);
    }
  }

  private void group(List<Entry> entries) {
    Set<ColumnName> columnsSet = new HashSet<>();
    long mutations = 0;
    long bytes = 0;
    for (Entry entry : entries) {
      mutations += entry.mutationCount;
      bytes += entry.bytes;
      if (groups.isEmpty()
          || entry.mutations.hasToken()
          || groups.getLast().getFirst().mutations.hasToken()
          || mutations > MAX_JOINED_MUTATIONS
          || bytes > MAX_JOINED_BYTES
          || !entry.mutations.canJoinPutsTo(columnsSet)) {
        groups.add(new ArrayList<>(1));
        columnsSet.clear();
        mutations = entry.mutationCount;
        bytes = entry.bytes;
      }
      groups.getLast().add(entry);
      entry.mutations.columnsSet().forEach(columnsSet::add);
    }
  }

  boolean isDone() {
    return groups.isEmpty();
  }

  /** What to apply next, as one change. */
  RowMutations next() {
    return RowMutations.joined(Lists.transform(groups.element(), Entry::mutations));
  }

  /** Takes the outcome of {@link #next}. If that was at fault, its halves are tried in turn. */
  void ended(Status outcome) {
    List<Entry> group = groups.remove();
    boolean atFault = !outcome.isOk() && AT_FAULT.contains(outcome.getCode());
    if (atFault && group.size() > 1) {
      groups.addFirst(group.subList(group.size() / 2, group.size()));
      groups.addFirst(group.subList(0, group.size() / 2));
      return;
    }
    group.forEach(entry -> outcomes.accept(outcome, entry.index));
    if (!outcome.isOk() && !atFault) {
      // It may yet land, or be sent again, and must not find later ones before it.
      giveUp(outcome.withDescription("not sent, because an earlier entry of its row failed"));
    }
  }

  void giveUp(Status why) {
    groups.forEach(group -> group.forEach(entry -> outcomes.accept(why, entry.index)));
    groups.clear();
  }
}
