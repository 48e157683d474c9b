package io.refloat.server.scheduling;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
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
     * Runs in a slot, and returns what is left to do without one.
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

  private final String name;
  private final Environment environment;
  private final boolean computes;
  private final Metrics.Timer waits;

  // Guarded by this. The table that was served longest ago comes first.
  private final SequencedMap<Long, Table> tables = new LinkedHashMap<>();
  private int slots;
  private int running;
  private int waiting;
  private long submitted;

  /**
   * @param computes whether tasks keep a processor busy. A backlog of those is worked off by
   *     dedicated threads: cheap ones are never preempted, and would keep every other from running.
   */
  FairQueue(String name, Environment environment, int slots, boolean computes) {
    this.name = name;
    this.environment = environment;
    this.slots = slots;
    this.computes = computes;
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
    environment.start(name, () -> runAlone(entry, false));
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
    if (computes) {
      environment.startDedicated(name, () -> workOffBacklog(entry));
    } else {
      environment.start(name, () -> runAlone(entry, true));
    }
  }

  private void runAlone(Waiting entry, boolean queued) {
    Runnable rest;
    try {
      rest = runInSlot(entry, queued);
    } finally {
      takeWhatFits().forEach(this::startQueued);
    }
    rest.run();
  }

  private void workOffBacklog(Waiting first) {
    for (List<Waiting> due = List.of(first); !due.isEmpty(); due = takeWhatFits()) {
      due.stream().skip(1).forEach(this::startQueued);
      environment.start(name, runInSlot(due.getFirst(), true));
    }
  }

  private Runnable runInSlot(Waiting entry, boolean queued) {
    waits.record(environment.since(entry.sinceNanos()));
    try {
      return entry.task().run(queued);
    } finally {
      giveBack(entry.table());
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
