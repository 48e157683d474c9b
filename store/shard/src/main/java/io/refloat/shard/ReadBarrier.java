package io.refloat.shard;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.expiry.Expiry;
import io.refloat.shard.file.ReadScope;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Orders reads after the changes that were judged under earlier limits. A read usually leaves out
 * the edits in flight, and so comes before them. It cannot if one of those has seen a cell that a
 * limit hides from the read. It then reads again with them, and is answered once they are durable.
 */
record ReadBarrier(WritePath writes, InFlightEdits inFlight) {
  /** Runs a read, which must cover what it hides with a horizon, once or twice. */
  <T> T read(ReadScope scope, Function<ReadPoint, T> read) {
    var durable = new LastDurable();
    T result = read.apply(durable);
    // The rest of a cut row asks for no limits, as it stands where its first piece did.
    if (durable.used == null || !writes.mayHaveSeenMore(durable.counter, durable.used)) {
      return result;
    }
    scope.dropResult();
    result = read.apply(new LastInFlight());
    scope.dependOnHorizon(writes.allDurable());
    return result;
  }

  private final class LastDurable implements ReadPoint {
    private long counter;
    private @Nullable Expiry used;

    @Override
    public long choose() {
      counter = inFlight.durableThrough();
      return counter;
    }

    @Override
    public Expiry expiry() {
      used = writes.horizons().expiry();
      return used;
    }
  }

  private final class LastInFlight implements ReadPoint {
    private WritePath.@Nullable Head head;

    @Override
    public long choose() {
      head = writes.head();
      return head.counter();
    }

    @Override
    public Expiry expiry() {
      return requireNonNull(head).expiry();
    }
  }
}
