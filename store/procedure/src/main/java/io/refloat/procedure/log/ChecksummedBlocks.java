package io.refloat.procedure.log;

import io.refloat.environment.Environment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Streams over a file of checksummed blocks, so that no damaged byte reaches a decoder. A checksum
 * also covers the block's offset and whether it is the last, so a file cut short is noticed.
 */
final class ChecksummedBlocks {
  private static final int BLOCK_BYTES = 256 << 10;
  private static final int BLOCKS_AHEAD = 16;

  private ChecksummedBlocks() {}

  private static int checksum(ByteBuffer payload, long offset, boolean last) {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, last ? ~offset : offset));
    crc.update(payload);
    return (int) crc.getValue();
  }

  static final class Output extends OutputStream {
    private final Consumer<ByteBuffer> sink;
    private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    private long offset;

    Output(Consumer<ByteBuffer> sink) {
      this.sink = sink;
    }

    @Override
    public void write(int value) {
      makeRoom();
      block.put((byte) value);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      for (int done = 0; done < length; ) {
        int part = Math.min(makeRoom(), length - done);
        block.put(bytes, from + done, part);
        done += part;
      }
    }

    /** Returns the size of the file. */
    long finish() {
      writeBlock(true);
      return offset;
    }

    private int makeRoom() {
      if (block.remaining() == Integer.BYTES) {
        writeBlock(false);
      }
      return block.remaining() - Integer.BYTES;
    }

    private void writeBlock(boolean last) {
      block.putInt(checksum(block.duplicate().flip(), offset, last));
      offset += block.position();
      sink.accept(block.flip());
      block.clear();
    }
  }

  /** Gives the block at an offset. */
  interface Source {
    ByteBuffer read(long offset, int length);
  }

  static final class Input extends InputStream {
    private final long size;
    private final Source source;
    private final Environment environment;
    private final Deque<CompletableFuture<ByteBuffer>> ahead = new ArrayDeque<>();
    private ByteBuffer block = ByteBuffer.allocate(0);
    private long nextOffset;

    Input(long size, Source source, Environment environment) {
      this.size = size;
      this.source = source;
      this.environment = environment;
    }

    static Input of(List<byte[]> blocks, Environment environment) {
      return new Input(
          blocks.stream().mapToLong(block -> block.length).sum(),
          (offset, _) -> ByteBuffer.wrap(blocks.get((int) (offset / BLOCK_BYTES))),
          environment);
    }

    @Override
    public int read() {
      return fill() ? Byte.toUnsignedInt(block.get()) : -1;
    }

    @Override
    public int read(byte[] bytes, int from, int length) {
      if (length > 0 && !fill()) {
        return -1;
      }
      int part = Math.min(length, block.remaining());
      block.get(bytes, from, part);
      return part;
    }

    private boolean fill() {
      if (block.hasRemaining()) {
        return true;
      }
      for (; ahead.size() < BLOCKS_AHEAD && nextOffset < size; nextOffset += BLOCK_BYTES) {
        long offset = nextOffset;
        ahead.addLast(
            CompletableFuture.supplyAsync(
                () -> fetch(offset), work -> environment.start("procedure-snapshot-read", work)));
      }
      try {
        block = ahead.isEmpty() ? block : ahead.removeFirst().join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
      return block.hasRemaining();
    }

    private ByteBuffer fetch(long offset) {
      int length = (int) Math.min(BLOCK_BYTES, size - offset);
      ByteBuffer whole = source.read(offset, length).slice();
      int payload = length - Integer.BYTES;
      boolean last = offset + length == size;
      if (payload < 0 || whole.getInt(payload) != checksum(whole.slice(0, payload), offset, last)) {
        throw new StorageException(
            Reason.CORRUPT, "the block at byte " + offset + " has a wrong checksum");
      }
      return whole.limit(payload);
    }
  }
}
