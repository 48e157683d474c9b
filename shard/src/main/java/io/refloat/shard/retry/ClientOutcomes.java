package io.refloat.shard.retry;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.model.Outcome;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a shard remembers of one client. */
final class ClientOutcomes {
  static final int OVERHEAD_BYTES = 160;

  private final Deque<OutcomeRun> runs = new ArrayDeque<>(1);
  private long finishedBelow;
  private long highestNumber = -1;

  /** Of every outcome that the client ever had here, dropped ones too. */
  private long highestStamp = -1;

  private long heapBytes = OVERHEAD_BYTES;

  /** A new change has nearly the highest number, so looking for it touches few runs, or none. */
  Outcome.@Nullable Decided find(long number) {
    long highestLeft = highestNumber;
    Iterator<OutcomeRun> newestFirst = runs.descendingIterator();
    while (number <= highestLeft && newestFirst.hasNext()) {
      OutcomeRun run = newestFirst.next();
      Outcome.Decided outcome = run.find(number);
      if (outcome != null) {
        return outcome;
      }
      highestLeft = run.highestEarlier();
    }
    return null;
  }

  void add(long number, long stamp, Outcome.Decided outcome) {
    OutcomeRun run = runs.peekLast();
    if (run == null || run.isFull()) {
      run = new OutcomeRun(highestNumber);
      runs.addLast(run);
    } else {
      heapBytes -= run.heapBytes();
    }
    run.add(number, stamp, outcome);
    heapBytes += run.heapBytes();
    highestNumber = Math.max(highestNumber, number);
    highestStamp = Math.max(highestStamp, stamp);
  }

  /** Drops what the client will never ask about again. */
  void finishBelow(long number) {
    finishedBelow = Math.max(finishedBelow, number);
    while (!runs.isEmpty() && runs.getFirst().highest() < finishedBelow) {
      heapBytes -= runs.removeFirst().heapBytes();
    }
  }

  /** Drops the runs with no stamp above {@code stamp}, and returns their highest, or -1. */
  long forgetThrough(long stamp) {
    long highestDropped = -1;
    for (OutcomeRun run : runs) {
      if (run.highestStamp() <= stamp) {
        highestDropped = Math.max(highestDropped, run.highestStamp());
        heapBytes -= run.heapBytes();
      }
    }
    runs.removeIf(run -> run.highestStamp() <= stamp);
    return highestDropped;
  }

  void writeTo(ByteWriter out) {
    out.writeVarLong(finishedBelow);
    out.writeSigned(highestStamp);
    out.writeVarLong(runs.size());
    runs.forEach(run -> run.writeTo(out));
  }

  /**
   * Adds what {@link #writeTo} wrote. Both sides of a merge know what their common parent knew, so
   * each outcome is kept once, or splitting and merging would double them.
   */
  void absorb(ByteReader in) {
    finishBelow(in.readVarLong());
    highestStamp = Math.max(highestStamp, in.readSigned());
    Consumer<OutcomeRun.Entry> keep = entry -> add(entry.number(), entry.stamp(), entry.outcome());
    if (runs.isEmpty()) {
      readRuns(in, keep);
    } else {
      Map<Long, OutcomeRun.Entry> byNumber = new TreeMap<>();
      Consumer<OutcomeRun.Entry> collect = entry -> byNumber.put(entry.number(), entry);
      runs.forEach(run -> run.forEach(collect));
      readRuns(in, collect);
      runs.clear();
      highestNumber = -1;
      heapBytes = OVERHEAD_BYTES;
      byNumber.values().forEach(keep);
    }
    finishBelow(finishedBelow);
  }

  private static void readRuns(ByteReader in, Consumer<OutcomeRun.Entry> action) {
    for (int left = in.readVarInt(); left > 0; left--) {
      OutcomeRun.read(in, action);
    }
  }

  Collection<OutcomeRun> runs() {
    return runs;
  }

  long finishedBelow() {
    return finishedBelow;
  }

  long highestStamp() {
    return highestStamp;
  }

  long heapBytes() {
    return heapBytes;
  }
}
