package io.refloat.shard.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/**
 * The blocks that one server read most, by file. Each shard's part of it is kept for that shard's
 * heir, which fetches them before it is asked. It is only advice: a block that is not where the
 * list says fails its checksum.
 *
 * <pre>
 * list = (name of a file, count, (distance from the last block, stored length)...)...
 * </pre>
 */
public final class HotBlocks {
  /** A batch keeps its file from being deleted, so it must be brief. */
  private static final int BLOCKS_PER_BATCH = 32;

  private final Map<StoragePath, List<BlockHandle>> byFile;

  /** Some blocks of one file, in their order there. */
  public static final class Batch {
    private final String file;
    private final List<BlockHandle> blocks;

    private Batch(String file, List<BlockHandle> blocks) {
      this.file = file;
      this.blocks = blocks;
    }

    /** Fetches them into the cache, unless their file is not among {@code files}. Blocks. */
    public void fetch(List<SortedFile> files, ReadScope scope) {
      files.stream()
          .filter(it -> it.ref().path().toString().equals(file))
          .findFirst()
          .ifPresent(it -> it.prefetch(blocks, scope));
    }
  }

  HotBlocks(Map<StoragePath, List<BlockHandle>> byFile) {
    this.byFile = byFile;
    byFile.values().forEach(blocks -> blocks.sort(Comparator.comparingLong(BlockHandle::offset)));
  }

  /** The list for a shard that has these files. Empty if none of their blocks is hot. */
  public byte[] encodeFor(List<SortedFile> files) {
    var out = new ByteWriter(0);
    for (SortedFile file : files) {
      List<BlockHandle> blocks = byFile.get(file.ref().path());
      if (blocks != null) {
        byte[] name = file.ref().path().toString().getBytes(UTF_8);
        out.writeSized(name, 0, name.length);
        out.writeVarLong(blocks.size());
        long last = 0;
        for (BlockHandle block : blocks) {
          out.writeVarLong(block.offset() - last);
          out.writeVarLong(block.length());
          last = block.offset();
        }
      }
    }
    return out.toArray();
  }

  /** Throws a {@code CorruptDataException} for what is no list. */
  public static List<Batch> decode(ByteReader in) {
    var batches = new ArrayList<Batch>();
    while (in.remaining() > 0) {
      int nameBytes = in.readVarInt();
      var name = new String(in.array(), in.skip(nameBytes), nameBytes, UTF_8);
      var blocks = new ArrayList<BlockHandle>();
      long last = 0;
      for (int left = in.readVarInt(); left > 0; left--) {
        blocks.add(new BlockHandle(last + in.readVarLong(), in.readVarInt()));
        last = blocks.getLast().offset();
      }
      blocks.stream()
          .gather(Gatherers.windowFixed(BLOCKS_PER_BATCH))
          .forEach(some -> batches.add(new Batch(name, some)));
    }
    return batches;
  }
}
