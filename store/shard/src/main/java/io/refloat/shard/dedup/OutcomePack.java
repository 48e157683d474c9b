package io.refloat.shard.dedup;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.model.Outcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Some of one client's outcomes, packed in the order in which they came: each is the step from the
 * last number, and its outcome. They are remembered and forgotten together.
 */
final class OutcomePack {
  /** An outcome unpacked. Its stamp is the highest of its pack. */
  record Entry(long number, long stamp, Outcome.Decided outcome) {}

  private static final int FULL_BYTES = 512;
  private static final long OVERHEAD_BYTES = 144;
  private static final int QUICKLY_SEARCHED_BYTES = 32;
  private static final int FILTER_WORDS = 32;

  private final long start;
  private final ByteWriter packed = new ByteWriter(16);
  private long last;
  private long lowest = Long.MAX_VALUE;
  private long highest = -1;
  private long highestStamp = -1;
  private long valueBytes;

  /**
   * A Bloom filter of the numbers, made once they come out of order. From then on a new number
   * usually lies between the lowest and the highest, and each would cost a search of the whole
   * pack.
   */
  private long @Nullable [] filter;

  /** For numbers from {@code start} on. */
  OutcomePack(long start) {
    this.start = start;
  }

  long start() {
    return start;
  }

  void add(long number, long stamp, Outcome.Decided outcome) {
    packed.writeSigned(number - last);
    OutcomeFormat.write(packed, outcome);
    valueBytes += outcome instanceof Outcome.Applied applied ? applied.valueBytes() : 0;
    if (filter != null) {
      filter[word(number)] |= bits(number);
    } else if (number < highest && packed.size() > QUICKLY_SEARCHED_BYTES) {
      filter = filterOfAll();
    }
    last = number;
    lowest = Math.min(lowest, number);
    highest = Math.max(highest, number);
    raiseStamp(stamp);
  }

  private long[] filterOfAll() {
    var words = new long[FILTER_WORDS];
    forEach(entry -> words[word(entry.number())] |= bits(entry.number()));
    return words;
  }

  private static int word(long number) {
    return (int) (hash(number) % FILTER_WORDS);
  }

  /** Three bits. A shift looks only at the lowest six bits of its distance. */
  private static long bits(long number) {
    long hash = hash(number) / FILTER_WORDS;
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
  }

  private static long hash(long number) {
    return (number * 0x9E3779B97F4A7C15L) >>> 40;
  }

  void raiseStamp(long stamp) {
    highestStamp = Math.max(highestStamp, stamp);
  }

  Outcome.@Nullable Decided find(long wanted) {
    if (wanted < lowest || wanted > highest) {
      return null;
    }
    if (filter != null && (bits(wanted) & ~filter[word(wanted)]) != 0) {
      return null;
    }
    ByteReader in = packed.reader();
    long number = 0;
    while (in.remaining() > 0) {
      number += in.readSigned();
      Outcome.Decided outcome = OutcomeFormat.read(in);
      if (number == wanted) {
        return outcome;
      }
    }
    return null;
  }

  void forEach(Consumer<Entry> action) {
    unpack(packed.reader(), highestStamp, action);
  }

  void writeTo(ByteWriter out) {
    out.writeVarLong(highestStamp);
    out.writeSized(packed.array(), 0, packed.size());
  }

  /** Reads the entries of a pack that {@link #writeTo} wrote. */
  static void read(ByteReader in, Consumer<Entry> action) {
    long stamp = in.readVarLong();
    int from = in.skip(in.readVarInt());
    unpack(new ByteReader(in.array(), from, in.position()), stamp, action);
  }

  private static void unpack(ByteReader in, long stamp, Consumer<Entry> action) {
    long number = 0;
    while (in.remaining() > 0) {
      number += in.readSigned();
      action.accept(new Entry(number, stamp, OutcomeFormat.read(in)));
    }
  }

  /** Whether values that its changes returned take half of a full pack, or more. */
  boolean isMostlyValues() {
    return valueBytes >= FULL_BYTES / 2;
  }

  OutcomePack withoutValues() {
    var bare = new OutcomePack(start);
    forEach(
        it ->
            bare.add(
                it.number(),
                it.stamp(),
                it.outcome() instanceof Outcome.Applied applied
                    ? new Outcome.Applied(applied.counters())
                    : it.outcome()));
    return bare;
  }

  boolean hasJustOne() {
    return lowest == highest;
  }

  boolean isFull() {
    return packed.size() >= FULL_BYTES;
  }

  long highest() {
    return highest;
  }

  long highestStamp() {
    return highestStamp;
  }

  long heapBytes() {
    return OVERHEAD_BYTES
        + packed.array().length
        + (filter == null ? 0 : Long.BYTES * FILTER_WORDS);
  }
}
