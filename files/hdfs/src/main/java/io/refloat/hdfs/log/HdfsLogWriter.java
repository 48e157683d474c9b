package io.refloat.hdfs.log;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.hdfs.names.HdfsCall;
import io.refloat.storage.LogWriter;
import io.refloat.storage.Side;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: one thread takes all that waits, syncs it as one batch, and acknowledges it. An
 * empty entry has bytes of its own there, so it too proves that the DataNodes still obey this
 * writer.
 */
public final class HdfsLogWriter implements LogWriter {
  private static final long MOST_UNACKNOWLEDGED_BYTES = 32 << 20;
  private static final long BATCH_BYTES = 2 << 20;
  private static final int BYTES_BESIDE_AN_ENTRY = 64;

  /** How soon followers learn of a batch that no other follows. */
  private static final Duration MARK_AFTER = Duration.ofMillis(50);

  /** How soon an idle writer notices that its DataNodes have failed, or are too few. */
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  private record Unacknowledged(byte[] entry, CompletableFuture<Long> number) {
    long bytes() {
      return (long) entry.length + BYTES_BESIDE_AN_ENTRY;
    }
  }

  /** Fails if nothing may be written. */
  public interface Precondition {
    void require() throws IOException, InterruptedException;
  }

  private final LogDirectory directory;
  private final Environment environment;
  private final HdfsSegmentChain chain;
  private final Signal work;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition room = lock.newCondition();
  private final Deque<Unacknowledged> queue = new ArrayDeque<>();
  private long queuedBytes;
  private volatile boolean closed;
  private @Nullable StorageException failure;

  /** Only for the writing thread. */
  private long acknowledged;

  /** {@code threads} run Hadoop's blocking calls, and must never queue them. */
  public HdfsLogWriter(
      LogDirectory directory,
      Side side,
      SegmentRecovery recovery,
      Environment environment,
      Executor threads,
      Precondition precondition) {
    this.directory = directory;
    this.environment = environment;
    this.chain =
        new HdfsSegmentChain(
            directory, side, recovery, environment, threads, this::requireNotClosed);
    this.work = new Signal(environment);
    environment.startDedicated(
        "hdfs-log " + directory.name(), () -> writeUntilStopped(precondition));
  }

  @Override
  public CompletableFuture<Long> append(byte[] entry) {
    if (entry.length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException("an entry has at most " + MAX_ENTRY_BYTES + " bytes");
    }
    var append = new Unacknowledged(entry, new CompletableFuture<>());
    lock.lock();
    try {
      // The writing thread makes room or gives up in a bounded time.
      while (failure == null && queuedBytes >= MOST_UNACKNOWLEDGED_BYTES) {
        room.awaitUninterruptibly();
      }
      if (failure != null) {
        return CompletableFuture.failedFuture(failure);
      }
      queue.add(append);
      queuedBytes += append.bytes();
    } finally {
      lock.unlock();
    }
    work.raise();
    return append.number();
  }

  @Override
  public void placeAnew() {
    chain.placeAnew();
    work.raise();
  }

  @Override
  public void trim(long before) {
    try {
      chain.trim(before);
    } catch (IOException e) {
      throw HdfsCall.failure(directory.name(), e);
    }
  }

  @Override
  public void close() {
    closed = true;
    work.raise();
  }

  /** Completes some time after a close or a failure, when the last segment has been let go. */
  public CompletableFuture<Void> stopped() {
    return stopped;
  }

  private void writeUntilStopped(Precondition precondition) {
    try {
      precondition.require();
      while (true) {
        requireNotClosed();
        work.await(LOOK_EVERY);
        writeUntilIdle();
        chain.improve(acknowledged);
      }
    } catch (StorageException e) {
      fail(e);
    } catch (IOException | InterruptedException | RuntimeException e) {
      fail(HdfsCall.failure(directory.name(), e));
    } finally {
      chain.close();
      stopped.complete(null);
    }
  }

  private void writeUntilIdle() throws InterruptedException {
    boolean marked = true;
    long idleSince = environment.nanos();
    while (true) {
      List<Unacknowledged> batch = closed ? List.of() : nextBatch();
      if (!batch.isEmpty()) {
        List<byte[]> entries = batch.stream().map(Unacknowledged::entry).toList();
        chain.persist(new LogBatch(acknowledged, entries).encode(), acknowledged);
        acknowledge(batch);
        marked = false;
        idleSince = environment.nanos();
      } else if (marked) {
        return;
      } else if (closed || environment.since(idleSince).compareTo(MARK_AFTER) >= 0) {
        chain.persist(LogBatch.MARK.encode(), acknowledged);
        marked = true;
      } else {
        work.await(MARK_AFTER);
      }
    }
  }

  private List<Unacknowledged> nextBatch() {
    var batch = new ArrayList<Unacknowledged>();
    long bytes = 0;
    lock.lock();
    try {
      for (Unacknowledged append : queue) {
        bytes += append.bytes();
        if (bytes > BATCH_BYTES && !batch.isEmpty()) {
          break;
        }
        batch.add(append);
      }
    } finally {
      lock.unlock();
    }
    return batch;
  }

  private void acknowledge(List<Unacknowledged> batch) {
    lock.lock();
    try {
      batch.forEach(_ -> queuedBytes -= queue.remove().bytes());
      room.signalAll();
    } finally {
      lock.unlock();
    }
    batch.forEach(append -> append.number().complete(acknowledged++));
  }

  private void fail(StorageException cause) {
    List<Unacknowledged> failed;
    lock.lock();
    try {
      failure = cause;
      failed = List.copyOf(queue);
      queue.clear();
      room.signalAll();
    } finally {
      lock.unlock();
    }
    failed.forEach(append -> append.number().completeExceptionally(cause));
  }

  private void requireNotClosed() {
    if (closed) {
      throw new StorageException(Reason.UNAVAILABLE, directory.name() + "'s writer is closed");
    }
  }
}
