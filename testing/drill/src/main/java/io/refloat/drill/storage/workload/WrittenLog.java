package io.refloat.drill.storage.workload;

import io.refloat.storage.FencedLog;
import io.refloat.storage.LogReader;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A log that was created, and may be live, abandoned or fenced. */
record WrittenLog(Session session, LogHistory history) implements Stored {
  private static final Duration WAIT = Duration.ofMillis(500);

  @Override
  public StoragePath path() {
    return history.path();
  }

  /**
   * Fences it, perhaps not for the first time, and reads all of it, its later part, and a part of a
   * span.
   */
  @Override
  public void verify(SharedStorage storage, RandomGenerator random) throws InterruptedException {
    FencedLog fenced = fence(storage);
    readToEnd(storage, fenced.first());
    readToEnd(storage, random.nextLong(fenced.first(), fenced.end() + 1));
    if (!fenced.spans().isEmpty()) {
      FencedLog.Span span = fenced.spans().get(random.nextInt(fenced.spans().size()));
      long from = random.nextLong(span.first(), span.end());
      read(storage, span.part(from, random.nextLong(from, span.end()) + 1));
    }
  }

  FencedLog fence(SharedStorage storage) throws InterruptedException {
    boolean live = !history.isCutOff();
    history.fencing(session.environment().nanos());
    long start = session.environment().nanos();
    FencedLog result = session.patience().insist(() -> making(storage::fenceLog));
    if (live) {
      session.stopwatch().fence(path(), start, session.environment().nanos());
    }
    history.fenced(result);
    return result;
  }

  /** Makes a call that would leave an empty log under this name, were the name free. */
  <T> T making(Function<StoragePath, T> call) {
    try {
      return call.apply(path());
    } catch (StorageException e) {
      if (e.reason() == StorageException.Reason.UNAVAILABLE) {
        session.ledger().doubt(path());
      }
      throw e;
    }
  }

  /** Follows the log from entry {@code from} until it is fenced and all read. */
  void readToEnd(SharedStorage storage, long from) throws InterruptedException {
    Patience patience = session.patience();
    try (LogReader reader = patience.insist(() -> storage.readLog(path(), from))) {
      long next = from;
      long lastMovedNanos = session.environment().nanos();
      while (true) {
        switch (patience.insist(() -> reader.next(WAIT))) {
          case LogReader.Entries entries -> {
            next = verify(entries, next);
            lastMovedNanos = session.environment().nanos();
          }
          case LogReader.Idle() ->
              BrokenPromise.unless(
                  !patience.hasRunOutSince(lastMovedNanos), "a reader is stuck at entry %d", next);
          case LogReader.End() -> {
            history.readEnd(next);
            return;
          }
        }
      }
    }
  }

  /** Whatever a new reader finds first. */
  LogReader.Next peek(SharedStorage storage) {
    try (LogReader reader = storage.readLog(path(), 0)) {
      return reader.next(Duration.ZERO);
    }
  }

  private void read(SharedStorage storage, FencedLog.Span span) throws InterruptedException {
    Patience patience = session.patience();
    try (LogReader reader = patience.insist(() -> storage.readSpan(path(), span))) {
      long next = span.first();
      while (patience.insist(() -> reader.next(WAIT)) instanceof LogReader.Entries entries) {
        next = verify(entries, next);
      }
      BrokenPromise.unless(next == span.end(), "a span up to %d was read to %d", span.end(), next);
    }
  }

  private long verify(LogReader.Entries found, long expected) {
    BrokenPromise.unless(
        found.first() == expected && !found.entries().isEmpty(),
        "a reader at entry %d got %d entries from %d",
        expected,
        found.entries().size(),
        found.first());
    long number = expected;
    for (byte[] entry : found.entries()) {
      BrokenPromise.unless(
          Arrays.equals(entry, Contents.entry(path(), number)), "entry %d has wrong bytes", number);
      number++;
    }
    history.readUpTo(number);
    return number;
  }
}
