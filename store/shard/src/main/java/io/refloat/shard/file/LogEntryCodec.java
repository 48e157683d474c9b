package io.refloat.shard.file;

import io.refloat.environment.clock.TimeMark;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.model.CorruptDataException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;

/**
 * Compresses the entries of a server's log. An entry is edits back to back, or else those as one
 * compressed block. No edit begins with a zero. A {@link TimeMark} may come before either form.
 *
 * <pre>
 * compressed entry = 0, size of block, block, zeros
 * </pre>
 *
 * An instance is for one thread at a time.
 */
public final class LogEntryCodec {
  /** A recovery sets memory aside before it reads a log, so no entry may grow by more than this. */
  public static final int GREATEST_RATIO = 3;

  private static final int LONGEST_HEADER_BYTES = 6;

  /** A disk writes a whole page for anything less. */
  private static final int FEWEST_BYTES = 2 << 10;

  /** Larger entries hold a large value, and would keep a network thread for too long. */
  private static final int MOST_BYTES = 3 << 20;

  private static final int ENTRIES_PASSED_AFTER_A_MISS = 64;

  private int entriesToPass;

  /** Returns {@code edits} itself unless a third or more is saved. */
  public byte[] compress(byte[] edits) {
    if (edits.length < FEWEST_BYTES || edits.length > MOST_BYTES) {
      return edits;
    }
    if (entriesToPass > 0) {
      entriesToPass--;
      return edits;
    }
    ByteBuffer block = BlockCodec.pack(new ByteReader(edits));
    int size =
        Math.max(LONGEST_HEADER_BYTES + block.limit(), Math.ceilDiv(edits.length, GREATEST_RATIO));
    if (size > edits.length / 3 * 2) {
      entriesToPass = ENTRIES_PASSED_AFTER_A_MISS;
      return edits;
    }
    var entry = new ByteWriter(size);
    entry.writeByte(0);
    entry.writeSized(block.array(), block.arrayOffset(), block.arrayOffset() + block.limit());
    return entry.array();
  }

  /** The edits of an entry of either form. A damaged one is a {@link CorruptDataException}. */
  public static byte[] editsOf(byte[] stored) {
    byte[] entry = TimeMark.takenOff(stored);
    if (entry.length == 0 || entry[0] != 0) {
      return entry;
    }
    BlockCodec.Packed block = BlockCodec.check(new ByteReader(entry, 1, entry.length).readSized());
    if (block.bytes() > (long) GREATEST_RATIO * entry.length) {
      throw new CorruptDataException("an entry of a log cannot be as long as it says");
    }
    try {
      return block.unpack();
    } catch (LZ4Exception e) {
      throw new CorruptDataException("an entry of a log cannot be expanded", e);
    }
  }
}
