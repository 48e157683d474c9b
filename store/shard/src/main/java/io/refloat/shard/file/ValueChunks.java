package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.ChunkedValues;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * How a large value lies in a file: as consecutive blocks of plain bytes. So a merge holds only its
 * key, a compaction copies it a chunk at a time, and a read of its neighbours never fetches it.
 *
 * <pre>
 * places = offset of the first chunk, stored length of each chunk...
 * </pre>
 */
record ValueChunks(BlockReader blocks) implements ChunkedValues {
  /** Stores the value of {@code cell}, and returns its places. */
  static ByteReader write(StoredCell cell, int chunkBytes, Function<ByteReader, BlockHandle> file) {
    var places = new ByteWriter(64);
    cell.forEachPartOfValue(
        part -> {
          while (part.remaining() > 0) {
            int bytes = Math.min(part.remaining(), chunkBytes);
            int from = part.skip(bytes);
            BlockHandle chunk = file.apply(new ByteReader(part.array(), from, from + bytes));
            if (places.size() == 0) {
              places.writeVarLong(chunk.offset());
            }
            places.writeVarLong(chunk.length());
          }
        });
    return places.reader();
  }

  static List<BlockHandle> extents(ByteReader places) {
    List<BlockHandle> extents = new ArrayList<>();
    for (long offset = places.readVarLong(); places.remaining() > 0; ) {
      extents.add(new BlockHandle(offset, places.readVarInt()));
      offset = extents.getLast().end();
    }
    if (extents.isEmpty()) {
      throw new CorruptDataException("a value has no chunks");
    }
    return extents;
  }

  @Override
  public void read(ByteReader places, int bytes, Consumer<ByteReader> chunks) {
    List<BlockHandle> extents = extents(places);
    if (bytes / BlockReader.ORDINARY_BYTES > extents.size()) {
      throw new CorruptDataException("a value has too few chunks");
    }
    blocks.expectUpTo(extents.getLast().end());
    int left = bytes;
    for (BlockHandle extent : extents) {
      byte[] chunk = blocks.apply(extent);
      left -= chunk.length;
      if (left < 0) {
        break;
      }
      chunks.accept(new ByteReader(chunk));
    }
    if (left != 0) {
      throw new CorruptDataException("a value is not as long as its cell says");
    }
  }
}
