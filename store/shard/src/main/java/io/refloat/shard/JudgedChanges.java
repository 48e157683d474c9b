package io.refloat.shard;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.expiry.Expiry;
import io.refloat.shard.model.Schema;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** Which of a shard's changes came before its latest schema and its latest horizon. */
final class JudgedChanges {
  /** The changes since one that read its row while no other such was in flight, and its limits. */
  private record Burst(long after, Expiry first) {}

  private final ShardSchema schema;
  private final InFlightEdits inFlight;
  private final Lock lock;

  // Counters of edits. All are written under the shard's lock.
  private long last;
  private long lastThatRead;
  private volatile long beforeSchema;
  private volatile long beforeHorizon;

  private volatile @Nullable Schema latest;
  private volatile @Nullable Burst burst;

  JudgedChanges(ShardSchema schema, InFlightEdits inFlight, Lock lock) {
    this.inFlight = inFlight;
    this.schema = schema;
    this.lock = lock;
  }

  /** Under the lock. */
  void noteChange(long counter, Expiry used, boolean isBlind) {
    noteSchema(used.schema());
    last = counter;
    if (!isBlind) {
      if (lastThatRead <= inFlight.durableThrough()) {
        burst = new Burst(lastThatRead, used);
      }
      lastThatRead = counter;
    }
  }

  /** Under the lock, before any read can rely on the horizon. */
  void noteHorizon() {
    beforeHorizon = lastThatRead;
  }

  /**
   * Whether a change after {@code counter} may have seen what a read has hidden, and has covered.
   */
  boolean mayHaveSeenMore(long counter, Expiry ofRead) {
    if (!ofRead.schema().equals(latest)) {
      // A change may hold the lock with the old schema, and have no counter yet.
      lock.lock();
      try {
        noteSchema(schema.get());
      } finally {
        lock.unlock();
      }
    }
    if (counter < beforeSchema) {
      return true;
    }
    if (!ofRead.hasHiddenAny() || counter >= beforeHorizon) {
      return false;
    }
    Burst since = requireNonNull(burst);
    return counter < since.after() || !ofRead.hasHiddenNoMoreThan(since.first());
  }

  private void noteSchema(Schema used) {
    if (!used.equals(latest)) {
      beforeSchema = last;
      latest = used;
    }
  }
}
