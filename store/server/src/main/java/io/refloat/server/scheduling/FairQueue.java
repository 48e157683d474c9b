package io.refloat.server.scheduling;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs so many tasks at once. A flow takes no more slots than it leaves free, so that one which
 * comes later need not wait at all. A slot that is freed goes to the flow that has cost least of
 * late, and within a flow to the task whose deadline is nearest. After an outage that is the one
 * which has waited longest in its client, and not the one which happened to arrive first. What
 * waits here has been admitted against the memory budget, and that is its bound.
 *
 * <p>By that rule two flows have the same slots whatever their priorities. So one of low priority
 * lends each slot that it could have to any of normal priority that is ahead of it.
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

  /** One flow's place in one queue, whose lock guards it. */
  static final class Line {
    private final Flow flow;
    private final Queue<Waiting> tasks = new PriorityQueue<>(1);
    private volatile boolean hasWaiting;
    private volatile long lastWaitNanos;
    private int running;

    // Fixed while it is among those that wait.
    private double rank;
    private long turn;

    Line(Flow flow) {
      this.flow = flow;
    }

    boolean hasWaiting() {
      return hasWaiting;
    }

    /** How long the line is, going by the last task that has left it. Takes no lock. */
    long waitNanos() {
      return hasWaiting ? lastWaitNanos : 0;
    }
  }

  /** Its slot counts for {@code holder}. */
  private record Waiting(
      Line line, Line holder, Task task, long sinceNanos, long dueNanos, long number)
      implements Comparable<Waiting> {
    Waiting inSlotOf(Line lender) {
      return new Waiting(line, lender, task, sinceNanos, dueNanos, number);
    }

    @Override
    public int compareTo(Waiting other) {
      long later = dueNanos - other.dueNanos;
      return later != 0 ? Long.signum(later) : Long.compare(number, other.number);
    }
  }

  private final Environment environment;
  private final Executor threads;
  private final Metrics.Timer waits;

  // Guarded by this.
  private final NavigableSet<Line> waitingLines =
      new TreeSet<>(
          Comparator.<Line>comparingDouble(line -> line.rank).thenComparingLong(line -> line.turn));
  private int slots;
  private int running;
  private long numbered;
  private @Nullable Line largest;

  /** Changed only under the lock. */
  private volatile int waiting;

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
  void submit(Line line, long dueNanos, Task task) {
    Waiting entry;
    long now = environment.nanos();
    line.flow.charge(Cost.TURN, now);
    boolean mayHaveToLend;
    synchronized (this) {
      entry = new Waiting(line, line, task, now, dueNanos, numbered++);
      if (line.hasWaiting || !hasSlotFor(line)) {
        add(entry);
        return;
      }
      mayHaveToLend = mayHaveToLend(line);
      if (mayHaveToLend) {
        add(entry);
      } else {
        take(line);
      }
    }
    if (mayHaveToLend) {
      takeWhatFits().forEach(this::startQueued);
    } else {
      threads.execute(() -> workOff(entry, false));
    }
  }

  /** Runs the task on the calling thread, unless it would have to wait for a slot. */
  boolean tryHere(Line line, Task task) {
    synchronized (this) {
      if (line.hasWaiting || !hasSlotFor(line) || mayHaveToLend(line)) {
        return false;
      }
      take(line);
    }
    waits.recordNanos(0);
    Runnable rest = runInSlot(line, line, task, false);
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

  int depth() {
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
      runInSlot(entry.line(), entry.holder(), entry.task(), queued).run();
      queued = true;
    }
  }

  private Runnable runInSlot(Line line, Line holder, Task task, boolean queued) {
    Runnable rest = null;
    try {
      rest = task.run(queued);
      return rest;
    } finally {
      giveBack(line, holder);
      if (rest == null) {
        takeWhatFits().forEach(this::startQueued);
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  private synchronized void add(Waiting entry) {
    Line line = entry.line();
    line.tasks.add(entry);
    waiting++;
    if (!line.hasWaiting) {
      line.hasWaiting = true;
      line.flow.callersWaitingLines.incrementAndGet();
      enlist(line);
    }
  }

  /** What is added after the look without the lock has found the slots as they are now. */
  private List<Waiting> takeWhatFits() {
    if (waiting == 0) {
      return List.of();
    }
    var due = new ArrayList<Waiting>();
    synchronized (this) {
      for (Line next = nextLine(); next != null; next = nextLine()) {
        take(next);
        due.add(takeFirstOf(userOfSlotOf(next)).inSlotOf(next));
      }
    }
    return due;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  private synchronized Waiting takeFirstOf(Line line) {
    waitingLines.remove(line);
    Waiting first = line.tasks.remove();
    waiting--;
    line.lastWaitNanos = line.tasks.isEmpty() ? 0 : environment.nanos() - first.sinceNanos;
    if (line.tasks.isEmpty()) {
      line.hasWaiting = false;
      line.flow.callersWaitingLines.decrementAndGet();
    } else {
      enlist(line);
    }
    return first;
  }

  private synchronized void enlist(Line line) {
    line.rank = line.flow.rank(environment.nanos());
    line.turn = numbered++;
    waitingLines.add(line);
  }

  private synchronized @Nullable Line nextLine() {
    if (freeSlots() > 0) {
      for (Line line : waitingLines) {
        if (hasSlotFor(line)) {
          return line;
        }
      }
    }
    return null;
  }

  private synchronized boolean mayHaveToLend(Line line) {
    return waiting > 0 && !line.flow.mindsWaiting();
  }

  private synchronized Line userOfSlotOf(Line holder) {
    if (!holder.flow.mindsWaiting()) {
      for (Line ahead : waitingLines.headSet(holder)) {
        if (ahead.flow.mindsWaiting()) {
          return ahead;
        }
      }
    }
    return holder;
  }

  private synchronized boolean hasSlotFor(Line line) {
    return freeSlots() > line.running;
  }

  /** After a resize a flow may hold more than half of the slots. That must shut no other out. */
  private synchronized int freeSlots() {
    int beyondItsShare = largest == null ? 0 : Math.max(largest.running - (slots + 1) / 2, 0);
    return slots - running + beyondItsShare;
  }

  private synchronized void take(Line line) {
    running++;
    line.running++;
    if (largest == null || line.running > largest.running) {
      largest = line;
    }
  }

  private synchronized void giveBack(Line line, Line holder) {
    running--;
    holder.running--;
    // Its rank was taken before this task was charged.
    if (line.hasWaiting) {
      waitingLines.remove(line);
      enlist(line);
    }
  }
}
