package io.refloat.server.scheduling;

import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.environment.WorkerPool;
import io.refloat.protocol.Limits;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.budget.MemoryBudget.Reservation;
import io.refloat.shard.budget.MemoryBudget.Use;
import io.refloat.shard.budget.MemoryMeter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares out one server's memory, processors and storage among its clients' requests. No method
 * blocks.
 *
 * <p>Recovery, flushes and compactions never queue here. They come first for storage because the
 * requests that wait for it are limited in number, and further limited during a recovery.
 */
public final class RequestScheduler implements AutoCloseable {
  /** For a shard that is not here, whose requests are about to be refused. */
  public static final long NO_TABLE = 0;

  /** Enough that slow storage still answers hundreds of requests a second. */
  private static final int STORAGE_SLOTS = 512;

  private static final int STORAGE_SLOTS_IN_RECOVERY = STORAGE_SLOTS / 4;
  private static final int LEAST_STORAGE_SLOTS = 16;

  /** Each step of an open queues for a processor behind all requests that hold a slot. */
  private static final int STORAGE_SLOTS_IN_A_STARVED_RECOVERY = 4;

  /** Several full batches, so that a client's calls overlap. More would only queue here. */
  private static final int MOST_CREDIT_BYTES = 4 << 20;

  private static final int LEAST_CREDIT_BYTES = 32 << 10;

  /** A byte of credit takes up to four of memory, and one client must leave room for others. */
  private static final int ROOM_PER_CREDIT = 8;

  /**
   * The most while tables share the server. What one has in flight lies ahead of the others all the
   * way: in the network, the log and the file nodes. It does not shrink with the table's backlog,
   * or a few thousand reads that wait for storage would slow its puts to a trickle.
   */
  private static final int MOST_SHARED_CREDIT_BYTES = 768 << 10;

  /** What waited for a recovery has been answered after this long, or has run out of time. */
  private static final Duration LONGEST_BACKLOG = Duration.ofMinutes(1);

  private static final Duration STARVED_TURN = Duration.ofMillis(50);

  /** The weight of the past in {@link #usualWaitNanos}. */
  private static final int SMOOTHING = 16;

  private final Environment environment;
  private final MemoryBudget budget;
  private final WorkerPool workers;
  private final TurnBudget turns;
  private final FairQueue processors;
  private final FairQueue storage;

  /** How long a slot for storage has been held of late. */
  private final AtomicLong usualWaitNanos = new AtomicLong();

  /** Large reads count only as far as they are small, since the rest has a budget of its own. */
  private final AtomicLong usualReadBytes = new AtomicLong(MemoryMeter.SMALL_READ_BYTES / 2);

  private volatile boolean recovering;
  private volatile long backlogEndsNanos;
  private volatile long gaveWayNanos;

  // Guarded by this.
  private final Map<Long, Long> admittedByTable = new HashMap<>();
  private long lastTable = NO_TABLE;
  private long sharedUntilNanos;
  private boolean shared;
  private boolean hasOversizedCall;

  /**
   * Starts no thread yet.
   *
   * @param afterTurn as {@code Network.afterTurn} gives it
   */
  public RequestScheduler(Environment environment, MemoryBudget budget, Executor afterTurn) {
    this.environment = environment;
    this.budget = budget;
    backlogEndsNanos = environment.nanos();
    gaveWayNanos = backlogEndsNanos;
    turns = new TurnBudget(environment, afterTurn);
    // Dedicated, since cheap threads are never preempted, and would keep every other from running.
    workers = new WorkerPool(environment, "processor", processorSlots(false));
    processors = new FairQueue("processor", environment, processorSlots(false), this::offload);
    storage =
        new FairQueue(
            "storage", environment, storageSlots(), work -> environment.start("storage", work));
  }

  @Override
  public void close() {
    workers.stop();
  }

  /**
   * Reserves the memory of a call, and returns what gives it back; or null if there is no room. A
   * table may hold as much as is left free, so the busiest is refused first, and a quiet one last.
   */
  public @Nullable Runnable admit(long table, long bytes) {
    noteCallFor(table);
    synchronized (this) {
      if (admittedByTable.containsKey(table) && roomFor(table) <= 0) {
        return null;
      }
      boolean oversized = isOversized(bytes);
      long counted = oversized ? countedOfOversized() : bytes;
      Reservation reservation =
          oversized && hasOversizedCall ? null : budget.tryReserve(Use.REQUEST, counted);
      if (reservation == null) {
        return null;
      }
      hasOversizedCall |= oversized;
      admittedByTable.merge(table, counted, Long::sum);
      return () -> release(table, counted, oversized, reservation);
    }
  }

  /** Whether other calls may be refused while one that was admitted with so much is held. */
  public synchronized boolean mayKeepOthersOut(long table, long bytes) {
    return bytes > countedOfOversized() || roomFor(table) <= 0;
  }

  /** Whether a call of this size might be admitted, and so is worth parsing. */
  public synchronized boolean hasRoomFor(long bytes) {
    return !(hasOversizedCall && isOversized(bytes));
  }

  /**
   * A large call must get in without waiting for the server to be idle. So if the budget has no
   * room for it, it takes most of its memory from the heap's slack, which has room for one.
   */
  private boolean isOversized(long bytes) {
    return bytes > countedOfOversized()
        && bytes > Math.min(budget.capacity() / 4, budget.available(Use.REQUEST));
  }

  /** Within the part of the budget that reads can never take from requests. */
  private long countedOfOversized() {
    return budget.capacity() / 16;
  }

  /**
   * How much one client may have unanswered for a table. It shrinks as the table's room does, so
   * that clients keep their backlogs to themselves before any of them has to be refused.
   */
  public synchronized int credit(long table) {
    if (isShortOfTimeToOpen()) {
      return LEAST_CREDIT_BYTES;
    }
    int most = shared ? MOST_SHARED_CREDIT_BYTES : MOST_CREDIT_BYTES;
    return Math.clamp(roomFor(table) / ROOM_PER_CREDIT, LEAST_CREDIT_BYTES, most);
  }

  public boolean isShortOfProcessors(long table) {
    return processors.hasWaiting(table);
  }

  public boolean areReadsWaitingForMemory() {
    return budget.waiting(Use.LARGE_READ) > 0 || budget.waiting(Use.READ) > 0;
  }

  /** The memory of a read, which waits for its share no longer than {@code deadline}. */
  public MemoryMeter meter(Deadline deadline) {
    return MemoryMeter.forRead(budget, deadline);
  }

  /** The same for one that may wait, in its table's turn. */
  public MemoryMeter meter(Deadline deadline, long table) {
    return MemoryMeter.forRead(budget, deadline, table);
  }

  /** Runs work that never waits, in its table's turn, and then the rest that it returns. */
  public void compute(long table, long dueNanos, Supplier<Runnable> work) {
    processors.submit(table, dueNanos, _ -> work.get());
  }

  /** The same on the calling thread, if it has the time, and the table's turn is now. */
  public boolean tryToComputeHere(long table, Supplier<Runnable> work) {
    long start = environment.nanos();
    if (!turns.hasTimeLeft() || !processors.tryHere(table, _ -> work.get())) {
      return false;
    }
    turns.chargeSince(start);
    return true;
  }

  /** Takes work that has had its turn off the calling thread. It must never wait. */
  public void offload(Runnable work) {
    try {
      workers.execute(work);
    } catch (RejectedExecutionException _) {
      // The server has closed, and its calls with it.
    }
  }

  /**
   * Runs work that may wait for storage or memory, and then the rest that it returns. If its turn
   * comes too late for it to end by {@code deadline}, runs {@code tooLate} instead: a queue that
   * served whatever had a moment left would work flat out, and answer nobody in time.
   */
  public void await(
      long table, long dueNanos, Deadline deadline, Supplier<Runnable> work, Runnable tooLate) {
    storage.submit(
        table,
        dueNanos,
        queued -> {
          giveWayIfStarved();
          // One that did not queue always runs, so that the estimate cannot get stuck.
          long needed = queued ? 2 * usualWaitNanos.get() : 0;
          if (deadline.remaining().toNanos() <= needed) {
            return tooLate;
          }
          long start = environment.nanos();
          Runnable rest = work.get();
          long took = environment.nanos() - start;
          usualWaitNanos.updateAndGet(usual -> usual + (took - usual) / SMOOTHING);
          return rest;
        });
  }

  /**
   * A cheap thread that finds its blocks cached never waits, and would keep its processor until the
   * queue is empty. Meanwhile no caller would be told that its call is still at work.
   */
  private void giveWayIfStarved() {
    if (environment.isStarved() && environment.since(gaveWayNanos).compareTo(STARVED_TURN) > 0) {
      gaveWayNanos = environment.nanos();
      try {
        environment.sleep(Duration.ZERO);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Whether clients may still have requests that waited for the last recovery. */
  public boolean hasRecoveredLately() {
    return environment.nanos() - backlogEndsNanos < 0;
  }

  /** While shards are being recovered, fewer requests may wait for storage at once. */
  public void yieldToRecovery(boolean recovering) {
    this.recovering = recovering;
    if (recovering) {
      backlogEndsNanos = environment.nanos() + LONGEST_BACKLOG.toNanos();
    }
    storage.resize(storageSlots());
  }

  private boolean isShortOfTimeToOpen() {
    return recovering && environment.isStarved();
  }

  /** Notes the most memory that a read held while it had a slot for storage. */
  public void noteWaitingRead(long peakBytes) {
    long sample = Math.min(peakBytes, MemoryMeter.SMALL_READ_BYTES);
    usualReadBytes.updateAndGet(usual -> usual + (sample - usual) / SMOOTHING);
    storage.resize(storageSlots());
  }

  /**
   * No more reads begin than can end. With more, each would hold a part of the memory that it needs
   * and wait for the rest, and they would go on one at a time. A table takes half of the slots.
   */
  private int storageSlots() {
    if (isShortOfTimeToOpen()) {
      return STORAGE_SLOTS_IN_A_STARVED_RECOVERY;
    }
    if (environment.isStarved() && hasRecoveredLately()) {
      return LEAST_STORAGE_SLOTS;
    }
    int most = recovering ? STORAGE_SLOTS_IN_RECOVERY : STORAGE_SLOTS;
    return Math.clamp(
        budget.capacity() * 3 / 4 / Math.max(usualReadBytes.get(), 1), LEAST_STORAGE_SLOTS, most);
  }

  /**
   * Whether requests are queueing for storage or processors, so that work which can wait should.
   */
  public boolean hasBacklog() {
    return storage.depth() > 0 || processors.depth() > 0;
  }

  /** The server counts as shared until its calls have all been for one table for a while. */
  private void noteCallFor(long table) {
    long now = environment.nanos();
    synchronized (this) {
      boolean another = table != lastTable && table != NO_TABLE && lastTable != NO_TABLE;
      lastTable = table == NO_TABLE ? lastTable : table;
      sharedUntilNanos = another ? now + Limits.CALL_TIMEOUT.toNanos() : sharedUntilNanos;
      boolean isShared = another || (shared && now - sharedUntilNanos < 0);
      if (isShared != shared) {
        shared = isShared;
        processors.resize(processorSlots(shared));
      }
    }
  }

  /** A table takes at most half of the slots: all processors if it is alone, and else half. */
  private int processorSlots(boolean isShared) {
    return isShared ? Math.max(environment.processors(), 2) : 2 * environment.processors();
  }

  private long roomFor(long table) {
    return budget.available(Use.REQUEST) - admittedByTable.getOrDefault(table, 0L);
  }

  private void release(long table, long bytes, boolean oversized, Reservation reservation) {
    synchronized (this) {
      hasOversizedCall &= !oversized;
      admittedByTable.computeIfPresent(table, (_, held) -> held == bytes ? null : held - bytes);
    }
    reservation.close();
  }
}
