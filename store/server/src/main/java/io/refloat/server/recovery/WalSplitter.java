package io.refloat.server.recovery;

import static java.util.Objects.requireNonNull;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.environment.Callbacks;
import io.refloat.environment.Environment;
import io.refloat.protocol.StorageLayout;
import io.refloat.server.lifecycle.Lifetime;
import io.refloat.server.lifecycle.ServerCounters;
import io.refloat.shard.file.LogEntryCodec;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's work as a splitter. It reads a stretch when the first heir asks for it, and keeps it
 * until the others have had their part. It is only a cache: whatever it has dropped, it reads
 * again. For any thread.
 */
public final class WalSplitter {
  private static final Logger log = LoggerFactory.getLogger(WalSplitter.class);
  static final int READ_AT_ONCE = 3;

  /** A writer on slow storage leaves many small stretches, and to read one is all waiting. */
  private static final int SMALL_AT_ONCE = 32;

  private static final long SMALL_BYTES = 32 << 10;

  /** Of a usual tail. An heir's part of it is handed out in well under a millisecond. */
  static final long SHORT_BYTES = 2 << 20;

  /** Of edits, after which a piece ends. A usual segment of the file service is one piece. */
  static final long PIECE_BYTES = 24 << 20;

  /** However small they are. Beyond this the oldest go, as they do for want of memory. */
  private static final int MOST_KEPT = 1_024;

  private static final int MOST_QUEUED = 4_096;

  /** While memory is short, a quick heir waits for a slow one, to save a second read. */
  private static final Duration LONGEST_WAIT_FOR_HEIRS = Duration.ofMillis(500);

  private static final Duration KEPT_USUALLY = Duration.ofSeconds(15);
  private static final Duration LOOK_FOR_ROOM_EVERY = Duration.ofMillis(10);

  private final SharedStorage storage;
  private final LongSupplier memoryBytes;
  private final Lifetime lifetime;
  private final Environment environment;
  private final ServerCounters counters;
  private final Semaphore smallTurns = new Semaphore(SMALL_AT_ONCE, true);
  private final Semaphore roomForCalls = new Semaphore(2 * MOST_QUEUED);
  private final AtomicInteger slowTakers = new AtomicInteger();
  private final Semaphore turns = new Semaphore(READ_AT_ONCE, true);

  /** The one asked for longest ago comes first. Guarded by this, as are the slots' fields. */
  private final LinkedHashMap<Key, Slot> slots = new LinkedHashMap<>();

  private record Key(long dead, Span stretch) {}

  private static final class Slot {
    final Key key;
    final CompletableFuture<SplitWalSpan> split = new CompletableFuture<>();
    @Nullable SplitWalSpan ready;
    boolean hasRoom;
    long askedNanos;
    long keptNanos;

    Slot(Key key) {
      this.key = key;
    }

    long bytes() {
      if (ready != null) {
        return ready.bytes();
      }
      return hasRoom ? bytesWhileRead() : 0;
    }

    /**
     * The entries as storage returns them and their grouped copies, or compressed ones expanded.
     */
    long bytesWhileRead() {
      return Math.min(LogEntryCodec.GREATEST_RATIO * key.stretch().bytes(), 2 * PIECE_BYTES);
    }
  }

  /** Holds about {@code memoryBytes}, or one piece if that is more. */
  public WalSplitter(
      SharedStorage storage, LongSupplier memoryBytes, Lifetime lifetime, ServerCounters counters) {
    this.storage = storage;
    this.memoryBytes = memoryBytes;
    this.lifetime = lifetime;
    this.environment = lifetime.environment();
    this.counters = counters;
  }

  /**
   * The wanted edits, or empty if they are not ready within {@code wait}: then ask again. Never
   * blocks. Fails with a {@link StatusRuntimeException} if the stretch cannot be read whole.
   *
   * <p>A splitter is an heir too, whose opens fill the queue of cheap threads. So a short stretch
   * is handed out by the thread that has read it, or by the caller's.
   */
  public CompletableFuture<Optional<EditAnswer>> take(EditQuery wanted, Duration wait) {
    Slot slot = slotFor(wanted);
    if (slot == null || !roomForCalls.tryAcquire()) {
      return CompletableFuture.failedFuture(
          Status.RESOURCE_EXHAUSTED
              .withDescription("too many stretches of log are waiting to be split here")
              .asRuntimeException());
    }
    var ready = new CompletableFuture<Optional<SplitWalSpan>>();
    Callbacks.whenDone(ready, (_, _) -> roomForCalls.release());
    Environment.Alarm late = environment.after(wait, () -> ready.complete(Optional.empty()));
    Callbacks.whenDone(
        slot.split,
        (split, failure) -> {
          late.cancel();
          if (split != null) {
            ready.complete(Optional.of(split));
          } else {
            ready.completeExceptionally(
                Status.ABORTED.withDescription(String.valueOf(failure)).asRuntimeException());
          }
        });
    Executor thread =
        wanted.stretch().bytes() <= SHORT_BYTES
            ? Runnable::run
            : work -> environment.start("hand-out-edits", work);
    return ready.thenApplyAsync(split -> split.flatMap(it -> take(wanted, slot, it)), thread);
  }

  private Optional<EditAnswer> take(EditQuery wanted, Slot slot, SplitWalSpan split) {
    Optional<EditAnswer> answer = split.take(wanted);
    if (split.isAllAskedFor(wanted)) {
      stopWaitingForHeirs(slot);
    }
    return answer;
  }

  /** Begins to split a stretch that will probably be asked for. Never blocks. */
  public synchronized void readAhead(long owner, Span stretch) {
    var key = new Key(owner, stretch);
    if (!slots.containsKey(key) && turnsFor(key).getQueueLength() < MOST_QUEUED) {
      slots.putLast(key, begin(key, PIECE_BYTES));
    }
  }

  /** Null if there is no room for one more. */
  private synchronized @Nullable Slot slotFor(EditQuery wanted) {
    var key = new Key(wanted.dead(), wanted.stretch());
    Slot known = slots.get(key);
    if (known == null && turnsFor(key).getQueueLength() >= MOST_QUEUED) {
      return null;
    }
    boolean usable = known != null && (known.ready == null || known.ready.stillHas(wanted));
    Slot slot =
        usable
            ? requireNonNull(known)
            : begin(key, wanted.mayStopEarly() ? PIECE_BYTES : Long.MAX_VALUE);
    slot.askedNanos = environment.nanos();
    slots.putLast(key, slot);
    return slot;
  }

  private Slot begin(Key key, long enoughBytes) {
    var slot = new Slot(key);
    lifetime.start(
        "queue-to-split",
        () -> {
          turnsFor(key).acquire();
          while (!makeRoomFor(slot)) {
            environment.sleep(LOOK_FOR_ROOM_EVERY);
          }
          lifetime.startDedicated("split-stretch", () -> split(slot, enoughBytes));
        });
    return slot;
  }

  static boolean isSmall(Span stretch) {
    return stretch.bytes() <= SMALL_BYTES;
  }

  private Semaphore turnsFor(Key key) {
    return isSmall(key.stretch()) ? smallTurns : turns;
  }

  private synchronized boolean makeRoomFor(Slot next) {
    long held = slots.values().stream().mapToLong(Slot::bytes).sum();
    long most = Math.max(memoryBytes.getAsLong() - next.bytesWhileRead(), 0);
    long kept = slots.values().stream().filter(slot -> slot.hasRoom).count();
    Iterator<Slot> oldest = slots.values().iterator();
    while ((held > most || kept >= MOST_KEPT) && oldest.hasNext()) {
      Slot slot = oldest.next();
      if (slot.ready != null && isIdle(slot)) {
        held -= slot.bytes();
        kept--;
        oldest.remove();
      }
    }
    next.hasRoom = held <= most && kept < MOST_KEPT;
    return next.hasRoom;
  }

  private void split(Slot slot, long enoughBytes) throws InterruptedException {
    var path = new StoragePath(StorageLayout.serverLog(slot.key.dead()));
    var entries = new SplitWalSpan.Builder();
    long start = environment.nanos();
    try {
      long end =
          new WalSpanReader(path, slot.key.stretch(), storage, environment)
              .forEach(
                  enoughBytes,
                  entry -> {
                    counters.logBytesSplit().add(entry.length);
                    entries.add(entry);
                  });
      SplitWalSpan split = entries.build(end < slot.key.stretch().end() ? end : EditAnswer.WHOLE);
      keep(slot, split, environment.nanos() - start);
      slot.split.complete(split);
    } catch (RuntimeException e) {
      // A split shares no memory with the shards, so even a bug in it is no reason to give up.
      log.warn(
          "Could not split {} from entry {}: {}", path, slot.key.stretch().first(), e.toString());
      forget(slot);
      slot.split.completeExceptionally(e);
    } finally {
      turnsFor(slot.key).release();
    }
  }

  /** Keeping it longer than it takes to read as many as fit would cost more than it could save. */
  private synchronized void keep(Slot slot, SplitWalSpan split, long readNanos) {
    double fitting = Math.max((double) memoryBytes.getAsLong() / (split.bytes() + 1), 1);
    slot.keptNanos =
        (long) Math.min(readNanos * fitting, (double) LONGEST_WAIT_FOR_HEIRS.toNanos());
    slot.ready = split;
    slot.askedNanos = environment.nanos();
    Key key = slot.key; // The alarm must not keep a dropped stretch in memory.
    environment.after(KEPT_USUALLY, () -> expire(key));
  }

  private synchronized void expire(Key key) {
    Slot slot = slots.get(key);
    if (slot != null && slot.ready != null) {
      if (isIdle(slot)) {
        slots.remove(key);
      } else {
        environment.after(KEPT_USUALLY, () -> expire(key));
      }
    }
  }

  private synchronized void stopWaitingForHeirs(Slot slot) {
    slot.askedNanos = environment.nanos() - slot.keptNanos;
  }

  /**
   * Runs work that takes one piece a little at a time. No more of those run at once than pieces
   * fit, or each would push the others' out.
   */
  void takeSlowly(Lifetime.Work work) throws InterruptedException {
    while (!tryAddSlowTaker()) {
      environment.sleep(LOOK_FOR_ROOM_EVERY);
    }
    try {
      work.run();
    } finally {
      slowTakers.decrementAndGet();
    }
  }

  private boolean tryAddSlowTaker() {
    int now = slowTakers.get();
    return now < Math.max(memoryBytes.getAsLong() / (2 * PIECE_BYTES), 1)
        && slowTakers.compareAndSet(now, now + 1);
  }

  private synchronized void forget(Slot slot) {
    slots.remove(slot.key, slot);
  }

  private boolean isIdle(Slot slot) {
    return environment.nanos() - slot.askedNanos >= slot.keptNanos;
  }
}
