package io.refloat.shard.dedup;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.model.CorruptDataException;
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
   * Each pack holds numbers from its key up to the next pack's. A client's backlog arrives in any
   * order, and packs that overlapped would all have to be searched for each of its changes.
   */
  private final NavigableMap<Long, OutcomePack> packs = new TreeMap<>();

  private long finishedBelow;

  /** Of every outcome that the client ever had here, dropped ones too. */
  private long highestStamp = -1;

  /** The newest stamp of any client, when this one was last heard. It is not stored. */
  private long heardAt = -1;

  private long heapBytes = OVERHEAD_BYTES;

  Outcome.@Nullable Decided find(long number) {
    Map.Entry<Long, OutcomePack> holder = packs.floorEntry(number);
    return holder == null ? null : holder.getValue().find(number);
  }

  /** An outcome that is known already is kept once, with the higher of its stamps. */
  void add(long number, long stamp, Outcome.Decided outcome) {
    if (number < 0) {
      throw new CorruptDataException("a change has a negative number");
    }
    noteStamp(stamp);
    Map.Entry<Long, OutcomePack> holder = packs.floorEntry(number);
    if (holder != null && holder.getValue().find(number) != null) {
      holder.getValue().raiseStamp(stamp);
      return;
    }
    OutcomePack pack = packWithRoomFor(number);
    heapBytes -= pack.heapBytes();
    pack.add(number, stamp, outcome);
    heapBytes += pack.heapBytes();
  }

  void noteStamp(long stamp) {
    highestStamp = Math.max(highestStamp, stamp);
  }

  void noteHeardAt(long newestStamp) {
    heardAt = newestStamp;
  }

  /** How far its stamps run behind the others', as far as our own clock bears that out. */
  long lagMillis(long nowMillis) {
    heardAt = Math.min(heardAt, nowMillis);
    return Math.max(heardAt - highestStamp, 0);
  }

  private OutcomePack packWithRoomFor(long number) {
    Map.Entry<Long, OutcomePack> holder = packs.floorEntry(number);
    if (holder == null) {
      return beginPack(0);
    }
    OutcomePack pack = holder.getValue();
    if (!pack.isFull()) {
      return pack;
    }
    if (number > pack.highest() && holder.getKey().equals(packs.lastKey())) {
      return beginPack(number);
    }
    halve(holder.getKey(), pack, number);
    return packs.floorEntry(number).getValue();
  }

  /** Cuts a pack at the middle of its numbers, counting one that is about to join them. */
  private void halve(long key, OutcomePack pack, long coming) {
    var entries = new ArrayList<OutcomePack.Entry>();
    pack.forEach(entries::add);
    long middle =
        LongStream.concat(
                entries.stream().mapToLong(OutcomePack.Entry::number), LongStream.of(coming))
            .sorted()
            .toArray()[(entries.size() + 1) / 2];
    heapBytes -= pack.heapBytes();
    var lower = new OutcomePack();
    var upper = new OutcomePack();
    for (OutcomePack.Entry entry : entries) {
      (entry.number() < middle ? lower : upper).add(entry.number(), entry.stamp(), entry.outcome());
    }
    packs.put(key, lower);
    packs.put(middle, upper);
    heapBytes += lower.heapBytes() + upper.heapBytes();
  }

  private OutcomePack beginPack(long key) {
    var pack = new OutcomePack();
    packs.put(key, pack);
    heapBytes += pack.heapBytes();
    return pack;
  }

  /** Drops what the client will never ask about again. */
  void finishBelow(long number) {
    finishedBelow = Math.max(finishedBelow, number);
    while (!packs.isEmpty() && packs.firstEntry().getValue().highest() < finishedBelow) {
      heapBytes -= packs.pollFirstEntry().getValue().heapBytes();
    }
  }

  /** Drops the packs with no stamp above {@code stamp}, and returns their highest, or -1. */
  long forgetThrough(long stamp) {
    long highestDropped = -1;
    for (OutcomePack pack : packs.values()) {
      if (pack.highestStamp() <= stamp) {
        highestDropped = Math.max(highestDropped, pack.highestStamp());
        heapBytes -= pack.heapBytes();
      }
    }
    packs.values().removeIf(pack -> pack.highestStamp() <= stamp);
    return highestDropped;
  }

  void writeTo(ByteWriter out) {
    out.writeVarLong(finishedBelow);
    out.writeSigned(highestStamp);
    out.writeVarLong(packs.size());
    packs.values().forEach(pack -> pack.writeTo(out));
  }

  /**
   * Adds what {@link #writeTo} wrote. Both sides of a merge know what their common parent knew, so
   * each outcome is kept once, or splitting and merging would double them.
   */
  void absorb(ByteReader in) {
    finishBelow(in.readVarLong());
    highestStamp = Math.max(highestStamp, in.readSigned());
    for (int left = in.readVarInt(); left > 0; left--) {
      OutcomePack.read(in, entry -> add(entry.number(), entry.stamp(), entry.outcome()));
    }
    finishBelow(finishedBelow);
  }

  Collection<OutcomePack> packs() {
    return packs.values();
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
