package io.refloat.drill.bench;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Somewhere for one thread to append to. Closing it removes what was written. */
sealed interface Sink extends AutoCloseable {
  /** Appends one batch, and returns once it is durable. */
  void appendBatch() throws IOException;

  @Override
  void close() throws IOException;

  /** One plain file: one write and one sync a batch, with no checksums, copies or network. */
  final class BareFile implements Sink {
    private final FileChannel file;
    private final ByteBuffer batch;

    BareFile(Path folder, byte[] entry, int count) throws IOException {
      file = FileChannel.open(folder.resolve(freshName()), CREATE_NEW, WRITE, DELETE_ON_CLOSE);
      batch = ByteBuffer.allocateDirect(entry.length * count);
      while (batch.hasRemaining()) {
        batch.put(entry);
      }
    }

    @Override
    public void appendBatch() throws IOException {
      batch.rewind();
      while (batch.hasRemaining()) {
        file.write(batch);
      }
      file.force(false);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }

  /** A log on shared storage. */
  final class Log implements Sink {
    private final SharedStorage storage;
    private final StoragePath path = new StoragePath(freshName());
    private final LogWriter writer;
    private final byte[] entry;
    private final int count;
    private long acknowledged;

    Log(SharedStorage storage, byte[] entry, int count) {
      this.storage = storage;
      this.writer = storage.createLog(path);
      this.entry = entry;
      this.count = count;
    }

    @Override
    public void appendBatch() {
      CompletableFuture<Long> last = writer.append(entry);
      for (int i = 1; i < count; i++) {
        last = writer.append(entry);
      }
      last.join();
      acknowledged += count;
    }

    @Override
    public void close() {
      writer.close();
      long kept = storage.fenceLog(path).end();
      storage.delete(path);
      if (kept < acknowledged) {
        throw new IllegalStateException(path + " kept " + kept + " entries of " + acknowledged);
      }
    }
  }

  private static String freshName() {
    return "bench-" + UUID.randomUUID();
  }
}
