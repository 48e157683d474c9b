package io.refloat.procedure.log;

import io.refloat.procedure.log.HeldBackEntries.Placed;
import io.refloat.storage.FencedLog;
import io.refloat.storage.LogReader;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one generation's entries from its log or its twin, and turns to the other when one fails.
 * Both number their entries alike. For one thread.
 */
final class GenerationReader implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(GenerationReader.class);

  private final SharedStorage storage;
  private final ProcedureLogPaths layout;
  private final ReplayFailures failures;
  private final long generation;
  private StoragePath current;
  private long next;
  private boolean shunsLog;
  private @Nullable LogReader reader;

  GenerationReader(ProcedureStore<?, ?, ?> archive, long generation, long next) {
    this.storage = archive.storage();
    this.layout = archive.layout();
    this.failures = archive.failures();
    this.generation = generation;
    this.current = layout.log(generation);
    this.next = next;
  }

  long generation() {
    return generation;
  }

  /** The number of the entry that is read next. */
  long next() {
    return next;
  }

  StoragePath current() {
    return current;
  }

  /** Whether it reads the twin because the log has failed, here or in an earlier generation. */
  boolean shunsLog() {
    return shunsLog;
  }

  /** Begins with the twin, if there is one. */
  void shunLog() {
    shunsLog = true;
    if (!isOnTwin()) {
      turnToOther();
    }
  }

  boolean isOnTwin() {
    return current.equals(layout.twin(generation));
  }

  /** The entries that came within {@code wait}; or nothing, at the end of a fenced log. */
  Optional<List<Placed>> read(Duration wait) {
    return withEither(() -> readCurrent(wait));
  }

  /** Returns how many entries no fence will change. See {@link SharedStorage#prepareFence}. */
  long prepareFence() {
    return withEither(() -> storage.prepareFence(current)).stream()
        .mapToLong(FencedLog.Span::end)
        .max()
        .orElse(0);
  }

  /** False if there is no other. A twin that is missing is never taken for an empty one. */
  boolean turnToOther() {
    StoragePath twin = layout.twin(generation);
    if (isOnTwin()) {
      turnTo(layout.log(generation));
    } else if (storage.list(twin.name(), "", 1).contains(twin)) {
      turnTo(twin);
    } else {
      return false;
    }
    return true;
  }

  void turnTo(StoragePath path) {
    close();
    current = path;
  }

  /** The next read opens the log afresh. */
  @Override
  public void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private <T> T withEither(Supplier<T> call) {
    try {
      return call.get();
    } catch (RuntimeException first) {
      StoragePath failed = current;
      failures.noteIfBug("reading " + failed, first);
      if (Thread.currentThread().isInterrupted() || !turnToOther()) {
        throw first;
      }
      try {
        T result = call.get();
        log.warn("Reading {} in place of {}: {}", current, failed, first.getMessage());
        shunsLog = isOnTwin();
        return result;
      } catch (RuntimeException second) {
        failures.noteIfBug("reading " + current, second);
        turnTo(failed);
        throw GenerationFence.moreHopeful(first, second);
      }
    }
  }

  private Optional<List<Placed>> readCurrent(Duration wait) {
    if (reader == null) {
      reader = storage.readLog(current, next);
    }
    return switch (reader.next(wait)) {
      case LogReader.Entries(_, var entries) -> Optional.of(decode(entries));
      case LogReader.Idle() -> Optional.of(List.of());
      case LogReader.End() -> Optional.empty();
    };
  }

  /** A damaged entry ends the stretch, and fails the read that begins with it. */
  private List<Placed> decode(List<byte[]> entries) {
    var sound = new ArrayList<Placed>(entries.size());
    try {
      for (byte[] bytes : entries) {
        ProcedureLogEntry entry = ProcedureLogEntry.decode(bytes);
        sound.add(
            new Placed(
                entry,
                new ProcedureLogPosition(generation, ++next, entry.index() + 1, entry.writer())));
      }
    } catch (RuntimeException e) {
      close();
      if (sound.isEmpty()) {
        throw e;
      }
    }
    return sound;
  }
}
