package io.refloat.server.log;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.server.life.Lifetime;
import io.refloat.shard.Edit;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. Edits of all shards gather in the open entry, and one thread sends it as soon as
 * few enough appends are outstanding: at once when the server is idle, and in ever larger entries
 * as it gets busier. A second thread applies the edits, in order, as they become durable. The first
 * append that fails ends the incarnation.
 *
 * <p>The queues here are bounded by the requests in flight, each of which waits for its edits.
 */
public final class WriteAheadLog {
  private static final int FULL_ENTRY_BYTES = 1 << 20;
  private static final int APPENDS_IN_FLIGHT = 2;

  /** An idle server appends too, or nobody would learn that it cannot. */
  private static final Duration PROBE_EVERY = Duration.ofSeconds(1);

  private final LogWriter writer;
  private final Lifetime lifetime;
  private final Environment environment;
  private final Signal work;
  private final Queue<Append> inFlight = new ConcurrentLinkedQueue<>();
  private final BlockingQueue<LogEntry> unapplied = new LinkedBlockingQueue<>();
  private volatile @Nullable Append lastAcknowledged;
  private volatile boolean probeDue;

  private final ReentrantLock lock = new ReentrantLock();
  private final Queue<LogEntry> unsent = new ArrayDeque<>();
  private volatile LogEntry open = new LogEntry(new LogPosition(0, 0));
  private boolean openIsAwaited;

  public WriteAheadLog(LogWriter writer, Lifetime lifetime) {
    this.writer = writer;
    this.lifetime = lifetime;
    this.environment = lifetime.environment();
    this.work = new Signal(environment);
    lifetime.startDedicated("log-sender", this::sendUntilOver);
    lifetime.startDedicated("log-applier", this::applyUntilOver);
  }

  /**
   * Queues an edit behind every edit added before it, and never waits for storage. It is applied
   * once it is durable, unless the lifetime ends first.
   */
  public void add(Edit edit) {
    lock.lock();
    try {
      if (lifetime.isOver()) {
        return;
      }
      if (open.size() > 0 && open.size() + edit.bytes().length > FULL_ENTRY_BYTES) {
        closeOpenEntry();
        work.raise();
      }
      open.add(edit);
    } finally {
      lock.unlock();
    }
  }

  /** Sends what has been added. A request calls this once, so that its edits share an entry. */
  public void commit() {
    work.raise();
  }

  /** Commits an entry, empty if need be, that is sent only after this call began. */
  LogEntry commitFresh() {
    lock.lock();
    try {
      openIsAwaited = true;
      return open;
    } finally {
      lock.unlock();
      work.raise();
    }
  }

  /** No edit added after this call goes before the result. */
  public LogPosition end() {
    return open.position();
  }

  /** How long ago the latest append that succeeded was sent. The log was not fenced then. */
  long nanosSinceProven() {
    Append last = lastAcknowledged;
    return last == null ? Long.MAX_VALUE : environment.nanos() - last.sentNanos();
  }

  boolean isAppending() {
    return !inFlight.isEmpty();
  }

  /** How long the oldest unacknowledged append has waited. Takes no lock. */
  public Duration stalledFor() {
    Append oldest = inFlight.peek();
    return oldest == null ? Duration.ZERO : environment.since(oldest.sentNanos());
  }

  /** Lets storage drop the acknowledged entries before {@code position}. Blocks, and may fail. */
  public void trim(LogPosition position) {
    Append last = lastAcknowledged;
    if (last != null) {
      writer.trim(Math.min(position.entry(), last.position().entry() + 1));
    }
  }

  private void sendUntilOver() throws InterruptedException {
    try {
      probeNowAndThen();
      while (!lifetime.isOver()) {
        for (LogEntry entry = takeDue(); entry != null; entry = takeDue()) {
          send(entry);
        }
        work.await();
      }
    } catch (StorageException e) {
      fail(e);
    } catch (RuntimeException | Error e) {
      lifetime.endByBug(e); // before stopping, which counts on nothing more being added
    } finally {
      stop();
    }
  }

  private void probeNowAndThen() {
    if (!lifetime.isOver()) {
      probeDue = true;
      work.raise();
      environment.after(PROBE_EVERY, this::probeNowAndThen);
    }
  }

  private @Nullable LogEntry takeDue() {
    lock.lock();
    try {
      boolean wanted = open.size() > 0 || openIsAwaited || probeDue;
      if (wanted && unsent.isEmpty() && inFlight.size() < APPENDS_IN_FLIGHT) {
        closeOpenEntry();
        probeDue = false;
      }
      return unsent.poll();
    } finally {
      lock.unlock();
    }
  }

  private void closeOpenEntry() {
    LogEntry closed = open;
    unsent.add(closed);
    unapplied.add(closed);
    open = closed.next();
    openIsAwaited = false;
  }

  private void send(LogEntry entry) {
    var append = new Append(entry.position(), environment.nanos(), entry.acknowledged());
    inFlight.add(append);
    writer.append(entry.encode()).whenComplete((number, failure) -> settle(append, failure));
  }

  private void settle(Append append, @Nullable Throwable failure) {
    if (failure == null) {
      lastAcknowledged = append;
    } else {
      fail(failure);
    }
    inFlight.remove(append);
    append.acknowledged().complete(!lifetime.isOver());
    work.raise();
  }

  private void applyUntilOver() throws InterruptedException {
    for (LogEntry entry = unapplied.take(); entry.awaitDurable(); entry = unapplied.take()) {
      entry.apply();
    }
  }

  private void fail(Throwable failure) {
    lifetime.end("its log failed: " + failure.getMessage());
  }

  /** Releases whoever waits for an entry. The open one stays open, and failed, for ever. */
  private void stop() {
    lock.lock();
    try {
      open.acknowledged().complete(false);
      unsent.forEach(entry -> entry.acknowledged().complete(false));
    } finally {
      lock.unlock();
    }
    inFlight.forEach(append -> append.acknowledged().complete(false));
    writer.close();
  }

  private record Append(
      LogPosition position, long sentNanos, CompletableFuture<Boolean> acknowledged) {}
}
