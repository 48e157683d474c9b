package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.storage.FileRemains;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import net.jpountz.lz4.LZ4Exception;
import org.jspecify.annotations.Nullable;

/**
 * Tells what begins at any offset of a stretch of a damaged file, with no help from an index. A
 * block in LZ4 does not say how long it is as stored, but its sequences can be followed to their
 * end.
 */
final class BlockSearch {
  private static final int WINDOW_BYTES = 256 << 10;

  /** Above what any writer makes. */
  private static final int LARGEST_BLOCK_BYTES = 64 << 20;

  /**
   * Of a block that has keys or values, with slack. Only format 1, which has no chunks, is over.
   */
  private static final int LONGEST_STORED_BYTES = 512 << 10;

  private static final int SHORTEST_MATCH = 4;
  private static final int LENGTH_GOES_ON = 15;

  sealed interface Found {}

  record Block(BlockHandle extent, byte[] bytes) implements Found {}

  record End(Footer footer) implements Found {}

  enum Nothing implements Found {
    /** It may be a block, of which the rest is lost. */
    CUT_SHORT,
    OTHER_BYTES
  }

  private final FileRemains remains;
  private final LongConsumer onRead;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;
  private long position;

  /** {@code onRead} is told the size of each read, and may throw. */
  BlockSearch(FileRemains remains, LongConsumer onRead) {
    this.remains = remains;
    this.onRead = onRead;
  }

  /** A block comes first, since one can be made to begin as a footer does, but not the reverse. */
  Found at(long offset) {
    Found found = blockAt(offset);
    Footer footer = found == Nothing.OTHER_BYTES ? footerAt(offset) : null;
    return footer != null ? new End(footer) : found;
  }

  /**
   * A place at which a block is sure to begin, if one can be found before {@code limit} with no
   * index. Some true block begins within any {@link #LONGEST_STORED_BYTES}, so the chains of blocks
   * from all places in there include the true one, and where they have all met or ended is on it.
   */
  OptionalLong boundaryWithin(long from, long limit) {
    long earliest = from + LONGEST_STORED_BYTES;
    // Nearer to a gap, the true chain may be one of those that have ended.
    long latest = Math.min(limit, remains.end() - LONGEST_STORED_BYTES);
    var chains = new TreeSet<Long>();
    for (long offset = from; offset < earliest && earliest < latest; offset++) {
      chains.remove(offset);
      endOf(offset).ifPresent(chains::add);
    }
    while (chains.size() > 1 && chains.first() < latest) {
      endOf(chains.removeFirst()).ifPresent(chains::add);
    }
    return chains.stream().mapToLong(it -> it).filter(it -> it < latest).findFirst();
  }

  private OptionalLong endOf(long offset) {
    return switch (at(offset)) {
      case Block block -> OptionalLong.of(block.extent().end());
      case End _ -> OptionalLong.of(offset + Footer.BYTES);
      case Nothing _ -> OptionalLong.empty();
    };
  }

  private @Nullable Footer footerAt(long offset) {
    if (remains.end() - offset < Footer.BYTES) {
      return null;
    }
    ByteBuffer stored = read(offset, Footer.BYTES);
    try {
      return Footer.isMarked(stored) ? Footer.decode(ByteReader.of(stored)) : null;
    } catch (CorruptDataException _) {
      return null;
    }
  }

  private Found blockAt(long offset) {
    if (remains.end() - offset <= BlockCodec.HEADER_BYTES) {
      return Nothing.CUT_SHORT;
    }
    int bytes = read(offset + Integer.BYTES, Integer.BYTES).getInt();
    position = offset + BlockCodec.HEADER_BYTES;
    if (bytes > LARGEST_BLOCK_BYTES) {
      return Nothing.OTHER_BYTES;
    }
    boolean fits = bytes < 0 ? passFrame(bytes & ~BlockCodec.IS_ZSTD) : followSequences(bytes);

    if (!fits || position > remains.end()) {
      return position > remains.end() ? Nothing.CUT_SHORT : Nothing.OTHER_BYTES;
    }
    var extent = new BlockHandle(offset, Math.toIntExact(position - offset));
    try {
      return new Block(extent, BlockCodec.unpack(ByteReader.of(read(offset, extent.length()))));
    } catch (CorruptDataException | LZ4Exception _) {
      return Nothing.OTHER_BYTES;
    }
  }

  private boolean passFrame(int bytes) {
    if (bytes == 0 || bytes > BlockCodec.MOST_ZSTD_BYTES) {
      return false;
    }
    int frame = nextByte() << 24 | nextByte() << 16 | nextByte() << 8 | nextByte();
    boolean fits = frame > 0 && frame <= 2 * BlockCodec.MOST_ZSTD_BYTES;
    position += fits ? frame : 0;
    return fits;
  }

  /** Whether they make exactly so many bytes. Each has some literals, and then a match. */
  private boolean followSequences(int bytes) {
    long made = 0;
    while (made <= bytes && position <= remains.end()) {
      int token = nextByte();
      long literals = length(token >>> 4);
      made += literals;
      position += made <= bytes ? literals : 0;
      if (made >= bytes) {
        return made == bytes;
      }
      int distance = nextByte() | nextByte() << Byte.SIZE;
      if (distance == 0 || distance > made) {
        return false;
      }
      made += SHORTEST_MATCH + length(token & LENGTH_GOES_ON);
    }
    return false;
  }

  private long length(int first) {
    long length = first;
    for (int more = first == LENGTH_GOES_ON ? 0xff : 0; more == 0xff; length += more) {
      more = nextByte();
    }
    return length;
  }

  private int nextByte() {
    long offset = position++;
    if (offset >= remains.end()) {
      return 0;
    }
    hold(offset, 1);
    return window.get((int) (offset - windowStart)) & 0xff;
  }

  private ByteBuffer read(long offset, int count) {
    hold(offset, count);
    return window.slice((int) (offset - windowStart), count);
  }

  private void hold(long offset, int count) {
    if (offset < windowStart || offset + count > windowStart + window.limit()) {
      // A search steps back after each wrong guess.
      long start = Math.max(remains.start(), offset - WINDOW_BYTES / 4);
      int bytes = (int) (Math.min(remains.end(), offset + Math.max(count, WINDOW_BYTES)) - start);
      window = remains.file().read(start, bytes).slice();
      windowStart = start;
      onRead.accept(bytes);
    }
  }
}
