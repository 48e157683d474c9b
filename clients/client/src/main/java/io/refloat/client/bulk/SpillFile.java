package io.refloat.client.bulk;

import io.refloat.protocol.PackedCell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;

/**
 * Sorted cells in a temporary file, in blocks whose first rows and checksums stay in memory. One
 * thread writes it, and then any number may read. Failures are {@link UncheckedIOException}s.
 */
final class SpillFile implements AutoCloseable {
  static final int BLOCK_BYTES = 64 << 10;

  private final FileChannel file;
  private final List<Block> blocks = new ArrayList<>();
  private final List<byte[]> firstRows = new ArrayList<>();
  private ByteBuffer open = ByteBuffer.allocate(0);
  private long bytes;
  private int largestBlock = BLOCK_BYTES;

  private record Block(long offset, int bytes, int checksum) {}

  SpillFile(FileChannel file) {
    this.file = file;
  }

  /** On Unix the file has no name from the start, so not even a kill leaves it behind. */
  static SpillFile in(Path folder) {
    try {
      Path path = Files.createTempFile(folder, "refloat-bulk", null);
      return new SpillFile(
          FileChannel.open(
              path,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void add(PackedCell cell) {
    if (open.position() + cell.bytes() > BLOCK_BYTES) {
      endBlock();
    }
    if (open.position() == 0) {
      firstRows.add(cell.copyRow());
    }
    open = cell.appendTo(open);
  }

  void finish() {
    endBlock();
    open = ByteBuffer.allocate(0);
  }

  private void endBlock() {
    if (open.position() == 0) {
      return;
    }
    open.flip();
    blocks.add(new Block(bytes, open.limit(), checksum(open)));
    largestBlock = Math.max(largestBlock, open.limit());
    try {
      while (open.hasRemaining()) {
        bytes += file.write(open, bytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    open.clear();
  }

  long bytes() {
    return bytes;
  }

  /** The most memory that a reader holds. */
  int readerBytes() {
    return largestBlock;
  }

  /** Gives the first row and the size of each block. */
  void forEachBlock(ObjIntConsumer<byte[]> action) {
    for (int i = 0; i < blocks.size(); i++) {
      action.accept(firstRows.get(i), blocks.get(i).bytes());
    }
  }

  /** The first block that may have cells of this row or a later one. */
  int blockFor(byte[] row) {
    int after =
        ~Collections.binarySearch(
            firstRows, row, (first, key) -> Arrays.compareUnsigned(first, key) < 0 ? -1 : 1);
    return Math.max(after - 1, 0);
  }

  /** Empty past the last block. */
  ByteBuffer read(int index) {
    if (index >= blocks.size()) {
      return ByteBuffer.allocate(0);
    }
    Block block = blocks.get(index);
    ByteBuffer cells = ByteBuffer.allocate(block.bytes());
    try {
      int read = 0;
      while (cells.hasRemaining() && read >= 0) {
        read = file.read(cells, block.offset() + cells.position());
      }
      if (checksum(cells.flip()) != block.checksum()) {
        throw new IOException("a temporary file has been damaged");
      }
      return cells;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int checksum(ByteBuffer cells) {
    var crc = new CRC32C();
    crc.update(cells.duplicate());
    return (int) crc.getValue();
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
