package io.refloat.server.wal;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Signal;
import io.refloat.environment.clock.ClockReading;
import io.refloat.server.lifecycle.Lifetime;
import io.refloat.shard.Edit;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. Edits of all shards join one queue, and one thread sends what has gathered there as
 * soon as few enough appends are outstanding: at once when the server is idle, and in ever larger
 * entries as it gets busier. Small writes from many clients also wait for the {@link
 * GroupCommitTimer}. The thread that hears that an entry is durable applies its edits. The first
 * append that fails ends the incarnation.
 *
 * <p>An entry is just edits back to back: each carries its length, checksum, epoch and counter. The
 * queues here are bounded by the requests in flight, each of which waits for its edits.
 */
public final class WriteAheadLog {
  /** The edit that fills an entry may run past this, but never past what storage allows. */
  private static final int FULL_ENTRY_BYTES = 2 << 20;

  /** About what storage keeps of an entry besides its bytes. */
  private static final int EMPTY_ENTRY_BYTES = 64;

  private static final int APPENDS_IN_FLIGHT = 2;

  /** The weight of the past in {@link #usualNanos}. */
  private static final int SMOOTHING = 8;

  /** An append is slow if it takes this part of the time between probes: 62 ms as shipped. */
  private static final int SLOW_APPENDS_PER_PROBE = 16;

  private final LogWriter writer;
  private final GroupCommitTimer beat;
  private final Duration probeEvery;
  private final Lifetime lifetime;
  private final Environment environment;
  private final Signal work;
  private final Metrics.Timer appendTimes;
  private final Metrics.Counter appendedBytes;
  private final Queue<Edit> unsent = new ConcurrentLinkedQueue<>();
  private final Queue<Append> inFlight = new ConcurrentLinkedQueue<>();
  private volatile Entry next = new Entry(new WalPosition(0, 0));
  private volatile @Nullable Append lastAcknowledged;
  private volatile long editsEnd;

  /** How long appends have lately taken. One stall counts for too little to make the log slow. */
  private final AtomicLong usualNanos = new AtomicLong();

  /** Some of what is unsent should not wait for the beat. */
  private volatile boolean hurried;

  /** The sender is waiting for the beat, and will look at what is unsent then. */
  private volatile boolean gathering;

  /** The sender's own. True once all that was sent is applied, which keeps entries in order. */
  private CompletableFuture<Boolean> applied = CompletableFuture.completedFuture(true);

  /** An idle server appends {@code probeEvery} too, or nobody would learn that it cannot. */
  public WriteAheadLog(
      LogWriter writer, GroupCommitTimer beat, Duration probeEvery, Lifetime lifetime) {
    this.writer = writer;
    this.beat = beat;
    this.probeEvery = probeEvery;
    this.lifetime = lifetime;
    this.environment = lifetime.environment();
    this.work = new Signal(environment);
    Metrics metrics = environment.metrics();
    appendTimes =
        metrics.timer(
            "refloat_wal_append_seconds", "Until an append to the WAL was durable, or failed.");
    appendedBytes = metrics.counter("refloat_wal_bytes_total", "Bytes appended to the WAL.");
    lifetime.startDedicated("log-sender", this::sendUntilOver);
  }

  /**
   * Queues an edit behind every edit added before it. It is applied once it is durable, unless the
   * lifetime ends first. Takes no lock.
   */
  public void add(Edit edit) {
    unsent.add(edit);
  }

  /** Sends what has been added. A request calls this once, so that its edits share an entry. */
  public void commit() {
    hurried = true;
    work.raise();
  }

  /** The same for a few edits, which may first wait for others. */
  public void commitOnTheBeat() {
    if (!gathering) {
      work.raise();
    }
  }

  public GroupCommitTimer beat() {
    return beat;
  }

  /**
   * Commits an entry, empty if need be, that is sent only after this call began. The result is true
   * once it is durable, or false if the incarnation is over.
   */
  public CompletableFuture<Boolean> commitFresh() {
    Entry entry = next;
    entry.awaited = true;
    work.raise();
    return entry.acknowledged;
  }

  /**
   * The same for a caller that may do it all the time. The entry takes room in the log even if it
   * is empty, so that whatever keeps a log of edits short keeps one of these short too.
   */
  CompletableFuture<Boolean> commitCounted() {
    Entry entry = next;
    entry.leastBytes = EMPTY_ENTRY_BYTES;
    entry.awaited = true;
    work.raise();
    return entry.acknowledged;
  }

  /** See {@link LogWriter#confirmUnfenced}. */
  CompletableFuture<Boolean> confirmUnfenced(Consumer<ClockReading> clocks) {
    return writer.confirmUnfenced(clocks);
  }

  /** No edit added after this call goes before the result. */
  public WalPosition end() {
    return next.position;
  }

  /** The entry after the last that holds edits and is durable. The log can never be shorter. */
  public long editsEnd() {
    return editsEnd;
  }

  /** How long ago the latest append that succeeded was sent. The log was not fenced then. */
  public long nanosSinceProven() {
    Append last = lastAcknowledged;
    return last == null ? Long.MAX_VALUE : environment.nanos() - last.sentNanos();
  }

  /** Whether an append is under way, or edits are being gathered for one. */
  boolean isAppending() {
    return !inFlight.isEmpty() || !unsent.isEmpty();
  }

  /** How long the oldest unacknowledged append has waited. */
  public Duration stalledFor() {
    Append oldest = inFlight.peek();
    return oldest == null ? Duration.ZERO : environment.since(oldest.sentNanos());
  }

  /**
   * Whether one append after another is slow, for want of processors or of storage. A backlog then
   * waits in the clients, where the server's own queues do not show it.
   */
  public boolean isSlow() {
    return usualNanos.get() > probeEvery.toNanos() / SLOW_APPENDS_PER_PROBE;
  }

  /** Lets storage drop the acknowledged entries before {@code position}. Blocks, and may fail. */
  public void trim(WalPosition position) {
    Append last = lastAcknowledged;
    if (last != null) {
      writer.trim(Math.min(position.entry(), last.entry().position.entry() + 1));
    }
  }

  private void sendUntilOver() throws InterruptedException {
    try {
      probeNowAndThen();
      while (!lifetime.isOver()) {
        if (inFlight.size() < APPENDS_IN_FLIGHT && (next.awaited || !unsent.isEmpty())) {
          sendOrGather();
        } else {
          work.await();
        }
      }
    } catch (StorageException e) {
      fail(e);
    } finally {
      next.acknowledged.complete(false);
      inFlight.forEach(append -> append.entry().acknowledged.complete(false));
      writer.close();
    }
  }

  private void probeNowAndThen() {
    if (!lifetime.isOver()) {
      commitFresh();
      environment.after(probeEvery, this::probeNowAndThen);
    }
  }

  private void sendOrGather() throws InterruptedException {
    Duration wait = next.awaited || hurried ? Duration.ZERO : beat.untilNext();
    if (wait.isZero()) {
      sendNext();
    } else {
      gathering = true;
      work.await(wait);
      gathering = false;
    }
  }

  private void sendNext() {
    hurried = false;
    beat.appended(environment.nanos());
    var edits = new ArrayList<Edit>();
    int size = 0;
    while (size < FULL_ENTRY_BYTES && !unsent.isEmpty()) {
      edits.add(unsent.remove());
      size += edits.getLast().bytes().length;
    }
    if (size >= FULL_ENTRY_BYTES) {
      hurried = true;
    }
    appendedBytes.add(size);
    ByteBuffer bytes = ByteBuffer.allocate(size);
    edits.forEach(edit -> bytes.put(edit.bytes()));

    // The end moves after the edits are taken, and before the entry is sent. Trimming counts on the
    // first of these, and the read lease on the second.
    var append = new Append(next, environment.nanos(), !edits.isEmpty());
    inFlight.add(append);
    next = new Entry(append.entry().position.after(Math.max(size, append.entry().leastBytes)));
    CompletableFuture<Boolean> durable = append.entry().acknowledged;
    applied = applied.thenCombine(durable, (earlier, own) -> earlier && own && apply(edits));
    writer.append(bytes.array()).whenComplete((_, failure) -> settle(append, failure));
  }

  private void settle(Append append, @Nullable Throwable failure) {
    if (failure == null) {
      lastAcknowledged = append;
      if (append.hasEdits()) {
        editsEnd = append.entry().position.entry() + 1;
      }
    } else {
      fail(failure);
    }
    inFlight.remove(append);
    work.raise();
    Duration took = environment.since(append.sentNanos());
    appendTimes.record(took);
    long counted = Math.min(took.toNanos(), probeEvery.toNanos() / 4);
    usualNanos.updateAndGet(usual -> usual + (counted - usual) / SMOOTHING);
    append.entry().acknowledged.complete(!lifetime.isOver());
  }

  private boolean apply(List<Edit> edits) {
    try {
      edits.forEach(Edit::apply);
      return true;
    } catch (RuntimeException | Error e) {
      lifetime.endByBug(e);
      return false;
    }
  }

  private void fail(Throwable failure) {
    lifetime.end("its log failed: " + failure.getMessage());
  }

  private static final class Entry {
    final WalPosition position;
    final CompletableFuture<Boolean> acknowledged = new CompletableFuture<>();

    /** Somebody wants it sent, even with no edits. */
    volatile boolean awaited;

    volatile int leastBytes;

    Entry(WalPosition position) {
      this.position = position;
    }
  }

  private record Append(Entry entry, long sentNanos, boolean hasEdits) {}
}
