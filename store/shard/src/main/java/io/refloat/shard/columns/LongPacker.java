package io.refloat.shard.columns;

import io.refloat.shard.cells.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Writes columns of numbers for {@link PackedLongs}. Each segment of a column is coded by itself:
 * its numbers, or the steps between them, are divided by their common factor, and their distances
 * from a typical one are packed into equally many bits. The few that need more are patched. All
 * arithmetic may overflow, and is undone exactly. Not thread-safe.
 *
 * <pre>
 * column  = length, base, segment...       (with no segment, every number is the base)
 * segment = count - 1, length, flags and scale, first, [factor, typical, width, bits, patch...]
 * patch   = position, higher bits
 * </pre>
 */
final class LongPacker {
  static final int LONGEST_SEGMENT = 128;

  /** In the flags of a segment that holds the steps between its numbers. */
  static final int STEPS = 32;

  /** A wider number could not be had with one load, so it takes all 64 bits. */
  static final int WIDEST_PACKED = 56;

  private static final int SAMPLED_FOR_TYPICAL = 9;

  private final ByteWriter column = new ByteWriter(256);
  private final ByteWriter segment = new ByteWriter(256);
  private final long[] numbers = new long[LONGEST_SEGMENT];
  private final Coding levels = new Coding();
  private final Coding steps = new Coding();

  void write(long[] values, int count, ByteWriter out) {
    write(values, count, new BitSet(), out);
  }

  /** A segment begins at each of the {@code cuts}, where the numbers may change their nature. */
  void write(long[] values, int count, BitSet cuts, ByteWriter out) {
    long differing = 0;
    for (int i = 1; i < count; i++) {
      differing |= values[i] ^ values[0];
    }
    // Numbers that share their highest bits, as timestamps do, are counted from the first.
    long base =
        differing == 0
                || Long.numberOfLeadingZeros(differing) > Long.numberOfLeadingZeros(values[0])
            ? values[0]
            : 0;
    column.clear();
    column.writeSigned(base);
    for (int from = 0; differing != 0 && from < count; ) {
      int cut = cuts.nextSetBit(from + 1);
      int left = (cut < 0 ? count : cut) - from;
      int length = Math.ceilDiv(left, Math.ceilDiv(left, LONGEST_SEGMENT));
      encodeSegment(values, from, length, base);
      column.writeByte(length - 1);
      column.writeSized(segment.array(), 0, segment.size());
      from += length;
    }
    out.writeSized(column.array(), 0, column.size());
  }

  private void encodeSegment(long[] values, int from, int length, long base) {
    int scale = DecimalScale.of(values, from, from + length);
    for (int i = 0; i < length; i++) {
      numbers[i] =
          scale == DecimalScale.NONE
              ? values[from + i] - base
              : DecimalScale.toInteger(values[from + i], scale);
    }
    long factor = commonFactor(length);
    Coding best = factor == 0 ? null : cheapest(length - 1, factor);
    segment.clear();
    segment.writeByte(scale | (steps.equals(best) ? STEPS : 0));
    segment.writeSigned(numbers[0]);
    if (best != null) {
      segment.writeVarLong(factor);
      best.writeTo(segment, length - 1);
    }
  }

  /** Of all the steps, and so 0 if the numbers are equal. */
  private long commonFactor(int length) {
    long factor = 0;
    for (int i = 1; i < length && factor != 1; i++) {
      long step = Math.abs(numbers[i] - numbers[i - 1]);
      if (step < 0) {
        return 1;
      }
      while (step != 0 && step != factor) {
        long rest = factor % step;
        factor = step;
        step = rest;
      }
    }
    return factor;
  }

  private Coding cheapest(int count, long factor) {
    long level = 0;
    for (int i = 0; i < count; i++) {
      long step = numbers[i + 1] - numbers[i];
      steps.terms[i] = step == factor ? 1 : factor == 1 || step == 0 ? step : step / factor;
      level += steps.terms[i];
      levels.terms[i] = level;
    }
    int bitsOfSteps = steps.plan(count);
    return bitsOfSteps <= count || bitsOfSteps <= levels.plan(count) ? steps : levels;
  }

  /** One way to code the numbers after a segment's first. */
  private static final class Coding {
    final long[] terms = new long[LONGEST_SEGMENT];
    private final long[] sampled = new long[SAMPLED_FOR_TYPICAL];
    private final int[] withLength = new int[Long.SIZE + 1];
    private long typical;
    private int width;

    /**
     * Turns the terms into distances, chooses their width, and returns about how many bits they
     * take.
     */
    int plan(int count) {
      for (int i = 0; i < SAMPLED_FOR_TYPICAL; i++) {
        sampled[i] = terms[i * count / SAMPLED_FOR_TYPICAL];
      }
      Arrays.sort(sampled);
      typical = sampled[SAMPLED_FOR_TYPICAL / 2];
      Arrays.fill(withLength, 0);
      long all = 0;
      for (int i = 0; i < count; i++) {
        terms[i] = ByteWriter.zigzag(terms[i] - typical);
        all |= terms[i];
        if (terms[i] != 0) {
          withLength[Long.SIZE - Long.numberOfLeadingZeros(terms[i])]++;
        }
      }
      return chooseWidth(count, Long.SIZE - Long.numberOfLeadingZeros(all));
    }

    private int chooseWidth(int count, int longest) {
      width = Long.SIZE;
      int fewest = count * Long.SIZE;
      int patches = 0;
      int patchedBits = 0;
      for (int tried = longest; tried >= 0; tried--) {
        // A patch takes a byte for its position, and wastes over half of another.
        int bits = count * tried + patches * 14 + patchedBits;
        if (bits < fewest && tried <= WIDEST_PACKED) {
          fewest = bits;
          width = tried;
        }
        patches += withLength[tried];
        patchedBits += patches;
      }
      return fewest;
    }

    void writeTo(ByteWriter out, int count) {
      out.writeSigned(typical);
      out.writeByte(width);
      long pending = 0;
      int pendingBits = 0;
      for (int i = 0; i < count && width > 0; i++) {
        pending |= (terms[i] & (-1L >>> -width)) << pendingBits;
        for (pendingBits += width; pendingBits >= Byte.SIZE; pendingBits -= Byte.SIZE) {
          out.writeByte((int) pending);
          pending >>>= Byte.SIZE;
        }
      }
      if (pendingBits > 0) {
        out.writeByte((int) pending);
      }
      for (int i = 0; i < count && width < Long.SIZE; i++) {
        if (terms[i] >>> width != 0) {
          out.writeByte(i);
          out.writeVarLong(terms[i] >>> width);
        }
      }
    }
  }
}
