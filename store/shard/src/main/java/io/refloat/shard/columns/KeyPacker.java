package io.refloat.shard.columns;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects row keys or qualifiers for {@link PackedKeys}. Each is a head from a dictionary, and a
 * tail of up to eight bytes that is kept as a number, since that is where the time usually lies.
 *
 * <pre>
 * keys = number of heads, their bytes, end of each, family and length of tail of each,
 *        whether heads are counted from the expected one, head of each key, tail of each key
 * </pre>
 */
final class KeyPacker {
  static final int TAIL_LENGTH_BITS = 4;

  private final byte[] source;
  private final boolean hasTails;
  private final List<Head> heads = new ArrayList<>();

  /** Null where a head that has ended does not come again. */
  private final @Nullable Map<Head, Integer> numbers;

  private final long[] headOfKey;
  private final long[] storedHeads;
  private final long[] tails;
  private int keys;

  private record Head(ByteBuffer bytes, long shape) {}

  private KeyPacker(byte[] source, int mostKeys, boolean hasTails, boolean repeats) {
    this.source = source;
    this.hasTails = hasTails;
    numbers = repeats ? new HashMap<>() : null;
    headOfKey = new long[mostKeys];
    storedHeads = repeats ? new long[mostKeys] : headOfKey;
    tails = new long[hasTails ? mostKeys : 1];
  }

  /**
   * For keys that often differ from the one before only in their last bytes. All lie in {@code
   * source}.
   */
  static KeyPacker withTails(byte[] source, int mostKeys) {
    return new KeyPacker(source, mostKeys, true, false);
  }

  /** For keys that are all different. */
  static KeyPacker whole(byte[] source, int mostKeys) {
    return new KeyPacker(source, mostKeys, false, false);
  }

  /** For qualifiers that come again in row after row, usually in the same place. */
  static KeyPacker repeating(byte[] source, int mostKeys) {
    return new KeyPacker(source, mostKeys, false, true);
  }

  /**
   * Adds {@code source[from, to)}. The place of a row's first qualifier is 0, as is that of any row
   * key.
   */
  void add(int from, int to, int family, int placeInRow) {
    int tailBytes = hasTails ? Math.min(to - from, Long.BYTES) : 0;
    long shape = (family + 1L) << TAIL_LENGTH_BITS | tailBytes;
    int head = numbers == null ? heads.size() - 1 : placeInRow == 0 ? 0 : headOf(keys - 1) + 1;
    if (!isHead(head, from, to - tailBytes, shape)) {
      var added = new Head(ByteBuffer.wrap(source, from, to - tailBytes - from), shape);
      head = numbers == null ? heads.size() : numbers.computeIfAbsent(added, _ -> heads.size());
      if (head == heads.size()) {
        heads.add(added);
      }
    }
    if (hasTails) {
      tails[keys] = ByteReader.number(source, to - tailBytes, to);
    }
    storedHeads[keys] = (long) head - placeInRow;
    headOfKey[keys++] = head;
  }

  int heads() {
    return heads.size();
  }

  int headOf(int key) {
    return (int) headOfKey[key];
  }

  void writeTo(ByteWriter out, LongPacker packer) {
    var bytes = new ByteWriter(256);
    var ends = new long[heads.size()];
    var shapes = new long[heads.size()];
    for (int i = 0; i < ends.length; i++) {
      Head head = heads.get(i);
      bytes.write(source, head.bytes.position(), head.bytes.limit());
      ends[i] = bytes.size();
      shapes[i] = head.shape;
    }
    out.writeVarLong(ends.length);
    out.writeSized(bytes.array(), 0, bytes.size());
    packer.write(ends, ends.length, out);
    packer.write(shapes, ends.length, out);
    out.writeByte(numbers == null ? 0 : 1);
    packer.write(storedHeads, keys, out);
    packer.write(tails, hasTails ? keys : 1, out);
  }

  private boolean isHead(int number, int from, int to, long shape) {
    if (number < 0 || number >= heads.size()) {
      return false;
    }
    Head head = heads.get(number);
    return head.shape == shape
        && Arrays.equals(source, from, to, source, head.bytes.position(), head.bytes.limit());
  }
}
