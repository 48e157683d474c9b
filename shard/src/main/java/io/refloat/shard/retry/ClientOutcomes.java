package io.refloat.shard.retry;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.model.Outcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What a shard remembers of one client. */
final class ClientOutcomes {
  static final int OVERHEAD_BYTES = 160;

  /**
   * Each run holds numbers from its key up to the next run's. A client's backlog arrives in any
   * order, and runs that overlapped would all have to be searched for each of its changes.
   */
  private final NavigableMap<Long, OutcomeRun> runs = new TreeMap<>();

  private long finishedBelow;

  /** Of every outcome that the client ever had here, dropped ones too. */
  private long highestStamp = -1;

  private long heapBytes = OVERHEAD_BYTES;

  Outcome.@Nullable Decided find(long number) {
    Map.Entry<Long, OutcomeRun> holder = runs.floorEntry(number);
    return holder == null ? null : holder.getValue().find(number);
  }

  /** An outcome that is known already is kept once, with the higher of its stamps. */
  void add(long number, long stamp, Outcome.Decided outcome) {
    highestStamp = Math.max(highestStamp, stamp);
    Map.Entry<Long, OutcomeRun> holder = runs.floorEntry(number);
    if (holder != null && holder.getValue().find(number) != null) {
      holder.getValue().raiseStamp(stamp);
      return;
    }
    OutcomeRun run = runWithRoomFor(number);
    heapBytes -= run.heapBytes();
    run.add(number, stamp, outcome);
    heapBytes += run.heapBytes();
  }

  private OutcomeRun runWithRoomFor(long number) {
    Map.Entry<Long, OutcomeRun> holder = runs.floorEntry(number);
    if (holder == null) {
      return beginRun(0);
    }
    OutcomeRun run = holder.getValue();
    if (!run.isFull()) {
      return run;
    }
    if (number > run.highest() && holder.getKey().equals(runs.lastKey())) {
      return beginRun(number);
    }
    halve(holder.getKey(), run, number);
    return runs.floorEntry(number).getValue();
  }

  /** Cuts a run at the middle of its numbers, counting one that is about to join them. */
  private void halve(long key, OutcomeRun run, long coming) {
    var entries = new ArrayList<OutcomeRun.Entry>();
    run.forEach(entries::add);
    long middle =
        LongStream.concat(
                entries.stream().mapToLong(OutcomeRun.Entry::number), LongStream.of(coming))
            .sorted()
            .toArray()[(entries.size() + 1) / 2];
    heapBytes -= run.heapBytes();
    var lower = new OutcomeRun();
    var upper = new OutcomeRun();
    for (OutcomeRun.Entry entry : entries) {
      (entry.number() < middle ? lower : upper).add(entry.number(), entry.stamp(), entry.outcome());
    }
    runs.put(key, lower);
    runs.put(middle, upper);
    heapBytes += lower.heapBytes() + upper.heapBytes();
  }

  private OutcomeRun beginRun(long key) {
    var run = new OutcomeRun();
    runs.put(key, run);
    heapBytes += run.heapBytes();
    return run;
  }

  /** Drops what the client will never ask about again. */
  void finishBelow(long number) {
    finishedBelow = Math.max(finishedBelow, number);
    while (!runs.isEmpty() && runs.firstEntry().getValue().highest() < finishedBelow) {
      heapBytes -= runs.pollFirstEntry().getValue().heapBytes();
    }
  }

  /** Drops the runs with no stamp above {@code stamp}, and returns their highest, or -1. */
  long forgetThrough(long stamp) {
    long highestDropped = -1;
    for (OutcomeRun run : runs.values()) {
      if (run.highestStamp() <= stamp) {
        highestDropped = Math.max(highestDropped, run.highestStamp());
        heapBytes -= run.heapBytes();
      }
    }
    runs.values().removeIf(run -> run.highestStamp() <= stamp);
    return highestDropped;
  }

  void writeTo(ByteWriter out) {
    out.writeVarLong(finishedBelow);
    out.writeSigned(highestStamp);
    out.writeVarLong(runs.size());
    runs.values().forEach(run -> run.writeTo(out));
  }

  /**
   * Adds what {@link #writeTo} wrote. Both sides of a merge know what their common parent knew, so
   * each outcome is kept once, or splitting and merging would double them.
   */
  void absorb(ByteReader in) {
    finishBelow(in.readVarLong());
    highestStamp = Math.max(highestStamp, in.readSigned());
    for (int left = in.readVarInt(); left > 0; left--) {
      OutcomeRun.read(in, entry -> add(entry.number(), entry.stamp(), entry.outcome()));
    }
    finishBelow(finishedBelow);
  }

  Collection<OutcomeRun> runs() {
    return runs.values();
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
