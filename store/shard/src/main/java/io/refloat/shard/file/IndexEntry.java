package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.CellBounds;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import org.jspecify.annotations.Nullable;

/**
 * What an entry of an index points to. Its key is not before any cell in there, and is before all
 * that follow. So the first entry not before a key points to where that key would be.
 */
sealed interface IndexEntry {
  /** Far more than the longest keys need in the largest file. Only damage makes a deeper tree. */
  int MOST_LEVELS = 32;

  /** In the tag of an entry that ends with the bounds of its cells. */
  int HAS_BOUNDS = 4;

  /** A bound on timestamps is rounded up to about eight seconds, which leaves four bytes. */
  int DROPPED_TIME_BITS = 23;

  BlockHandle extent();

  /** A block of cells. */
  record Block(BlockHandle extent) implements IndexEntry {}

  /** The index of a section's blocks, which the filter of their rows follows. */
  record Section(BlockHandle extent, BlockHandle filter, int format) implements IndexEntry {
    Section(BlockHandle extent, BlockHandle filter) {
      this(extent, filter, Footer.FORMAT);
    }

    boolean mayHave(byte[] filterBlock, long rowHash) {
      return BloomFilter.mayContain(filterBlock, format, rowHash);
    }
  }

  /** An index of sections, or of further such indexes. */
  record Subtree(BlockHandle extent) implements IndexEntry {}

  static IndexEntry of(StoredCell entry) {
    ByteReader in = entry.value();
    int tag = in.readByte();
    return tag == 0 ? ofFormat1(entry.value()) : read(tag, in);
  }

  /** Of all the cells to which an entry leads. */
  static CellBounds boundsOf(StoredCell entry) {
    ByteReader in = entry.value();
    int tag = in.readByte();
    if ((tag & HAS_BOUNDS) == 0) {
      return CellBounds.UNKNOWN;
    }
    var _ = read(tag, in);
    return new CellBounds(in.readSigned(), ((in.readVarLong() + 1) << DROPPED_TIME_BITS) - 1);
  }

  private static IndexEntry read(int tag, ByteReader in) {
    var extent = new BlockHandle(in.readVarLong(), in.readVarInt());
    return switch (tag & ~HAS_BOUNDS) {
      case 1 -> new Block(extent);
      case 2 -> new Section(extent, new BlockHandle(extent.end(), in.readVarInt()));
      case 3 -> new Subtree(extent);
      default -> throw new CorruptDataException("an index entry has the unknown tag " + tag);
    };
  }

  /** What the cell would point to were it an entry, or null if its value is not that of one. */
  static @Nullable BlockHandle extentIn(StoredCell cell) {
    try {
      IndexEntry entry = of(cell);
      int bytes = cell.valueBytes();
      boolean fits =
          cell.value().readByte() == 0
              ? bytes == (entry instanceof Block ? 1 : 2) * (Long.BYTES + Integer.BYTES)
              : bytes == entry.encode(boundsOf(cell)).remaining();
      return fits && entry.extent().length() > BlockCodec.HEADER_BYTES ? entry.extent() : null;
    } catch (CorruptDataException _) {
      return null;
    }
  }

  /** It had no tag, and began with an offset of eight bytes. */
  private static IndexEntry ofFormat1(ByteReader in) {
    BlockHandle extent = BlockHandle.read(in);
    return in.remaining() == 0 ? new Block(extent) : new Section(extent, BlockHandle.read(in), 1);
  }

  default ByteReader encode(CellBounds bounds) {
    var out = new ByteWriter(32);
    long time = bounds.highestTimestamp() >>> DROPPED_TIME_BITS;
    boolean hasBounds = bounds.families() != -1 || time != Long.MAX_VALUE >>> DROPPED_TIME_BITS;
    int tag =
        switch (this) {
          case Block _ -> 1;
          case Section _ -> 2;
          case Subtree _ -> 3;
        };
    out.writeByte(tag | (hasBounds ? HAS_BOUNDS : 0));

    out.writeVarLong(extent().offset());
    out.writeVarLong(extent().length());
    if (this instanceof Section section) {
      out.writeVarLong(section.filter().length());
    }
    if (hasBounds) {
      out.writeSigned(bounds.families());
      out.writeVarLong(time);
    }
    return out.reader();
  }
}
