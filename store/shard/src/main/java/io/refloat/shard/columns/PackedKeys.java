package io.refloat.shard.columns;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.model.CorruptDataException;

/** Reads what {@link KeyPacker} wrote. Not thread-safe. */
final class PackedKeys {
  private final int heads;
  private final ByteReader whole;
  private final int start;
  private final int length;
  private final PackedLongs ends;
  private final PackedLongs shapes;
  private final boolean countsFromPlace;
  private final PackedLongs headOfKey;
  private final PackedLongs tails;

  // Of the key that was read last.
  private int head = -1;
  private int headFrom;
  private int headTo;
  private int tailBytes;
  private int family;

  PackedKeys(ByteReader in, DecodedBytes held) {
    heads = in.readVarInt();
    whole = in.readSized();
    start = whole.position();
    length = whole.remaining();
    ends = new PackedLongs(in, held);
    shapes = new PackedLongs(in, held);
    countsFromPlace = in.readByte() != 0;
    headOfKey = new PackedLongs(in, held);
    tails = new PackedLongs(in, held);
  }

  /** Gives the bytes of a key, until the next call. */
  ByteReader read(int key, int placeInRow, Scratch scratch) {
    long wanted = headOfKey.get(key) + (countsFromPlace ? placeInRow : 0);
    if (wanted != head) {
      moveToHead(wanted);
    }
    if (tailBytes > 0) {
      return scratch.join(whole.array(), headFrom, headTo, tails.get(key), tailBytes);
    }
    whole.moveTo(headFrom, headTo);
    return whole;
  }

  int head() {
    return head;
  }

  int family() {
    return family;
  }

  private void moveToHead(long wanted) {
    if (wanted < 0 || wanted >= heads) {
      throw new CorruptDataException("a key has no head");
    }
    head = (int) wanted;
    headTo = start + ends.get(head, length);
    headFrom = start + (head == 0 ? 0 : ends.get(head - 1, headTo - start));
    long shape = shapes.get(head);
    family = (int) (shape >>> KeyPacker.TAIL_LENGTH_BITS) - 1;
    tailBytes = (int) shape & ((1 << KeyPacker.TAIL_LENGTH_BITS) - 1);
    if (tailBytes > Long.BYTES) {
      throw new CorruptDataException("a key's tail is too long");
    }
  }
}
