package io.refloat.fileservice.client;

import io.refloat.fileservice.segment.Frames;
import io.refloat.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A log's unacknowledged entries, in order. Any thread adds. The writer's step does all else, so
 * futures complete in order.
 */
final class AppendQueue {
  static final int MAX_BYTES = 16 << 20;

  /** What an entry costs beyond its bytes, so that empty ones are bounded too. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final Lock lock = new ReentrantLock();
  private final Condition room = lock.newCondition();
  private final Deque<Entry> unsent = new ArrayDeque<>();
  private long bytes;
  private @Nullable StorageException failure;

  private final Deque<Entry> sent = new ArrayDeque<>();
  private long sentBytes;
  private volatile long acknowledged;

  private record Entry(byte[] bytes, CompletableFuture<Long> number) {
    int weight() {
      return bytes.length + ENTRY_OVERHEAD_BYTES;
    }
  }

  /** Adds an entry. The wait for room is bounded, because a sender that is stalled fails. */
  CompletableFuture<Long> add(byte[] entryBytes, boolean mayWait) {
    var entry = new Entry(entryBytes, new CompletableFuture<>());
    lock.lock();
    try {
      while (mayWait && failure == null && bytes >= MAX_BYTES) {
        room.awaitUninterruptibly();
      }
      if (failure != null) {
        return CompletableFuture.failedFuture(failure);
      }
      unsent.add(entry);
      bytes += entry.weight();
      return entry.number;
    } finally {
      lock.unlock();
    }
  }

  /** How many entries have been acknowledged. */
  long acknowledged() {
    return acknowledged;
  }

  /** The number of the entry that {@link #take} gives next. */
  long nextToSend() {
    return acknowledged + sent.size();
  }

  /** The weight of the entries that are not acknowledged; 0 only if there are none. */
  long bytes() {
    lock.lock();
    try {
      return bytes;
    } finally {
      lock.unlock();
    }
  }

  long unsentBytes() {
    return bytes() - sentBytes;
  }

  /**
   * The next entries to send: those that fit {@code maxBytes} when framed, or one that is larger.
   */
  List<ByteBuffer> take(int maxBytes) {
    var batch = new ArrayList<ByteBuffer>();
    lock.lock();
    try {
      for (long size = 0; !unsent.isEmpty(); ) {
        size += Frames.HEADER_BYTES + unsent.getFirst().bytes.length;
        if (size > maxBytes && !batch.isEmpty()) {
          break;
        }
        sent.add(unsent.removeFirst());
        sentBytes += sent.getLast().weight();
        batch.add(ByteBuffer.wrap(sent.getLast().bytes));
      }
    } finally {
      lock.unlock();
    }
    return batch;
  }

  /** Makes all that is unacknowledged due to be sent again. */
  void rewind() {
    lock.lock();
    try {
      while (!sent.isEmpty()) {
        unsent.addFirst(sent.removeLast());
      }
      sentBytes = 0;
    } finally {
      lock.unlock();
    }
  }

  /** Acknowledges the entries below {@code end}. */
  void acknowledge(long end) {
    long first = acknowledged;
    if (end <= first) {
      return;
    }
    acknowledged = end;
    var stored = new ArrayList<Entry>();
    lock.lock();
    try {
      while (stored.size() < end - first) {
        stored.add(sent.removeFirst());
        bytes -= stored.getLast().weight();
        sentBytes -= stored.getLast().weight();
      }
      room.signalAll();
    } finally {
      lock.unlock();
    }
    // Last, so that whoever hears of it finds the room.
    for (int i = 0; i < stored.size(); i++) {
      stored.get(i).number.complete(first + i);
    }
  }

  /** Fails every entry that is here or comes later. */
  void fail(StorageException why) {
    rewind();
    List<Entry> failed;
    lock.lock();
    try {
      failure = why;
      failed = List.copyOf(unsent);
      unsent.clear();
      room.signalAll();
    } finally {
      lock.unlock();
    }
    failed.forEach(entry -> entry.number.completeExceptionally(why));
  }
}
