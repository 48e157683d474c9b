package io.refloat.drill.storage.workload;

import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Rivals advance one generation counter, as coordinators do. It is the quickest way to notice a
 * catalog that has gone back in time. Safe to use from any thread.
 */
final class CounterRace {
  private final Session session;
  private final AtomicLong reached = new AtomicLong();
  private final Set<Long> won = ConcurrentHashMap.newKeySet();

  CounterRace(Session session) {
    this.session = session;
  }

  void advance(SharedStorage storage) throws InterruptedException {
    long value = read(storage);
    try {
      if (storage.advanceGeneration(session.name(), value)) {
        BrokenPromise.unless(won.add(value), "two callers both advanced it from %d", value);
      }
      // Who lost was beaten to it, so it has gone up either way.
      reached.accumulateAndGet(value + 1, Math::max);
    } catch (StorageException e) {
      if (e.reason() != Reason.UNAVAILABLE) {
        throw e;
      }
    }
  }

  long read(SharedStorage storage) throws InterruptedException {
    long floor = reached.get();
    long value = session.patience().insist(() -> storage.generation(session.name()));
    BrokenPromise.unless(value >= floor, "it went back from %d to %d", floor, value);
    reached.accumulateAndGet(value, Math::max);
    return value;
  }
}
