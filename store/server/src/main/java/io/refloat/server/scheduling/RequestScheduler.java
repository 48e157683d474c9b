package io.refloat.server.scheduling;

import io.refloat.environment.ComputeTurns;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.environment.WorkerPool;
import io.refloat.protocol.Limits;
import io.refloat.server.tenants.TenantLimits;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.budget.MemoryBudget.Use;
import io.refloat.shard.budget.MemoryMeter;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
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

  private static final int STORAGE_SLOTS_IN_RECOVERY = ReadConcurrency.MOST_SLOTS / 4;
  private static final int LEAST_STORAGE_SLOTS = 16;

  /** Each step of an open queues for a processor behind all requests that hold a slot. */
  private static final int STORAGE_SLOTS_IN_A_STARVED_RECOVERY = 4;

  /** Several full batches, so that a client's calls overlap. More would only queue here. */
  private static final int MOST_CREDIT_BYTES = 4 << 20;

  private static final int LEAST_CREDIT_BYTES = 32 << 10;

  /** A byte of credit takes up to four of memory, and one client must leave room for others. */
  private static final int ROOM_PER_CREDIT = 8;

  /**
   * The most while flows share the server. What one has in flight lies ahead of the others all the
   * way: in the network, the log and the file nodes. It does not shrink with the table's backlog,
   * or a few thousand reads that wait for storage would slow its puts to a trickle.
   */
  private static final int MOST_SHARED_CREDIT_BYTES = 768 << 10;

  /** A backlog in the clients shows only in their calls, which may be this far apart. */
  private static final Duration BACKLOG_LASTS = Duration.ofSeconds(1);

  /** All slots for storage share this, so other threads wait no longer behind many than a few. */
  private static final long STARVED_ROUND_NANOS = Duration.ofMillis(200).toNanos();

  /** The weight of the past in {@link #usualWaitNanos}. */
  private static final int SMOOTHING = 16;

  private final Environment environment;
  private final MemoryBudget budget;
  private final Flows flows;
  private final UsageLedger usage;
  private final RequestRoom room;
  private final BulkPace pace;
  private final ReadConcurrency concurrency;
  private final WorkerPool workers;
  private final TurnBudget turns;
  private final ComputeTurns givingWay;
  private final FairQueue processors;
  private final FairQueue storage;

  /** How long a slot for storage has been held of late. */
  private final AtomicLong usualWaitNanos = new AtomicLong();

  /** Large reads count only as far as they are small, since the rest has a budget of its own. */
  private final AtomicLong usualReadBytes = new AtomicLong(MemoryMeter.SMALL_READ_BYTES / 2);

  private final LongAdder itemsAdmitted = new LongAdder();
  private volatile boolean recovering;
  private volatile long backlogEndsNanos;
  private volatile long gaveWayNanos;

  // Changed only under the lock.
  private volatile @Nullable Flow lastFlow;
  private volatile boolean shared;
  private long sharedUntilNanos;

  /**
   * Starts no thread yet.
   *
   * @param afterTurn as {@code Network.afterTurn} gives it
   */
  public RequestScheduler(Environment environment, MemoryBudget budget, Executor afterTurn) {
    this.environment = environment;
    this.budget = budget;
    flows = new Flows(environment);
    usage = new UsageLedger(flows, environment);
    concurrency = new ReadConcurrency(environment);
    room = new RequestRoom(budget);
    pace = new BulkPace(environment);
    environment
        .metrics()
        .gauge(
            "refloat_overloaded_flows",
            "Pairs of a caller and a table whose excess is being shed.",
            () -> (double) flows.countOverloaded());
    backlogEndsNanos = environment.nanos();
    gaveWayNanos = backlogEndsNanos;
    givingWay = new ComputeTurns(environment);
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
    pace.close();
    workers.stop();
  }

  /** Lets a call in, or as many of its items as there is room for and are not shed. */
  public Admission admit(Admission.Call call) {
    long now = environment.nanos();
    var admission = new Admission(call, flows, room, pace, now);
    itemsAdmitted.add(call.items().count());
    noteCallOf(admission.firstFlow(), now);
    if (admission.oldestWaitNanos() > 2 * Arrears.HARMLESS_WAIT_NANOS) {
      backlogEndsNanos = now + BACKLOG_LASTS.toNanos();
    }
    return admission;
  }

  public TenantLimits limits() {
    return flows.limits;
  }

  public UsageLedger usage() {
    return usage;
  }

  /** Blocks until a chunk of a bulk load may be written. */
  public LoadTurn admitChunk(String caller, long table, long bytes) {
    Flow flow = flows.of(new Caller(caller, Caller.Priority.NORMAL), table);
    return new LoadTurn(flow, bytes, pace, environment);
  }

  /** All that have asked, since the process began. */
  long itemsAdmitted() {
    return itemsAdmitted.sum();
  }

  /** Whether a call of this size might be admitted, and so is worth parsing. */
  public boolean hasRoomFor(long bytes) {
    return room.hasRoomFor(bytes);
  }

  /**
   * How much one client may have unanswered for a flow. It shrinks as the flow's room does, so that
   * clients keep their backlogs to themselves before any of them has to be refused.
   */
  public int credit(Flow flow) {
    if (isShortOfTimeToOpen()) {
      return LEAST_CREDIT_BYTES;
    }
    int most = shared ? MOST_SHARED_CREDIT_BYTES : MOST_CREDIT_BYTES;
    long fitting = Math.min(room.roomFor(flow) / ROOM_PER_CREDIT, pace.mostCredit(flow));
    return Math.clamp(fitting, LEAST_CREDIT_BYTES, most);
  }

  /** Whether any work waits for a processor, so that a long batch should let it go on. */
  public boolean areProcessorsWanted() {
    return processors.depth() > 0;
  }

  public boolean areReadsWaitingForMemory() {
    return budget.waiting(Use.LARGE_READ) > 0 || budget.waiting(Use.READ) > 0;
  }

  /** The memory of a read, which waits for its share no longer than {@code deadline}. */
  public MemoryMeter meter(Deadline deadline) {
    return MemoryMeter.forRead(budget, deadline);
  }

  /** The same for one that may wait, in its flow's turn. */
  public MemoryMeter meter(Deadline deadline, Flow flow) {
    return MemoryMeter.forRead(budget, deadline, flow.number);
  }

  /** Runs work that never waits, in its flow's turn, and then the rest that it returns. */
  public void compute(Flow flow, long dueNanos, Supplier<Runnable> work) {
    processors.submit(flow.forProcessors, dueNanos, _ -> work.get());
  }

  /** The same on the calling thread, if it has the time, and the flow's turn is now. */
  public boolean tryToComputeHere(Flow flow, boolean isPatient, Supplier<Runnable> work) {
    long start = environment.nanos();
    if (!turns.hasTimeLeft(isPatient) || !processors.tryHere(flow.forProcessors, _ -> work.get())) {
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
      Flow flow, long dueNanos, Deadline deadline, Supplier<Runnable> work, Runnable tooLate) {
    storage.submit(
        flow.forStorage,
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
    if (environment.isStarved()
        && environment.nanos() - gaveWayNanos > STARVED_ROUND_NANOS / storageSlots()) {
      gaveWayNanos = environment.nanos();
      try {
        givingWay.await();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /**
   * Called several times a second. While shards are being recovered, fewer requests may wait for
   * storage at once.
   */
  public void yieldToRecovery(boolean recovering) {
    this.recovering = recovering;
    pace.yieldToRecovery(recovering);
    concurrency.afterAWhile();
    storage.resize(storageSlots());
  }

  public boolean isRecovering() {
    return recovering;
  }

  private boolean isShortOfTimeToOpen() {
    return recovering && environment.isStarved();
  }

  /** Notes the most memory that a read held while it had a slot for storage. */
  public void noteWaitingRead(long peakBytes) {
    long sample = Math.min(peakBytes, MemoryMeter.SMALL_READ_BYTES);
    usualReadBytes.updateAndGet(usual -> usual + (sample - usual) / SMOOTHING);
    concurrency.afterARead();
    storage.resize(storageSlots());
  }

  /**
   * No more reads begin than can end. With more, each would hold a part of the memory that it needs
   * and wait for the rest, and they would go on one at a time. A flow takes half of the slots.
   */
  private int storageSlots() {
    if (isShortOfTimeToOpen()) {
      return STORAGE_SLOTS_IN_A_STARVED_RECOVERY;
    }
    int most =
        Math.min(concurrency.slots(), recovering ? STORAGE_SLOTS_IN_RECOVERY : Integer.MAX_VALUE);
    return Math.clamp(
        budget.capacity() * 3 / 4 / Math.max(usualReadBytes.get(), 1), LEAST_STORAGE_SLOTS, most);
  }

  /**
   * Whether requests are queueing, here or in their clients, so that work which can wait should.
   */
  public boolean hasBacklog() {
    return storage.depth() > 0
        || processors.depth() > 0
        || environment.nanos() - backlogEndsNanos < 0;
  }

  /** Whether a recovery or clients are waiting, which both go before work in the background. */
  public boolean isBusy() {
    return recovering || hasBacklog();
  }

  /** The server counts as shared until its calls have all been of one flow for a while. */
  private void noteCallOf(Flow flow, long now) {
    if (flow.table == NO_TABLE || (!shared && flow.equals(lastFlow))) {
      return;
    }
    synchronized (this) {
      boolean another = lastFlow != null && !flow.equals(lastFlow);
      lastFlow = flow;
      sharedUntilNanos = another ? now + Limits.CALL_TIMEOUT.toNanos() : sharedUntilNanos;
      boolean isShared = another || (shared && now - sharedUntilNanos < 0);
      if (isShared != shared) {
        shared = isShared;
        processors.resize(processorSlots(isShared));
      }
    }
  }

  /** A flow takes at most half of the slots: all processors if it is alone, and else half. */
  private int processorSlots(boolean isShared) {
    return isShared ? Math.max(environment.processors(), 2) : 2 * environment.processors();
  }
}
