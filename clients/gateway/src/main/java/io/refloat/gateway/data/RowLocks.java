package io.refloat.gateway.data;

import com.google.protobuf.ByteString;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Has this gateway's transactions on one row take turns, where they would otherwise keep making
 * each other begin again. No right answer depends on it.
 */
final class RowLocks {
  private final ConcurrentMap<Key, Entry> inUse = new ConcurrentHashMap<>();

  private record Key(String table, ByteString row) {}

  private record Entry(ReentrantLock lock, int users) {}

  <T> T holding(String table, ByteString row, Supplier<T> work) {
    var key = new Key(table, row);
    ReentrantLock lock =
        inUse.merge(
                key,
                new Entry(new ReentrantLock(true), 1),
                (old, _) -> new Entry(old.lock, old.users + 1))
            .lock;
    lock.lock();
    try {
      return work.get();
    } finally {
      lock.unlock();
      inUse.computeIfPresent(
          key, (_, old) -> old.users == 1 ? null : new Entry(old.lock, old.users - 1));
    }
  }
}
