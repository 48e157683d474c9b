package io.refloat.storage.memory;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.environment.clock.ClockReading;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends to a log in memory, from a thread that takes whatever has gathered as one group. */
final class MemoryLogWriter implements LogWriter {
  private static final int MAX_UNACKNOWLEDGED_BYTES = 2 * MAX_ENTRY_BYTES;

  private final MemoryStorage client;
  private final Environment environment;
  private final StoredLog log;
  private final Signal work;
  private final Semaphore room = new Semaphore(MAX_UNACKNOWLEDGED_BYTES, true);
  private final List<Append> waiting = new ArrayList<>();
  private volatile @Nullable StorageException failure;

  private record Append(byte[] entry, CompletableFuture<Long> done) {}

  private MemoryLogWriter(MemoryStorage client, Environment environment, StoredLog log) {
    this.client = client;
    this.environment = environment;
    this.log = log;
    this.work = new Signal(environment);
  }

  static MemoryLogWriter start(MemoryStorage client, Environment environment, StoredLog log) {
    var writer = new MemoryLogWriter(client, environment, log);
    environment.start("append " + log.name(), writer::appendUntilFailure);
    return writer;
  }

  @Override
  public CompletableFuture<Long> append(byte[] entry) {
    if (entry.length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException("an entry has at most " + MAX_ENTRY_BYTES + " bytes");
    }
    var append = new Append(entry, new CompletableFuture<>());
    room.acquireUninterruptibly(entry.length);
    StorageException failed = enqueue(append);
    if (failed != null) {
      fail(List.of(append), failed);
    }
    work.raise();
    return append.done();
  }

  /** It meets the faults of an append, since it goes the same way. */
  @Override
  public CompletableFuture<Boolean> confirmUnfenced(Consumer<ClockReading> clocks) {
    return CompletableFuture.supplyAsync(
            () -> failure == null && client.carryOut(Faults.Call.APPEND, log.name(), log::isLive),
            work -> environment.start("confirm " + log.name(), work))
        .exceptionally(_ -> false);
  }

  @Override
  public void trim(long before) {
    client.perform(Faults.Call.TRIM, log.name(), () -> log.trim(before));
  }

  @Override
  public void close() {
    stop(new StorageException(StorageException.Reason.UNAVAILABLE, log.name() + " was closed"));
    work.raise();
  }

  private void appendUntilFailure() {
    List<Append> group = List.of();
    try {
      while (failure == null) {
        work.await();
        group = takeWaiting();
        if (!group.isEmpty()) {
          appendGroup(group);
        }
      }
    } catch (StorageException e) {
      fail(group, e);
      stop(e);
    } catch (InterruptedException e) {
      stop(MemoryStorage.interrupted(e));
    }
  }

  private void appendGroup(List<Append> group) {
    List<byte[]> entries = group.stream().map(Append::entry).toList();
    long number = client.carryOut(Faults.Call.APPEND, log.name(), () -> log.append(entries));
    for (Append append : group) {
      room.release(append.entry().length);
      append.done().complete(number++);
    }
  }

  private void stop(StorageException why) {
    synchronized (this) {
      if (failure == null) {
        failure = why;
      }
    }
    fail(takeWaiting(), why);
  }

  private void fail(List<Append> appends, StorageException why) {
    for (Append append : appends) {
      room.release(append.entry().length);
      append.done().completeExceptionally(why);
    }
  }

  /** Returns the failure that keeps the append from being queued, if there is one. */
  private synchronized @Nullable StorageException enqueue(Append append) {
    if (failure == null) {
      waiting.add(append);
    }
    return failure;
  }

  private synchronized List<Append> takeWaiting() {
    List<Append> taken = List.copyOf(waiting);
    waiting.clear();
    return taken;
  }
}
