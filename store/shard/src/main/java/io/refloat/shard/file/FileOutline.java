package io.refloat.shard.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.FileRef;
import io.refloat.storage.FileReader;
import io.refloat.storage.Locator;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What opening a sorted file takes from it, and the indexes that its first read would ask for. A
 * file never changes, so whoever has its outline opens it with no read and no lookup.
 *
 * <pre>
 * list    = Zstandard(outline...), with its checksum
 * outline = name, length, locator, footer, summary, count, (offset, stored length, block)...
 * </pre>
 *
 * <p>A list has no block as it is stored, and no footer's mark. So a salvage of the file around it
 * finds nothing in there.
 */
public final class FileOutline {
  /** Of a list before it is packed. The files that do not fit are left out. */
  private static final int MOST_LIST_BYTES = 256 << 10;

  private static final int END_BYTES = 16 << 10;

  private final StoragePath path;
  private final long bytes;
  private final Locator locator;
  private final Footer footer;
  private final byte @Nullable [] summary;
  private final List<Block> blocks;

  private static final class Block {
    final BlockHandle extent;
    final byte[] unpacked;

    Block(BlockHandle extent, byte[] unpacked) {
      this.extent = extent;
      this.unpacked = unpacked;
    }
  }

  private FileOutline(FileRef ref, Footer footer, byte @Nullable [] summary, List<Block> blocks) {
    this(ref.path(), ref.bytes(), ref.locator(), footer, summary, blocks);
  }

  private FileOutline(
      StoragePath path,
      long bytes,
      Locator locator,
      Footer footer,
      byte @Nullable [] summary,
      List<Block> blocks) {
    this.path = path;
    this.bytes = bytes;
    this.locator = locator;
    this.footer = footer;
    this.summary = summary;
    this.blocks = blocks;
  }

  /** Makes one read, of the end of the file. */
  public static FileOutline read(SharedStorage storage, FileRef ref) {
    FileReader file = storage.openFile(ref.path(), ref.locator());
    try {
      requireLength(file, ref);
      var stored = new FileBytes.Slice(file, 0, ref.bytes());
      long start = Math.max(ref.bytes() - END_BYTES, 0);
      ByteBuffer end = file.read(start, (int) (ref.bytes() - start));
      var tail = new ReadAhead(stored, start, end);
      Footer footer = Footer.atEndOf(ref.bytes(), tail);
      byte[] summary = footer.readSummary(ref, new ReadAhead(stored, start, end));
      return of(
          ref.at(file.locator()),
          footer,
          summary,
          Integer.MAX_VALUE,
          extent -> extent.offset() < start ? null : unpackIfSound(ref.path(), extent, tail));
    } catch (CorruptDataException e) {
      throw new CorruptDataException("sorted file " + ref.path(), e);
    }
  }

  static void requireLength(FileReader file, FileRef ref) {
    if (file.length() != ref.bytes() || file.length() < Footer.BYTES) {
      throw new CorruptDataException(
          "it has " + file.length() + " bytes, and was recorded with " + ref.bytes());
    }
  }

  /** Damage is reported to whoever needs the block, and reads it again. */
  static byte @Nullable [] unpackIfSound(StoragePath path, BlockHandle extent, ReadAhead source) {
    try {
      return BlockReader.loadIfOrdinary(path, extent, source);
    } catch (CorruptDataException _) {
      return null;
    }
  }

  /**
   * With the write history and the root of the index, and if that has at most so many sections with
   * the last one's index and filter. {@code source} gives null for those that are to be left out.
   */
  static FileOutline of(
      FileRef ref,
      Footer footer,
      byte @Nullable [] summary,
      int mostSections,
      Function<BlockHandle, byte @Nullable []> source) {
    var blocks = new ArrayList<Block>();
    var wanted = new ArrayList<>(List.of(footer.history()));
    byte[] root = source.apply(footer.topIndex());
    if (root != null) {
      blocks.add(new Block(footer.topIndex(), root));
      wanted.addAll(lastSectionOf(root, mostSections));
    }
    for (BlockHandle extent : wanted) {
      byte[] block = source.apply(extent);
      if (block != null) {
        blocks.add(new Block(extent, block));
      }
    }
    return new FileOutline(ref, footer, summary, blocks);
  }

  private static List<BlockHandle> lastSectionOf(byte[] root, int mostSections) {
    var entries = new RowBlockCursor(root);
    IndexEntry last = null;
    int count = 0;
    for (StoredCell entry = entries.next(); entry != null; entry = entries.next()) {
      last = IndexEntry.of(entry);
      count++;
    }
    return count <= mostSections && last instanceof IndexEntry.Section section
        ? List.of(section.extent(), section.filter())
        : List.of();
  }

  public StoragePath path() {
    return path;
  }

  public boolean describes(FileRef ref) {
    return path.equals(ref.path()) && bytes == ref.bytes();
  }

  /** The same reference, with this outline's locator if it has none. */
  public FileRef locate(FileRef ref) {
    return ref.locator().equals(Locator.NONE) ? ref.at(locator) : ref;
  }

  Footer footer() {
    return footer;
  }

  byte @Nullable [] summary() {
    return summary;
  }

  void putBlocksInto(BlockCache cache) {
    blocks.forEach(block -> cache.put(path, block.extent, block.unpacked));
  }

  /** Null if it was left out. */
  byte @Nullable [] root() {
    return blocks.isEmpty() || !blocks.getFirst().extent.equals(footer.topIndex())
        ? null
        : blocks.getFirst().unpacked;
  }

  /** A list of as many as fit. It asks for no more after that. */
  public static byte[] encode(Iterator<FileOutline> outlines) {
    var out = new ByteWriter(END_BYTES);
    int whole = 0;
    while (outlines.hasNext()) {
      outlines.next().writeTo(out);
      if (out.size() > MOST_LIST_BYTES) {
        break;
      }
      whole = out.size();
    }
    try (var packer = new ZstdCompressCtx()) {
      return packer.setLevel(1).setChecksum(true).compress(Arrays.copyOf(out.array(), whole));
    }
  }

  private void writeTo(ByteWriter out) {
    write(path.name().getBytes(UTF_8), out);
    out.writeVarLong(bytes);
    write(locator.toBytes(), out);
    footer.writeWithoutMark(out);
    if (summary != null) {
      write(summary, out);
    }
    out.writeVarLong(blocks.size());
    for (Block block : blocks) {
      block.extent.writeTo(out);
      write(block.unpacked, out);
    }
  }

  private static void write(byte[] array, ByteWriter out) {
    out.writeSized(array, 0, array.length);
  }

  /** Throws a {@link CorruptDataException} for what is no list. */
  public static List<FileOutline> decode(ByteBuffer list) {
    var packed = new byte[list.remaining()];
    list.get(list.position(), packed);
    try {
      int size = Math.clamp(Zstd.getFrameContentSize(packed), 0, MOST_LIST_BYTES);
      var in = new ByteReader(Zstd.decompress(packed, size));
      var outlines = new ArrayList<FileOutline>();
      while (in.remaining() > 0) {
        outlines.add(readFrom(in));
      }
      return outlines;
    } catch (ZstdException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new CorruptDataException("the outlines of a shard's files cannot be read", e);
    }
  }

  private static FileOutline readFrom(ByteReader in) {
    var path = new StoragePath(new String(readArray(in), UTF_8));
    long bytes = in.readVarLong();
    Locator locator = Locator.fromBytes(readArray(in));
    Footer footer = Footer.readWithoutMark(in);
    byte[] summary = footer.hasSummary() ? readArray(in) : null;
    var blocks = new ArrayList<Block>();
    for (int left = in.readVarInt(); left > 0; left--) {
      blocks.add(new Block(BlockHandle.read(in), readArray(in)));
    }
    return new FileOutline(path, bytes, locator, footer, summary, blocks);
  }

  private static byte[] readArray(ByteReader in) {
    int length = in.readVarInt();
    int from = in.skip(length);
    return Arrays.copyOfRange(in.array(), from, from + length);
  }
}
