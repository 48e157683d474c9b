package io.refloat.server.recovery;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.shard.file.LogEntryCodec;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.InlineSpans;
import io.refloat.storage.LogReader;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads exactly the entries asked for, or fails. Trouble is never taken for the end of the log. */
final class WalSpanReader {
  private static final int TRIES = 4;
  private static final Backoff BETWEEN_TRIES =
      new Backoff(Duration.ofMillis(20), Duration.ofMillis(200));
  private static final Duration READ_WAIT = Duration.ofSeconds(1);

  private final StoragePath log;
  private final Span span;
  private final SharedStorage storage;
  private final Environment environment;
  private long next;

  WalSpanReader(StoragePath log, Span span, SharedStorage storage, Environment environment) {
    this.log = log;
    this.next = span.first();
    this.span = span;
    this.storage = storage;
    this.environment = environment;
  }

  /**
   * Gives the edits of each entry to {@code consumer} once, in order, until they make {@code
   * enoughBytes}. Returns the first entry that it has not given.
   */
  long forEach(long enoughBytes, Consumer<byte[]> consumer) throws InterruptedException {
    if (next == span.end()) {
      return next;
    }
    Optional<byte[]> handedOver = InlineSpans.entryOf(span);
    if (handedOver.isPresent()) {
      consumer.accept(handedOver.get());
      return span.end();
    }
    try (LogReader reader = storage.readSpan(log, span)) {
      Iterator<byte[]> entries = Collections.emptyIterator();
      for (long given = 0; next < span.end() && given < enoughBytes; next++) {
        while (!entries.hasNext()) {
          entries = nextEntries(reader).iterator();
        }
        byte[] edits = LogEntryCodec.editsOf(entries.next());
        consumer.accept(edits);
        given += edits.length;
      }
    }
    return next;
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
        reason, "%s %s at entry %d, before %d".formatted(log, how, next, span.end()));
  }
}
