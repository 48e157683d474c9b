package io.refloat.server.scheduling;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs so many tasks at once, each on a thread of its own. A free slot goes to the table that holds
 * the fewest, and within a table to the task that came first. What waits here has been admitted
 * against the memory budget, and that is its bound.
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
    final Queue<Waiting> waiting = new ArrayDeque<>();
    int running;

    Table(long id) {
      this.id = id;
    }
  }

  private record Waiting(Table table, Task task, long sinceNanos) {}

  private final String name;
  private final Environment environment;
  private final boolean keepsSlotsFree;
  private final Metrics.Timer waits;

  // Guarded by this. The table that was served longest ago comes first.
  private final SequencedMap<Long, Table> tables = new LinkedHashMap<>();
  private int slots;
  private int running;
  private int waiting;

  /**
   * @param keepsSlotsFree for slots that may be held for long. A table then takes no more than it
   *     leaves free, so that one which comes later need not wait at all.
   */
  FairQueue(String name, Environment environment, int slots, boolean keepsSlotsFree) {
    this.name = name;
    this.environment = environment;
    this.slots = slots;
    this.keepsSlotsFree = keepsSlotsFree;
    Metrics metrics = environment.metrics();
    waits =
        metrics.timer(
            "refloat_request_queue_seconds", "How long work waited for its turn.", "queue", name);
    metrics.gauge(
        "refloat_request_queue_depth", "Work that waits for its turn.", this::depth, "queue", name);
  }

  /** Never blocks. */
  void submit(long tableId, Task task) {
    Waiting entry;
    synchronized (this) {
      Table table = tables.computeIfAbsent(tableId, Table::new);
      entry = new Waiting(table, task, environment.nanos());
      if (!table.waiting.isEmpty() || !hasSlotFor(table)) {
        table.waiting.add(entry);
        waiting++;
        return;
      }
      take(table);
    }
    start(entry, false);
  }

  /** Tasks that are running beyond the new number end in their own time. */
  void resize(int newSlots) {
    synchronized (this) {
      slots = newSlots;
    }
    startWhatFits();
  }

  synchronized int depth() {
    return waiting;
  }

  private void start(Waiting entry, boolean queued) {
    environment.start(
        name,
        () -> {
          waits.record(environment.since(entry.sinceNanos()));
          Runnable rest;
          try {
            rest = entry.task().run(queued);
          } finally {
            giveBack(entry.table());
            startWhatFits();
          }
          rest.run();
        });
  }

  private void startWhatFits() {
    List<Waiting> due;
    synchronized (this) {
      if (waiting == 0) {
        return;
      }
      due = new ArrayList<>();
      for (Table next = nextTable(); next != null; next = nextTable()) {
        due.add(next.waiting.remove());
        waiting--;
        take(next);
      }
    }
    due.forEach(entry -> start(entry, true));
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
    return slots - running > (keepsSlotsFree ? table.running : 0);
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
