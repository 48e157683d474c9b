package io.refloat.procedure.log;

import io.refloat.procedure.log.HeldBackEntries.Placed;
import io.refloat.procedure.state.EngineState;
import io.refloat.storage.Side;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ledger that follows the logs, for one thread. A restart, a standby and the maker of snapshots
 * all read through this. The ledger gets only entries that are known to count, so nothing is ever
 * taken back. A call that fails with a {@link StorageException} may be repeated.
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

  /**
   * What a successor takes over.
   *
   * @param carried the batches that follow what is {@code committed}. They are in the ledger, but
   *     may be in only one log, so the successor must write them again
   */
  public record Inheritance<S, C, E>(
      EngineState<S, C, E> ledger, CommitMark committed, List<ByteBuffer> carried) {}

  private static final Logger log = LoggerFactory.getLogger(LogReplayer.class);
  private static final Duration FENCED_READ_WAIT = Duration.ofMillis(100);
  private static final int LONG_STRETCH_BYTES = 64 << 10;

  private final ProcedureStore<S, C, E> archive;
  private final IntConsumer onRecords;

  /**
   * Of the generations that may have to be read again, whether the first end met was the twin's.
   */
  private final NavigableMap<Long, Boolean> endedInTwin = new TreeMap<>();

  private EngineState<S, C, E> ledger;
  private Side sideOfSnapshot;
  private ProcedureLogPosition position;
  private ProcedureLogPosition lastRead;
  private HeldBackEntries heldBack;
  private GenerationReader reader;

  /** The last generation that did not follow on from what had been read. */
  private long readAgainFor;

  /** Why the next entry cannot be had. The ledger may hold half of it, and must be replaced. */
  private @Nullable RuntimeException gap;

  /** Starts from the newest good snapshot. {@code onRecords} counts the records that are read. */
  public LogReplayer(ProcedureStore<S, C, E> archive, IntConsumer onRecords) {
    this.archive = archive;
    this.onRecords = onRecords;
    EngineSnapshot<S, C, E> snapshot = archive.newestInReach();
    this.ledger = snapshot.ledger();
    this.sideOfSnapshot = snapshot.side();
    this.position = snapshot.position();
    this.lastRead = position;
    this.heldBack = new HeldBackEntries(position.asMark());
    this.reader = readerOf(position.generation());
  }

  public EngineState<S, C, E> ledger() {
    return ledger;
  }

  /** The place after the last entry that is in the ledger. */
  public ProcedureLogPosition position() {
    return position;
  }

  /** The place after the last entry that has been read, which may be held back. */
  public ProcedureLogPosition lastRead() {
    return lastRead;
  }

  /** The generation whose log is being read, which may have no entry yet. */
  public long generation() {
    return reader.generation();
  }

  /** Of the snapshot that it started from. */
  Side sideOfSnapshot() {
    return sideOfSnapshot;
  }

  /**
   * Reads the next entries, waiting up to {@code wait} for some.
   *
   * @throws DamagedLogException if they cannot be read and no snapshot leads past them
   */
  public Found read(Duration wait) {
    if (gap == null) {
      try {
        return generation() == 0 ? Found.END : reader.read(wait).map(this::take).orElse(Found.END);
      } catch (RuntimeException e) {
        noteGap(e);
      }
    }
    RuntimeException cause = gap;
    if (cause != null && !skipToSnapshot()) {
      throw new DamagedLogException(
          "the procedure log %s cannot be read at entry %d (%s), and no snapshot leads past it; nothing was deleted"
              .formatted(reader.current(), reader.next(), cause.getMessage()),
          cause);
    }
    return Found.PROGRESS;
  }

  /**
   * One step towards the end of generation {@code last}, which the counter has reached. False once
   * it is there.
   */
  public boolean readTowards(long last) {
    Found found = read(FENCED_READ_WAIT);
    if (found == Found.END && generation() >= last) {
      return false;
    } else if (found == Found.END) {
      nextLog();
    } else if (found == Found.NOTHING && generation() < last) {
      lookForEndInOtherLog();
    }
    return true;
  }

  /** For a generation that is silent and has a successor, which may have fenced only one log. */
  public void lookForEndInOtherLog() {
    reader.turnToOther();
  }

  /**
   * Moves on from the end of one log to the next, which the counter must have reached. The logs lie
   * on one side, so after one has failed the twins come first: each failure can take many seconds.
   */
  public void nextLog() {
    GenerationReader ended = reader;
    close();
    endedInTwin.headMap(position.generation()).clear();
    if (ended.generation() >= readAgainFor) {
      endedInTwin.put(ended.generation(), ended.isOnTwin());
    }
    reader = readerOf(ended.generation() + 1);
    if (ended.shunsLog() && generation() >= readAgainFor) {
      reader.shunLog();
    }
  }

  /** Takes the place of a snapshot that is ahead, if there is one. */
  public boolean skipToSnapshot() {
    EngineSnapshot<S, C, E> snapshot = archive.newestAfter(position).orElse(null);
    if (snapshot == null) {
      return false;
    }
    if (gap != null) {
      archive.failures().noteSkip(position.index(), snapshot.position().index(), gap);
    }
    ledger = snapshot.ledger();
    sideOfSnapshot = snapshot.side();
    position = snapshot.position();
    gap = null;
    readOnFromLedger(position.asMark());
    return true;
  }

  /**
   * Does a fence's work on this log as far as that stops no writer, and reads what a fence would
   * keep. So it fails if a takeover could not be finished either.
   */
  public void readAheadOfFence() {
    GenerationReader prepared = reader;
    long end = prepared.prepareFence();
    Found found = Found.PROGRESS;
    while (reader.equals(prepared)
        && reader.next() < end
        && found != Found.NOTHING
        && found != Found.END) {
      close(); // it may be watching a segment that has just been sealed
      found = read(FENCED_READ_WAIT);
    }
  }

  /** Fences every generation before {@code successor}, and reads each to its end. */
  public void finishBefore(long successor, GenerationFence fence) {
    // Only a later entry shows that the end of one log was the end of its twin too.
    if (lastRead.generation() < generation()) {
      readOnFromLedger(heldBack.released());
    }
    GenerationReader fenced = null;
    Map<StoragePath, Long> ends = Map.of();
    while (generation() < successor) {
      if (gap == null && generation() > 0 && !reader.equals(fenced)) {
        ends = fenceAndChoose(fence);
        fenced = reader;
      }
      boolean isFenced = gap == null && generation() > 0;
      if (isFenced ? readsToItsEnd(ends) : read(FENCED_READ_WAIT) == Found.END) {
        nextLog();
      }
    }
  }

  /**
   * Applies what is held back. Only for one that has {@linkplain #finishBefore finished} the logs
   * before its own, and is of no use afterwards.
   */
  public Inheritance<S, C, E> inherit() {
    List<Placed> carried = heldBack.all();
    apply(carried);
    return new Inheritance<>(
        ledger, heldBack.released(), carried.stream().map(it -> it.entry().batch()).toList());
  }

  @Override
  public void close() {
    reader.close();
  }

  /** Turns to the longer log. Returns no ends if there is a gap. */
  private Map<StoragePath, Long> fenceAndChoose(GenerationFence fence) {
    try {
      Map<StoragePath, Long> ends = fence.fence(generation(), entryAfterLedger(generation()));
      var longest = Collections.max(ends.entrySet(), Map.Entry.comparingByValue());
      boolean isAsLong = longest.getValue().equals(ends.get(reader.current()));
      // Afresh, since a reader of the live log might take a while to notice the fence.
      reader.turnTo(isAsLong ? reader.current() : longest.getKey());
      return ends;
    } catch (RuntimeException e) {
      noteGap(e);
      return Map.of();
    }
  }

  /** Any log that is fenced has all that counts, so the shorter will do if the longer fails. */
  private boolean readsToItsEnd(Map<StoragePath, Long> ends) {
    if (reader.next() >= ends.getOrDefault(reader.current(), Collections.min(ends.values()))) {
      return true;
    }
    Found found = read(FENCED_READ_WAIT);
    if (found == Found.NOTHING && !ends.containsKey(reader.current())) {
      throw new StorageException(
          Reason.UNAVAILABLE, ends.keySet() + " cannot be read, and the other log is not fenced");
    }
    return found == Found.END;
  }

  private Found take(List<Placed> entries) {
    CommitMark before = heldBack.released();
    var counting = new ArrayList<Placed>();
    try {
      entries.forEach(it -> heldBack.add(it, counting));
    } catch (LogGapException missing) {
      readAgainFromOthers(before, missing);
      return Found.PROGRESS;
    }
    try {
      apply(counting);
    } catch (RuntimeException e) {
      // Its checksum was right, and its writer has applied it.
      String what = "applying the entry of index " + position.index();
      archive.failures().noteIfBug(what, e);
      throw new IllegalStateException("a bug in " + what + ": " + e, e);
    }
    if (entries.isEmpty()) {
      return Found.NOTHING;
    }
    Placed last = entries.getLast();
    lastRead = last.entry().isCarried() ? lastRead : last.after();
    return last.entry().asksForRelief() ? Found.PLEA : Found.PROGRESS;
  }

  /** An earlier log may have ended too soon, on disks that went back in time. */
  private void readAgainFromOthers(CommitMark applied, LogGapException missing) {
    if (readAgainFor >= generation()) {
      throw missing;
    }
    log.warn(
        "Reading the other logs before generation {}, which does not follow on: {}",
        generation(),
        missing.getMessage());
    readAgainFor = generation();
    readOnFromLedger(applied);
  }

  /** A long stretch is decoded on a second thread, which takes a fifth of the work. */
  private void apply(List<Placed> entries) {
    var stretch = new DecodedEntries(entries, ledger);
    if (entries.stream().mapToLong(it -> it.entry().batch().remaining()).sum()
        < LONG_STRETCH_BYTES) {
      stretch.decode();
    } else {
      archive.environment().start("decode-procedure-log", stretch::decode);
    }
    for (int i = 0; i < entries.size(); i++) {
      onRecords.accept(stretch.await(i).getAsInt());
      position = entries.get(i).after();
    }
  }

  private void readOnFromLedger(CommitMark applied) {
    close();
    lastRead = position;
    heldBack = new HeldBackEntries(applied);
    reader = readerOf(position.generation());
  }

  private GenerationReader readerOf(long generation) {
    var opened = new GenerationReader(archive, generation, entryAfterLedger(generation));
    if (generation < readAgainFor && !endedInTwin.getOrDefault(generation, false)) {
      opened.turnTo(archive.layout().twin(generation));
    }
    return opened;
  }

  private long entryAfterLedger(long generation) {
    return position.generation() == generation ? position.entry() : 0;
  }

  private void noteGap(RuntimeException failure) {
    if (GenerationFence.mayPass(failure)) {
      throw failure;
    }
    gap = failure;
  }
}
