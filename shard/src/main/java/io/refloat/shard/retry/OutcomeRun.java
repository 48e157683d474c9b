package io.refloat.shard.retry;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.model.Outcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Some of one client's outcomes, packed in the order in which they came: each is the step from the
 * last number, and its outcome. They are remembered and forgotten together.
 */
final class OutcomeRun {
  /** An outcome unpacked. Its stamp is the highest of its run. */
  record Entry(long number, long stamp, Outcome.Decided outcome) {}

  private static final int FULL_BYTES = 512;
  private static final long OVERHEAD_BYTES = 144;

  private final ByteWriter packed = new ByteWriter(16);
  private long last;
  private long lowest = Long.MAX_VALUE;
  private long highest = -1;
  private long highestStamp = -1;

  void add(long number, long stamp, Outcome.Decided outcome) {
    packed.writeSigned(number - last);
    OutcomeFormat.write(packed, outcome);
    last = number;
    lowest = Math.min(lowest, number);
    highest = Math.max(highest, number);
    raiseStamp(stamp);
  }

  void raiseStamp(long stamp) {
    highestStamp = Math.max(highestStamp, stamp);
  }

  Outcome.@Nullable Decided find(long wanted) {
    if (wanted < lowest || wanted > highest) {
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

  /** Reads the entries of a run that {@link #writeTo} wrote. */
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
    return OVERHEAD_BYTES + packed.array().length;
  }
}
