package io.refloat.server.recovery;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.LogReader;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads exactly the entries asked for, or fails. Trouble is never taken for the end of the log. */
public final class LogStretch {
  private static final int TRIES = 4;
  private static final Backoff BETWEEN_TRIES =
      new Backoff(Duration.ofMillis(20), Duration.ofMillis(200));
  private static final Duration READ_WAIT = Duration.ofSeconds(1);

  private final StoragePath log;
  private final long end;
  private final Supplier<LogReader> readers;
  private final Environment environment;
  private long next;

  LogStretch(SplitTask task, SharedStorage storage, Environment environment) {
    this.log = task.log();
    this.next = task.firstEntry();
    this.end = task.endEntry();
    this.readers = () -> storage.readLog(task.log(), task.firstEntry());
    this.environment = environment;
  }

  public LogStretch(StoragePath log, Span span, SharedStorage storage, Environment environment) {
    this.log = log;
    this.next = span.first();
    this.end = span.end();
    this.readers = () -> storage.readSpan(log, span);
    this.environment = environment;
  }

  /** Gives each entry to {@code consumer} once, in order. */
  public void forEach(Consumer<byte[]> consumer) throws InterruptedException {
    if (next == end) {
      return;
    }
    try (LogReader reader = readers.get()) {
      while (next < end) {
        List<byte[]> entries = nextEntries(reader);
        int wanted = (int) Math.min(entries.size(), end - next);
        entries.subList(0, wanted).forEach(consumer);
        next += wanted;
      }
    }
  }

  private List<byte[]> nextEntries(LogReader reader) throws InterruptedException {
    for (int failures = 1; ; failures++) {
      try {
        return switch (reader.next(READ_WAIT)) {
          case LogReader.Entries(long first, List<byte[]> entries) when first == next -> entries;
          case LogReader.Entries _ -> throw failure(Reason.CORRUPT, "skips or repeats");
          case LogReader.End _ -> throw failure(Reason.CORRUPT, "ends");
          case LogReader.Idle _ -> throw failure(Reason.UNAVAILABLE, "gives nothing");
        };
      } catch (StorageException e) {
        if (e.reason() != Reason.UNAVAILABLE || failures == TRIES) {
          throw e;
        }
        environment.sleep(BETWEEN_TRIES.after(failures, environment.random()));
      }
    }
  }

  private StorageException failure(Reason reason, String how) {
    return new StorageException(
        reason, "%s %s at entry %d, before %d".formatted(log, how, next, end));
  }
}
