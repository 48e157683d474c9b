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
final class BlockFile implements Recorder.Sink {
  private static final int QUEUED_BLOCKS = 2_000;

  private final BlockingQueue<Task> queue = new ArrayBlockingQueue<>(QUEUED_BLOCKS);
  private final Path path;

  private sealed interface Task {}

  private record Write(Block block) implements Task {}

  private record Index(CompletableFuture<List<History.Piece>> pieces) implements Task {}

  private record End() implements Task {}

  BlockFile(Environment environment, Path path) {
    this.path = path;
    environment.startDedicated("history-writer", this::writeAll);
  }

  @Override
  public void add(Block block) {
    Uninterruptibles.putUninterruptibly(queue, new Write(block));
  }

  /** Waits until all is written, and fails if any of it could not be. */
  @Override
  public History contents() {
    var index = new Index(new CompletableFuture<>());
    Uninterruptibles.putUninterruptibly(queue, index);
    return new History(index.pieces().join());
  }

  @Override
  public void close() {
    Uninterruptibles.putUninterruptibly(queue, new End());
  }

  private void writeAll() {
    Task task = next();
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path)))) {
      for (; !(task instanceof End); task = next()) {
        if (task instanceof Write(Block block)) {
          out.writeInt(block.partition());
          out.writeInt(block.bytes().length);
          out.write(block.bytes());
        } else if (task instanceof Index index) {
          out.flush();
          index.pieces().complete(index(path));
        }
      }
    } catch (IOException | UncheckedIOException e) {
      var failure = new IllegalStateException("cannot write " + path + ": " + e.getMessage(), e);
      for (; !(task instanceof End); task = next()) { // Nobody must be left waiting for room.
        if (task instanceof Index index) {
          index.pieces().completeExceptionally(failure);
        }
      }
    }
  }

  private Task next() {
    return Uninterruptibles.takeUninterruptibly(queue);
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
