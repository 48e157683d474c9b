package io.refloat.server.scheduling;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs so many tasks at once. A table takes no more slots than it leaves free, so that one which
 * comes later need not wait at all. A slot that is freed goes to the table that holds the fewest,
 * and within a table to the task whose deadline is nearest. After an outage that is the one which
 * has waited longest in its client, and not the one which happened to arrive first. What waits here
 * has been admitted against the memory budget, and that is its bound.
 */
final class FairQueue {
  /** Work in two parts, of which only the first needs a slot. */
  interface Task {
    /**
     * Runs in a slot, and returns what is left to do without one, which must be brief.
     *
     * @param queued whether it had to wait for the slot
     */
    Runnable run(boolean queued);
  }

  private static final class Table {
    final long id;
    final Queue<Waiting> waiting = new PriorityQueue<>();
    int running;

    Table(long id) {
      this.id = id;
    }
  }

  private record Waiting(Table table, Task task, long sinceNanos, long dueNanos, long number)
      implements Comparable<Waiting> {
    @Override
    public int compareTo(Waiting other) {
      long later = dueNanos - other.dueNanos;
      return later != 0 ? Long.signum(later) : Long.compare(number, other.number);
    }
  }

  private final Environment environment;
  private final Executor threads;
  private final Metrics.Timer waits;

  // Guarded by this. The table that was served longest ago comes first.
  private final SequencedMap<Long, Table> tables = new LinkedHashMap<>();
  private int slots;
  private int running;
  private int waiting;
  private long submitted;

  /** {@code threads} must have one for each slot. */
  FairQueue(String name, Environment environment, int slots, Executor threads) {
    this.environment = environment;
    this.slots = slots;
    this.threads = threads;
    Metrics metrics = environment.metrics();
    waits =
        metrics.timer(
            "refloat_request_queue_seconds", "How long work waited for its turn.", "queue", name);
    metrics.gauge(
        "refloat_request_queue_depth", "Work that waits for its turn.", this::depth, "queue", name);
  }

  /** Never blocks. */
  void submit(long tableId, long dueNanos, Task task) {
    Waiting entry;
    synchronized (this) {
      Table table = tables.computeIfAbsent(tableId, Table::new);
      entry = new Waiting(table, task, environment.nanos(), dueNanos, submitted++);
      if (!table.waiting.isEmpty() || !hasSlotFor(table)) {
        table.waiting.add(entry);
        waiting++;
        return;
      }
      take(table);
    }
    threads.execute(() -> workOff(entry, false));
  }

  /** Runs the task on the calling thread, unless it would have to wait for a slot. */
  boolean tryHere(long tableId, Task task) {
    Table table;
    synchronized (this) {
      table = tables.containsKey(tableId) ? tables.get(tableId) : new Table(tableId);
      if (!table.waiting.isEmpty() || !hasSlotFor(table)) {
        return false;
      }
      take(table);
    }
    waits.recordNanos(0);
    Runnable rest = runInSlot(table, task, false);
    takeWhatFits().forEach(this::startQueued);
    rest.run();
    return true;
  }

  /** Tasks that are running beyond the new number end in their own time. */
  void resize(int newSlots) {
    synchronized (this) {
      slots = newSlots;
    }
    takeWhatFits().forEach(this::startQueued);
  }

  synchronized boolean hasWaiting(long tableId) {
    Table table = tables.get(tableId);
    return table != null && !table.waiting.isEmpty();
  }

  synchronized int depth() {
    return waiting;
  }

  private void startQueued(Waiting entry) {
    threads.execute(() -> workOff(entry, true));
  }

  /** Goes on with whatever is due next, so that a backlog wakes no thread. */
  private void workOff(Waiting first, boolean firstQueued) {
    boolean queued = firstQueued;
    for (List<Waiting> due = List.of(first); !due.isEmpty(); due = takeWhatFits()) {
      due.subList(1, due.size()).forEach(this::startQueued);
      Waiting entry = due.getFirst();
      waits.record(environment.since(entry.sinceNanos()));
      runInSlot(entry.table(), entry.task(), queued).run();
      queued = true;
    }
  }

  private Runnable runInSlot(Table table, Task task, boolean queued) {
    Runnable rest = null;
    try {
      rest = task.run(queued);
      return rest;
    } finally {
      giveBack(table);
      if (rest == null) {
        takeWhatFits().forEach(this::startQueued);
      }
    }
  }

  private synchronized List<Waiting> takeWhatFits() {
    if (waiting == 0) {
      return List.of();
    }
    var due = new ArrayList<Waiting>();
    for (Table next = nextTable(); next != null; next = nextTable()) {
      due.add(next.waiting.remove());
      waiting--;
      take(next);
    }
    return due;
  }

  private @Nullable Table nextTable() {
    Table best = null;
    for (Table table : tables.values()) {
      if (!table.waiting.isEmpty() && (best == null || table.running < best.running)) {
        best = table;
      }
    }
    return best != null && hasSlotFor(best) ? best : null;
  }

  private boolean hasSlotFor(Table table) {
    return slots - running > table.running || slots - runningWithinShares() > table.running;
  }

  /** After a resize a table may hold more than half of the slots. That must shut no other out. */
  private int runningWithinShares() {
    int counted = 0;
    for (Table table : tables.values()) {
      counted += Math.min(table.running, (slots + 1) / 2);
    }
    return counted;
  }

  private void take(Table table) {
    running++;
    table.running++;
    tables.putLast(table.id, table);
  }

  private synchronized void giveBack(Table table) {
    running--;
    if (--table.running == 0 && table.waiting.isEmpty()) {
      tables.remove(table.id);
    }
  }
}
