package io.refloat.procedure.log;

import io.refloat.procedure.state.EngineState;
import io.refloat.storage.FencedLog;
import io.refloat.storage.LogReader;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A ledger that follows the logs, for one thread. A restart, a standby and the maker of snapshots
 * all read through this. A call that fails with a {@link StorageException} may be repeated.
 */
public final class LogReplayer<S, C, E> implements AutoCloseable {
  /** What a read found in the log of {@link #generation}. */
  public enum Found {
    PROGRESS,
    /** Progress, and the writer asks to be relieved. */
    PLEA,
    NOTHING,
    END
  }

  private static final Duration FENCED_READ_WAIT = Duration.ofMillis(100);
  private static final int LONG_STRETCH_BYTES = 64 << 10;

  private final ProcedureStore<S, C, E> archive;
  private final IntConsumer onRecords;
  private EngineState<S, C, E> ledger;
  private ProcedureLogPosition position;
  private long generation;
  private @Nullable LogReader reader;

  /** Why the next entry cannot be had. The ledger may hold half of it, and must be replaced. */
  private @Nullable RuntimeException gap;

  /** Starts from the newest good snapshot. {@code onRecords} counts the records that are read. */
  public LogReplayer(ProcedureStore<S, C, E> archive, IntConsumer onRecords) {
    this.archive = archive;
    this.onRecords = onRecords;
    EngineSnapshot<S, C, E> snapshot =
        archive.newestAfter(ProcedureLogPosition.START).orElseGet(archive::empty);
    this.ledger = snapshot.ledger();
    this.position = snapshot.position();
    this.generation = position.generation();
  }

  public EngineState<S, C, E> ledger() {
    return ledger;
  }

  public ProcedureLogPosition position() {
    return position;
  }

  /** The generation whose log is being read, which may have no entry yet. */
  public long generation() {
    return generation;
  }

  /**
   * Applies the next entries, waiting up to {@code wait} for some.
   *
   * @throws DamagedLogException if they cannot be read and no snapshot leads past them
   */
  public Found read(Duration wait) {
    if (gap == null) {
      try {
        return generation == 0 ? Found.END : readLog(wait);
      } catch (RuntimeException e) {
        noteGap(e);
      }
    }
    RuntimeException cause = gap;
    if (cause != null && !skipToSnapshot()) {
      throw new DamagedLogException(
          "the procedure log %s cannot be read at entry %d (%s), and no snapshot leads past it; nothing was deleted"
              .formatted(path(), nextEntry(), cause.getMessage()),
          cause);
    }
    return Found.PROGRESS;
  }

  /** Moves on from the end of one log to the next, which the counter must have reached. */
  public void nextLog() {
    close();
    generation++;
  }

  /** Takes the place of a snapshot that is ahead, if there is one. */
  public boolean skipToSnapshot() {
    EngineSnapshot<S, C, E> snapshot = archive.newestAfter(position).orElse(null);
    if (snapshot == null) {
      return false;
    }
    close();
    ledger = snapshot.ledger();
    position = snapshot.position();
    generation = position.generation();
    gap = null;
    return true;
  }

  /**
   * Does a fence's work on this log as far as that stops no writer, and reads what a fence would
   * keep. So it fails if a takeover could not be finished either.
   */
  public void readAheadOfFence() {
    long prepared = generation;
    long end =
        archive.storage().prepareFence(path()).stream()
            .mapToLong(FencedLog.Span::end)
            .max()
            .orElse(0);
    Found found = Found.PROGRESS;
    while (generation == prepared
        && nextEntry() < end
        && found != Found.NOTHING
        && found != Found.END) {
      close(); // it may be watching a segment that has just been sealed
      found = read(FENCED_READ_WAIT);
    }
  }

  /** Fences every log before that of {@code successor}, and reads each to its end. */
  public void finishBefore(long successor) {
    long fenced = 0;
    long end = -1;
    while (generation < successor) {
      if (gap == null && fenced < generation) {
        end = fence();
        fenced = generation;
      }
      boolean hasAll = gap == null && fenced == generation && nextEntry() == end;
      if (hasAll || read(FENCED_READ_WAIT) == Found.END) {
        nextLog();
      }
    }
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  /** Returns where the log ends, or -1 if it cannot be read that far. */
  private long fence() {
    try {
      long end = archive.storage().fenceExistingLog(path()).end();
      if (end < nextEntry()) {
        throw new IllegalStateException("it ends at entry " + end);
      }
      // A reader of the live log might take a while to notice the fence.
      close();
      return end;
    } catch (RuntimeException e) {
      noteGap(e);
      return -1;
    }
  }

  private Found readLog(Duration wait) {
    if (reader == null) {
      reader = archive.storage().readLog(path(), nextEntry());
    }
    return switch (reader.next(wait)) {
      case LogReader.Entries(_, var entries) -> apply(entries);
      case LogReader.Idle() -> Found.NOTHING;
      case LogReader.End() -> Found.END;
    };
  }

  /** A long stretch is decoded on a second thread, which takes a fifth of the work. */
  private Found apply(List<byte[]> entries) {
    var stretch = new DecodedEntries(entries, position.index(), ledger);
    if (entries.stream().mapToLong(it -> it.length).sum() < LONG_STRETCH_BYTES) {
      stretch.decode();
    } else {
      archive.environment().start("decode-procedure-log", stretch::decode);
    }
    Found found = Found.PROGRESS;
    for (int i = 0; i < entries.size(); i++) {
      DecodedEntries.Decoded next = stretch.await(i);
      ProcedureLogEntry entry = next.entry();
      onRecords.accept(next.applyChanges().getAsInt());
      position =
          new ProcedureLogPosition(generation, nextEntry() + 1, entry.index() + 1, entry.writer());
      found = entry.asksForRelief() ? Found.PLEA : Found.PROGRESS;
    }
    return found;
  }

  private void noteGap(RuntimeException failure) {
    if (failure instanceof StorageException trouble && trouble.reason() == Reason.UNAVAILABLE) {
      throw trouble;
    }
    gap = failure;
  }

  private long nextEntry() {
    return position.generation() == generation ? position.entry() : 0;
  }

  private StoragePath path() {
    return archive.layout().log(generation);
  }
}
