package io.refloat.shard.columns;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.model.CorruptDataException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads a column that {@link LongPacker} wrote. A segment is decoded when it is first needed. Not
 * thread-safe.
 */
final class PackedLongs {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long[] NONE = {};
  private static final int HEAP_PER_SEGMENT = 56;

  private final ByteReader unread;
  private final DecodedBytes held;
  private final long base;
  private final boolean isConstant;

  /** The last that was used, from which those found so far are linked. */
  private @Nullable Segment segment;

  private long[] decoded = NONE;
  private int decodedFrom;

  private static final class Segment {
    final @Nullable Segment previous;
    final int from;
    final int count;
    final int start;
    final int end;
    @Nullable Segment next;
    long[] values = NONE;

    Segment(@Nullable Segment previous, ByteReader in) {
      this.previous = previous;
      from = previous == null ? 0 : previous.from + previous.count;
      count = in.readByte() + 1;
      start = in.skip(in.readVarInt());
      end = in.position();
    }

    long decodedBytes() {
      return values.length == 0 ? 0 : HEAP_PER_SEGMENT + (long) Long.BYTES * count;
    }
  }

  /** Takes the column at which {@code in} stands. Eight more bytes must follow it in the array. */
  PackedLongs(ByteReader in, DecodedBytes held) {
    this.held = held;
    unread = in.readSized();
    base = unread.readSigned();
    isConstant = unread.remaining() == 0;
  }

  long get(int index) {
    if (isConstant) {
      return base;
    }
    int at = index - decodedFrom;
    return at >= 0 && at < decoded.length ? decoded[at] : moveTo(index);
  }

  /** A position or a count, which must lie from 0 up to {@code most}. */
  int get(int index, int most) {
    long value = get(index);
    if (value < 0 || value > most) {
      throw new CorruptDataException("a block points outside itself");
    }
    return (int) value;
  }

  private long moveTo(int index) {
    Segment at = segment != null ? segment : new Segment(null, unread);
    while (index < at.from) {
      at = requireNonNull(at.previous);
    }
    while (index >= at.from + at.count) {
      at.next = at.next != null ? at.next : new Segment(at, unread);
      at = at.next;
    }
    if (at.values.length == 0) {
      at.values = decode(new ByteReader(unread.array(), at.start, at.end), at.count);
      held.add(at.decodedBytes());
    }
    if (segment != null && segment.equals(at.previous)) {
      forget(segment.previous);
    }
    segment = at;
    decoded = at.values;
    decodedFrom = at.from;
    return decoded[index - decodedFrom];
  }

  /** A reader that goes forward seldom comes back. */
  private void forget(@Nullable Segment passed) {
    if (passed != null) {
      held.add(-passed.decodedBytes());
      passed.values = NONE;
    }
  }

  private long[] decode(ByteReader in, int count) {
    var values = new long[count];
    int flags = in.readByte();
    int scale = flags & DecimalScale.MASK;
    long first = in.readSigned() + (scale == DecimalScale.NONE ? base : 0);
    if (in.remaining() == 0) {
      Arrays.fill(values, first);
    } else {
      long factor = in.readVarLong();
      long typical = in.readSigned();
      unpack(in, values);
      long carried = (flags & LongPacker.STEPS) != 0 ? -1 : 0;
      long level = 0;
      values[0] = first;
      for (int i = 1; i < count; i++) {
        level = (level & carried) + typical + ByteReader.unzigzag(values[i]);
        values[i] = first + level * factor;
      }
    }
    for (int i = 0; scale != DecimalScale.NONE && i < count; i++) {
      values[i] = DecimalScale.toBits(values[i], scale);
    }
    return values;
  }

  /** Fills all but the first. */
  private static void unpack(ByteReader in, long[] values) {
    int width = in.readByte();
    byte[] bytes = in.array();
    int start = in.skip(Math.ceilDiv((values.length - 1) * width, Byte.SIZE));
    long mask = -1L >>> -width;
    for (int i = 1, bit = 0; width > 0 && i < values.length; i++, bit += width) {
      values[i] = ((long) WORDS.get(bytes, start + (bit >>> 3)) >>> (bit & 7)) & mask;
    }
    while (in.remaining() > 0) {
      int patched = in.readByte() + 1;
      if (patched >= values.length) {
        throw new CorruptDataException("a patch lies outside its segment");
      }
      values[patched] |= in.readVarLong() << width;
    }
  }
}
