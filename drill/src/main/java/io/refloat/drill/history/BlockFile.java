package io.refloat.drill.history;

import com.google.common.util.concurrent.Uninterruptibles;
import io.refloat.environment.Environment;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;

/**
 * Blocks on disk, each as its partition, its length and its bytes. A thread of its own writes them,
 * so that a busy disk does not show in the latencies being recorded.
 */
final class BlockFile {
  private static final int QUEUED_BLOCKS = 2_000;
  private static final Block END = new Block(-1, new byte[0]);

  private final BlockingQueue<Block> queue = new ArrayBlockingQueue<>(QUEUED_BLOCKS);
  private final CompletableFuture<Void> written = new CompletableFuture<>();
  private final Path path;

  BlockFile(Environment environment, Path path) {
    this.path = path;
    environment.startDedicated("history-writer", this::writeAll);
  }

  void add(Block block) {
    Uninterruptibles.putUninterruptibly(queue, block);
  }

  /** Waits until all is written, and fails if any of it could not be. */
  History finish() {
    add(END);
    written.join();
    return History.read(path);
  }

  private void writeAll() {
    Block block = Uninterruptibles.takeUninterruptibly(queue);
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path)))) {
      for (; block.partition() >= 0; block = Uninterruptibles.takeUninterruptibly(queue)) {
        out.writeInt(block.partition());
        out.writeInt(block.bytes().length);
        out.write(block.bytes());
      }
    } catch (IOException e) {
      written.completeExceptionally(new UncheckedIOException("cannot write " + path, e));
    }
    written.complete(null);
    while (block.partition() >= 0) { // After a failure, nobody must be left waiting for room.
      block = Uninterruptibles.takeUninterruptibly(queue);
    }
  }

  /** Lists the blocks of a finished file without reading them. */
  static List<History.Piece> index(Path path) {
    var pieces = new ArrayList<History.Piece>();
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      while (file.getFilePointer() < file.length()) {
        long header = file.readLong();
        int partition = (int) (header >> Integer.SIZE);
        int length = (int) header;
        long offset = file.getFilePointer();
        pieces.add(
            new History.Piece(
                partition, () -> new Block(partition, read(path, offset, length)), 0, 0));
        file.seek(offset + length);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path, e);
    }
    return pieces;
  }

  private static byte[] read(Path path, long offset, int length) {
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      var bytes = new byte[length];
      file.seek(offset);
      file.readFully(bytes);
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path, e);
    }
  }
}
