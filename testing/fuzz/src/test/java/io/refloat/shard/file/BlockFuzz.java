package io.refloat.shard.file;

import io.refloat.fuzz.FuzzTarget;
import io.refloat.shard.cells.BlockCursor;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.columns.ColumnBlockBuilder;
import io.refloat.shard.columns.ColumnBlockCursor;
import io.refloat.shard.model.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.List;
import net.jpountz.lz4.LZ4Exception;

/** The input as a stored block with a right checksum, as a block of cells, and as a filter. */
public final class BlockFuzz implements FuzzTarget {
  private final boolean byColumns;

  private BlockFuzz(boolean byColumns) {
    this.byColumns = byColumns;
  }

  public static FuzzTarget byRows() {
    return new BlockFuzz(false);
  }

  /** Its stored seed is in Zstandard. */
  public static FuzzTarget byColumns() {
    return new BlockFuzz(true);
  }

  private static BlockCursor cursorOf(byte[] block) {
    return ColumnBlockCursor.canRead(block)
        ? new ColumnBlockCursor(block)
        : new RowBlockCursor(block);
  }

  @Override
  public void decode(byte[] input) {
    for (Runnable reading :
        List.<Runnable>of(
            () -> walk(input),
            () -> seek(input),
            () ->
                BloomFilter.mayContain(
                    input, 1 + input.length % 2, input.length * 0x9E3779B97F4A7C15L),
            () -> unpack(input.clone()))) {
      try {
        reading.run();
      } catch (CorruptDataException | LZ4Exception _) {
        // The read fails, and the block reader calls both corruption.
      }
    }
  }

  private static void walk(byte[] block) {
    BlockCursor cursor = cursorOf(block);
    for (StoredCell cell = cursor.next(); cell != null; cell = cursor.next()) {
      SampleCells.use(cell);
    }
  }

  private static void seek(byte[] block) {
    BlockCursor cursor = cursorOf(block);
    var _ = cursor.lastBefore(SampleCells.beforeRow(7));
    StoredCell cell;
    for (int row = 1;
        row < 16 && (cell = cursor.seek(SampleCells.beforeRow(row))) != null;
        row += 5) {
      SampleCells.use(cell);
    }
  }

  private static void unpack(byte[] stored) {
    if (stored.length >= Integer.BYTES) {
      ByteBuffer.wrap(stored).putInt(FuzzTarget.crc32c(stored, Integer.BYTES, stored.length));
    }
    BlockCodec.unpack(new ByteReader(stored));
  }

  @Override
  public List<byte[]> seeds() {
    var builder = new RowBlockBuilder();
    SampleCells.first(40).forEach(cell -> builder.add(cell, cell.value()));
    byte[] block = builder.finish();
    if (!byColumns) {
      return List.of(block, FuzzTarget.bytesOf(BlockCodec.pack(new ByteReader(block))));
    }
    var columns = new ColumnBlockBuilder(block, 14, 40);
    var cursor = new RowBlockCursor(block);
    for (StoredCell cell = cursor.next(); cell != null; cell = cursor.next()) {
      columns.add(cell);
    }
    byte[] laidOut = columns.finish();
    return List.of(laidOut, FuzzTarget.bytesOf(BlockCodec.packWithZstd(new ByteReader(laidOut))));
  }
}
